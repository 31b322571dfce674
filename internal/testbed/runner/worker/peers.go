//go:build linux

package worker

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// The types of message between workers. A message is its type, a 16-bit length and its body.
const (
	packetMessage byte = iota
	serverTrafficMessage

	messageHeaderBytes = 3
)

const (
	// maxPeerQueueBytes bounds what waits for a worker that does not read. More is dropped.
	maxPeerQueueBytes = 16 << 20
	peerRetryInterval = 200 * time.Millisecond
)

// peerSet carries messages between workers over TCP. Each direction has its own connection, which is
// opened on the first message. Its methods are safe for concurrent use.
type peerSet struct {
	ctx           context.Context
	peers         []peer
	handleMessage func(messageType byte, body []byte)
}

type peer struct {
	address netip.AddrPort
	mutex   sync.Mutex
	queue   []byte
	// deadline is when the most urgent message of queue must be written.
	deadline time.Duration
	// wakeup is nil until the first message.
	wakeup chan struct{}
}

// listenForPeers accepts connections at local until ctx ends. handleMessage must not retain body.
func listenForPeers(ctx context.Context, local netip.AddrPort, addresses []netip.AddrPort, handleMessage func(messageType byte, body []byte)) (*peerSet, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp4", local.String())
	if err != nil {
		return nil, fmt.Errorf("listen for workers: %w", err)
	}
	set := &peerSet{ctx: ctx, peers: make([]peer, len(addresses)), handleMessage: handleMessage}
	for index, address := range addresses {
		set.peers[index].address = address
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go set.readMessages(connection)
		}
	}()
	return set, nil
}

func (set *peerSet) readMessages(connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(set.ctx, func() { _ = connection.Close() })()
	reader, buffer := bufio.NewReaderSize(connection, 1<<16), make([]byte, 1<<16)
	for {
		if _, err := io.ReadFull(reader, buffer[:messageHeaderBytes]); err != nil {
			return
		}
		messageType, body := buffer[0], buffer[:binary.BigEndian.Uint16(buffer[1:])]
		if _, err := io.ReadFull(reader, body); err != nil {
			return
		}
		set.handleMessage(messageType, body)
	}
}

// queueMessage copies body and never blocks. If it returns true, the caller must call flushMessages at
// deadline; otherwise an earlier message's flush sends this one too.
func (set *peerSet) queueMessage(worker int, messageType byte, body []byte, deadline time.Duration) (needsFlush bool) {
	peer := &set.peers[worker]
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.wakeup == nil {
		peer.wakeup = make(chan struct{}, 1)
		go peer.writeMessages(set.ctx)
	}
	if needsFlush = len(peer.queue) == 0 || deadline < peer.deadline; needsFlush {
		peer.deadline = deadline
	}
	if len(peer.queue) < maxPeerQueueBytes {
		peer.queue = append(binary.BigEndian.AppendUint16(append(peer.queue, messageType), uint16(len(body))), body...)
	}
	return needsFlush
}

// flushMessages starts to write the worker's messages if the earliest deadline is reached at now.
func (set *peerSet) flushMessages(worker int, now time.Duration) {
	peer := &set.peers[worker]
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if len(peer.queue) > 0 && peer.deadline <= now && len(peer.wakeup) == 0 {
		peer.wakeup <- struct{}{}
	}
}

// writeMessages drops the messages for a worker that is down, and connects again for later ones.
func (peer *peer) writeMessages(ctx context.Context) {
	var taken []byte
	var connection net.Conn
	for {
		select {
		case <-ctx.Done():
			if connection != nil {
				_ = connection.Close()
			}
			return
		case <-peer.wakeup:
		}
		var err error
		if connection == nil {
			connection, err = new(net.Dialer).DialContext(ctx, "tcp4", peer.address.String())
		}
		peer.mutex.Lock()
		taken, peer.queue = peer.queue, taken[:0]
		peer.mutex.Unlock()
		if err != nil {
			time.Sleep(peerRetryInterval)
		} else if _, err := connection.Write(taken); err != nil {
			_ = connection.Close()
			connection = nil
		}
	}
}
