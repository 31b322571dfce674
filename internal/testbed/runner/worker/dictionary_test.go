//go:build linux

package worker

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// The payloads outnumber the entries, some differ only before their hashed end, and reads split the messages anywhere.
func TestPacketsSurviveTheDictionary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	drawBytes := func(length int) []byte {
		drawn := make([]byte, length)
		_, _ = source.Read(drawn)
		return drawn
	}
	var payloads, sent, received [][]byte
	var stream []byte
	var sentBytes int
	sender := &payloadDictionary{}
	for range 4 * dictionaryLength {
		payloads = append(payloads, drawBytes(1+random.IntN(1200)))
		for range 10 {
			body := slices.Concat(drawBytes(headBytes), payloads[max(len(payloads)-1-random.IntN(20), 0)], drawBytes(tailBytes))
			if random.IntN(50) == 0 {
				body[headBytes]++
			}
			sent, stream, sentBytes = append(sent, body), sender.appendPacket(stream, body), sentBytes+len(body)
		}
	}
	set := &peerSet{handleMessage: func(_ byte, body []byte) { received = append(received, bytes.Clone(body)) }}
	var remainder []byte
	receiver := &payloadDictionary{}
	for piece := range slices.Chunk(stream, 777) {
		remainder = set.decodeMessages(append(remainder, piece...), receiver)
	}
	if !slices.EqualFunc(received, sent, bytes.Equal) {
		t.Errorf("the %d received packets differ from the %d sent, expected equal ones", len(received), len(sent))
	}
	if len(stream) > sentBytes/3 {
		t.Errorf("%d bytes of packets took %d bytes, expected at most a third", sentBytes, len(stream))
	}
}

func TestNewConnectionRefersToNoEarlierPayload(t *testing.T) {
	body := bytes.Repeat([]byte{7}, 500)
	var received []byte
	set := &peerSet{loop: &loop{}, peers: make([]peer, 1), handleMessage: func(_ byte, body []byte) { received = bytes.Clone(body) }}
	set.sendMessage(0, packetMessage, body, 0)
	set.sendMessage(0, packetMessage, body, 0)
	set.peers[0].dropMessages()
	set.sendMessage(0, packetMessage, body, 0)
	if set.decodeMessages(set.peers[0].queue, &payloadDictionary{}); !bytes.Equal(received, body) {
		t.Errorf("received %x, expected %x", received, body)
	}
}
