//go:build !linux

package native

import (
	"net"
	"time"
)

// sendBufferBytes bounds the kernel's queue, whose length this system does not report.
const sendBufferBytes = 128 << 10

// kernelQueue leaves all writing to the backlog's goroutine.
type kernelQueue struct{}

func newKernelQueue(connection net.Conn) *kernelQueue {
	if socket, isTCP := unwrapTLS(connection).(*net.TCPConn); isTCP {
		_ = socket.SetWriteBuffer(sendBufferBytes) // A refusal leaves the system's default.
	}
	return &kernelQueue{}
}

func (*kernelQueue) writeAvailable([]byte) int { return 0 }

func (*kernelQueue) readUnsentBytes() int { return 0 }

func (*kernelQueue) readOverhead(int) (byteCount int64, state deliveryState) {
	return 0, deliveryComplete
}

func (*kernelQueue) readDelivery() (outstandingBytes int, acknowledgedBytes uint64, minRoundTrip time.Duration) {
	return 0, 0, 0
}

func (*kernelQueue) discardOnClose() {}
