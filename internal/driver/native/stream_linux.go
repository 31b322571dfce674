package native

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxKernelUnsentBytes keeps a blocked connection's backlog out of the kernel, which would buffer megabytes.
const maxKernelUnsentBytes = 32 << 10

// segmentHeaderBytes is TCP with timestamps.
const segmentHeaderBytes = 32

// kernelQueue is the send queue of a TCP socket. Calls of its methods must be serialized.
type kernelQueue struct {
	// raw is nil if the connection has no descriptor.
	raw descriptorOwner
	// isWritable is false if a TLS layer lies between the connection and raw.
	isWritable bool
	// data and result are the argument and the result of the two functions, which are allocated once.
	data                 []byte
	result               int32
	sendData, readUnsent func(descriptor uintptr)
}

func newKernelQueue(connection net.Conn) *kernelQueue {
	socket := unwrapTLS(connection)
	queue := &kernelQueue{isWritable: socket == connection}
	if systemSocket, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		queue.raw, _ = systemSocket.SyscallConn()
	}
	queue.sendData = func(descriptor uintptr) {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&queue.data[0])), uintptr(len(queue.data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			queue.result = int32(count)
		}
	}
	queue.readUnsent = func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCOUTQNSD, uintptr(unsafe.Pointer(&queue.result)))
	}
	queue.callSocket(func(descriptor uintptr) {
		// Without the option the kernel's queue is longer, and readUnsentBytes still reports it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxKernelUnsentBytes)
		// A kernel that lacks the algorithm keeps its default, which the doctor reports.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, CongestionControl)
	})
	return queue
}

// writeAvailable writes without blocking, and returns how much of data the kernel has accepted.
func (queue *kernelQueue) writeAvailable(data []byte) int {
	if !queue.isWritable {
		return 0
	}
	queue.data = data
	writtenBytes := queue.callSocket(queue.sendData)
	queue.data = nil
	return writtenBytes
}

// readUnsentBytes returns the bytes that TCP has accepted and not yet transmitted.
func (queue *kernelQueue) readUnsentBytes() int { return queue.callSocket(queue.readUnsent) }

// readDelivery returns the bytes that TCP has accepted, by whether they are acknowledged, and its least round trip.
// All are 0 for a closed socket.
func (queue *kernelQueue) readDelivery() (outstandingBytes int, acknowledgedBytes uint64, minRoundTrip time.Duration) {
	queue.callSocket(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			acknowledgedBytes, minRoundTrip = info.Bytes_acked, time.Duration(info.Min_rtt)*time.Microsecond
			outstandingBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		}
	})
	return outstandingBytes, acknowledgedBytes, minRoundTrip
}

// discardOnClose makes Close reset a connection whose data is delayed. The kernel would go on sending it, and nobody would count that.
func (queue *kernelQueue) discardOnClose() {
	queue.callSocket(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Notsent_bytes+info.Retrans+info.Lost > 0 {
			_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		}
	})
}

// readOverhead returns the wire bytes of all acknowledgments and retransmissions of the connection. The counters exist since Linux 4.19.
func (queue *kernelQueue) readOverhead(ipHeaderBytes int) (byteCount int64, state deliveryState) {
	queue.callSocket(func(descriptor uintptr) {
		var info unix.TCPInfo
		length := uint32(unix.SizeofTCPInfo)
		// A failure leaves info zero.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
		segmentCount := info.Segs_out - info.Data_segs_out + info.Total_retrans
		byteCount = int64(segmentCount)*int64(ipHeaderBytes+segmentHeaderBytes) + int64(info.Bytes_retrans)
		if info.Notsent_bytes+info.Retrans+info.Lost > 0 {
			state = deliveryDelayed
		} else if info.Unacked > 0 {
			state = awaitingAcknowledgment
		}
	})
	return byteCount, state
}

// callSocket returns the result that call stores, which is 0 on failure and for a closed socket.
func (queue *kernelQueue) callSocket(call func(descriptor uintptr)) int {
	queue.result = 0
	if queue.raw != nil {
		_ = queue.raw.Control(call)
	}
	return int(queue.result)
}
