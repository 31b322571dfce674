package transport

import (
	"encoding/binary"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/node"
)

const (
	// receiveMessageCount bounds a batch, and with it how long received packets keep timers waiting.
	receiveMessageCount = 16
	// receiveMessageBytes holds the largest message that GRO builds. Only the pages in use become resident.
	receiveMessageBytes = 1 << 16
)

var receiveBatches freeList[receiveBatch]

// receiveBatch is the memory of one recvmmsg call.
type receiveBatch struct {
	packets   []Packet
	headers   [receiveMessageCount]messageHeader
	vectors   [receiveMessageCount]unix.Iovec
	addresses [receiveMessageCount]socketAddress
	controls  [receiveMessageCount]segmentControl
	buffers   [receiveMessageCount][receiveMessageBytes]byte
}

type batchReceiver struct {
	poller syscall.RawConn
	// descriptor is the socket's. It is valid during poller.Read.
	descriptor uintptr
	counters   *Counters
}

func (receiver *batchReceiver) Serve(handlePackets func(packets []Packet)) {
	var batch *receiveBatch
	var messageCount int
	receiveMessages := func(uintptr) (isDone bool) {
		batch = receiveBatches.takeValue()
		batch.prepareHeaders()
		var errno unix.Errno
		if messageCount, errno = transferMessages(unix.SYS_RECVMMSG, receiver.descriptor, batch.headers[:]); errno == unix.EAGAIN {
			receiveBatches.putValue(batch)
			return false
		}
		return true
	}
	for receiver.poller.Read(receiveMessages) == nil {
		batch.packets = batch.packets[:0]
		for index := range messageCount {
			if !batch.splitMessage(index) {
				receiver.counters.MalformedPackets.Add(1)
			}
		}
		receiver.counters.countReceived(batch.packets)
		handlePackets(batch.packets)
		receiveBatches.putValue(batch)
	}
}

func (batch *receiveBatch) prepareHeaders() {
	for index := range batch.headers {
		header, vector := &batch.headers[index], &batch.vectors[index]
		if header.Iov == nil {
			vector.Base = &batch.buffers[index][0]
			vector.SetLen(receiveMessageBytes)
			header.Name, header.Iov, header.Control = &batch.addresses[index][0], vector, (*byte)(unsafe.Pointer(&batch.controls[index]))
			header.SetIovlen(1)
		}
		header.Namelen = unix.SizeofSockaddrInet6
		header.SetControllen(int(unsafe.Sizeof(segmentControl{})))
	}
}

// splitMessage appends the packets of the message at index. It returns false if they are oversized.
func (batch *receiveBatch) splitMessage(index int) bool {
	header, control := &batch.headers[index], &batch.controls[index]
	data := batch.buffers[index][:header.length]
	segmentBytes := len(data)
	if header.Controllen > 0 && control.Level == unix.SOL_UDP && control.Type == unix.UDP_GRO {
		segmentBytes = max(1, int(binary.NativeEndian.Uint32(control.data[:])))
	}
	if segmentBytes > maxDatagramBytes {
		return false
	}
	source := node.Endpoint{Address: batch.addresses[index].getAddress()}
	for {
		length := min(segmentBytes, len(data))
		batch.packets = append(batch.packets, Packet{Source: source, Data: data[:length:length]})
		if data = data[length:]; len(data) == 0 {
			return true
		}
	}
}
