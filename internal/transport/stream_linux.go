package transport

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxKernelUnsentBytes keeps a blocked connection's backlog out of the kernel, which would buffer megabytes.
const maxKernelUnsentBytes = 32 << 10

// kernelQueue is the send queue of a TCP socket. Calls of its methods must be serialized.
type kernelQueue struct {
	// raw is nil if the connection has no descriptor.
	raw syscall.RawConn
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

// callSocket returns the result that call stores, which is 0 on failure and for a closed socket.
func (queue *kernelQueue) callSocket(call func(descriptor uintptr)) int {
	queue.result = 0
	if queue.raw != nil {
		_ = queue.raw.Control(call)
	}
	return int(queue.result)
}
