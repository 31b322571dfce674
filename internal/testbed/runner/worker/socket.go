//go:build linux

package worker

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxDatagramBytes fills an MTU of 1,500.
	maxDatagramBytes = 1472
	batchLength      = 64
	// socketBufferBytes is an upper bound that costs no memory. The kernel grants at most net.core.rmem_max.
	socketBufferBytes = 4 << 20
)

// openSocket returns a non-blocking UDP socket that is bound to local and connected to remote. Others may have the same local address.
func openSocket(local, remote netip.AddrPort) (descriptor int, err error) {
	descriptor, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open UDP socket for %v: %w", local, err)
	}
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes),
	)
	if err == nil && local.Port() != 0 {
		err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	if err == nil {
		err = unix.Bind(descriptor, convertToSocketAddress(local))
	}
	if err == nil {
		err = unix.Connect(descriptor, convertToSocketAddress(remote))
	}
	if err != nil {
		return -1, errors.Join(fmt.Errorf("bind UDP socket to %v: %w", local, err), unix.Close(descriptor))
	}
	return descriptor, nil
}

// openStreamSocket returns a non-blocking TCP socket without Nagle's algorithm, or -1.
func openStreamSocket() (descriptor int, err error) {
	if descriptor, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return -1, err
	}
	return descriptor, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
}

func convertToSocketAddress(address netip.AddrPort) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
}

// transferBytes calls sendto or recvfrom on a non-blocking stream socket. data is not empty.
func transferBytes(call uintptr, descriptor int, data []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	header unix.Msghdr
	length uint32
}

// batch holds the buffers of recvmmsg and sendmmsg. One batch serves one direction.
type batch struct {
	count       int
	descriptors [batchLength]int
	headers     [batchLength]messageHeader
	vectors     [batchLength]unix.Iovec
	buffers     [batchLength][maxDatagramBytes]byte
}

func newBatch() *batch {
	created := &batch{}
	for index := range created.headers {
		created.vectors[index].Base = &created.buffers[index][0]
		created.vectors[index].SetLen(maxDatagramBytes)
		created.headers[index].header.Iov = &created.vectors[index]
		created.headers[index].header.SetIovlen(1)
	}
	return created
}

// transferMessages makes a system call on the messages from first up to end, and returns how many it
// transferred. An error, such as an empty or full buffer or a refused port, transfers none.
func (batch *batch) transferMessages(call uintptr, descriptor, first, end int) int {
	// The socket is non-blocking, so the call needs no hand-over of the processor.
	count, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&batch.headers[first])), uintptr(end-first), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// receiveDatagrams passes the datagrams that wait in a socket to handle, at most batchLength of them.
func (batch *batch) receiveDatagrams(descriptor int, handle func(data []byte)) (count int) {
	count = batch.transferMessages(unix.SYS_RECVMMSG, descriptor, 0, batchLength)
	for index := range count {
		handle(batch.buffers[index][:batch.headers[index].length])
	}
	return count
}

// addDatagram queues a copy of datagram for a connected socket.
func (batch *batch) addDatagram(descriptor int, datagram []byte) {
	if batch.count == batchLength {
		batch.sendDatagrams()
	}
	batch.descriptors[batch.count] = descriptor
	batch.vectors[batch.count].SetLen(copy(batch.buffers[batch.count][:], datagram))
	batch.count++
}

// sendDatagrams sends the queued datagrams, with one system call for each run of one socket. A datagram
// that the kernel refuses is dropped.
func (batch *batch) sendDatagrams() {
	for first := 0; first < batch.count; {
		end := first + 1
		for end < batch.count && batch.descriptors[end] == batch.descriptors[first] {
			end++
		}
		first += max(batch.transferMessages(unix.SYS_SENDMMSG, batch.descriptors[first], first, end), 1)
	}
	batch.count = 0
}

// pollSockets is epoll_wait without a timeout. Like sleepBriefly, it keeps the goroutine's processor:
// handing that to another thread and back costs more than the work of a typical iteration.
func pollSockets(poller int, ready []unix.EpollEvent) (readyCount int) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller), uintptr(unsafe.Pointer(&ready[0])), uintptr(len(ready)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// sleepBriefly returns after duration, or earlier on a signal, which is how the runtime preempts it.
func sleepBriefly(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}
