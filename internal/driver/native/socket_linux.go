package native

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchIO uses recvmmsg and sendmmsg, with UDP generic receive and segmentation offload (GRO and GSO)
// where the kernel has them.
//
// The runtime's poller also watches every socket for room to write, so each packet that left would
// wake an idle thread. The socket is therefore outside that poller, and inside an epoll instance that
// watches only for input. The runtime polls that instance.
type batchIO struct {
	*batchReceiver
	*batchSender
	socket, poller *os.File
}

// newPacketIO takes over connection.
func newPacketIO(connection *net.UDPConn, counters *Counters) packetIO {
	batch, err := newBatchIO(connection, counters)
	if err != nil {
		return newPortableIO(connection, counters)
	}
	_ = connection.Close() // The duplicate keeps the socket open.
	return batch
}

func newBatchIO(connection *net.UDPConn, counters *Counters) (*batchIO, error) {
	descriptor, err := duplicateDescriptor(connection)
	if err != nil {
		return nil, err
	}
	poller, err := newEpoll(true)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	if err := unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		return nil, errors.Join(err, poller.Close(), unix.Close(descriptor))
	}
	// os.NewFile polls no blocking descriptor. Every transfer has MSG_DONTWAIT.
	_ = unix.SetNonblock(descriptor, false)
	socket := os.NewFile(uintptr(descriptor), "udp")
	socketRaw, _ := socket.SyscallConn()                              // It fails only for a nil file.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 1) // Without it, each message is one packet.
	return &batchIO{
		batchReceiver: &batchReceiver{poller: poller.raw, descriptor: uintptr(descriptor), counters: counters},
		batchSender:   newBatchSender(socketRaw, counters),
		socket:        socket, poller: poller.File,
	}, nil
}

// Close closes the poller first, which waits until the receiver no longer uses the socket's descriptor.
func (batch *batchIO) Close() error {
	_ = batch.poller.Close() // enablePolling may have closed it.
	return batch.socket.Close()
}

func duplicateDescriptor(connection syscall.Conn) (duplicate int, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

// addToRuntimePoller takes over descriptor, and closes it on failure.
func addToRuntimePoller(descriptor int, name string) (*os.File, syscall.RawConn, error) {
	modeErr := unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), name)
	raw, rawErr := file.SyscallConn()
	// Only a file that the poller has accepted supports deadlines.
	if err := errors.Join(modeErr, rawErr, file.SetDeadline(time.Time{})); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, raw, nil
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// appendControl appends a control message with value to controls, which is aligned and has the capacity.
func appendControl[T any](controls []byte, level, kind int32, value T) []byte {
	start, valueBytes := len(controls), int(unsafe.Sizeof(value))
	controls = controls[:start+unix.CmsgSpace(valueBytes)]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&controls[start]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(valueBytes))
	*(*T)(unsafe.Pointer(&controls[start+unix.CmsgLen(0)])) = value
	return controls
}

// socketAddress is the kernel's struct sockaddr_in or struct sockaddr_in6. It carries no IPv6 zone,
// since no node advertises a link-local address.
type socketAddress [unix.SizeofSockaddrInet6]byte

// setAddress stores address and returns its length. A dual-stack UDP socket accepts both families.
func (target *socketAddress) setAddress(address netip.AddrPort) uint32 {
	*target = socketAddress{}
	binary.BigEndian.PutUint16(target[2:], address.Port())
	if address.Addr().Is4() {
		binary.NativeEndian.PutUint16(target[:], unix.AF_INET)
		*(*[4]byte)(target[4:]) = address.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(target[:], unix.AF_INET6)
	*(*[16]byte)(target[8:]) = address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func (target *socketAddress) getAddress() netip.AddrPort {
	port := binary.BigEndian.Uint16(target[2:])
	if binary.NativeEndian.Uint16(target[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(target[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(target[8:])).Unmap(), port)
}

// transferMessages calls sendmmsg or recvmmsg without blocking, and returns the number of messages transferred.
func transferMessages(call, descriptor uintptr, headers []messageHeader) (int, unix.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(count), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
