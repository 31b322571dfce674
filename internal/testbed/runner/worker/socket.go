//go:build linux

package worker

import (
	"encoding/binary"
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

// openSocket returns a non-blocking UDP socket that is bound to local. If remote is valid, the socket
// is connected to it, and other connected sockets may have the same local address.
func openSocket(local, remote netip.AddrPort) (descriptor int, err error) {
	descriptor, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open UDP socket for %v: %w", local, err)
	}
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes),
	)
	if err == nil && remote.IsValid() && local.Port() != 0 {
		err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	if err == nil {
		err = unix.Bind(descriptor, convertToSocketAddress(local))
	}
	if err == nil && remote.IsValid() {
		err = unix.Connect(descriptor, convertToSocketAddress(remote))
	}
	if err != nil {
		return -1, errors.Join(fmt.Errorf("bind UDP socket to %v: %w", local, err), unix.Close(descriptor))
	}
	return descriptor, nil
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
	addresses   [batchLength]unix.RawSockaddrInet4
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

// addDatagram queues datagram. destination is the zero value for a connected socket.
func (batch *batch) addDatagram(descriptor int, destination netip.AddrPort, datagram []byte) {
	index := batch.count
	batch.count++
	batch.descriptors[index] = descriptor
	batch.vectors[index].SetLen(min(len(datagram), maxDatagramBytes))
	header := &batch.headers[index].header
	header.Name, header.Namelen = nil, 0
	if destination.IsValid() {
		batch.addresses[index] = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: convertToNetworkOrder(destination.Port()), Addr: destination.Addr().As4()}
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(&batch.addresses[index])), unix.SizeofSockaddrInet4
	}
}

func convertToNetworkOrder(port uint16) uint16 {
	return binary.NativeEndian.Uint16([]byte{byte(port >> 8), byte(port)})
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
