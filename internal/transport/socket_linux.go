package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchIO uses recvmmsg and sendmmsg, with UDP generic receive and segmentation offload (GRO and GSO)
// where the kernel has them.
type batchIO struct {
	*batchReceiver
	*batchSender
}

func newPacketIO(connection *net.UDPConn, counters *Counters) packetIO {
	raw, err := connection.SyscallConn()
	if err != nil {
		return newPortableIO(connection, counters)
	}
	hasSegmentation := false
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1) // Without it, each message is one packet.
		_, err := unix.GetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT)
		hasSegmentation = err == nil
	})
	return batchIO{&batchReceiver{raw: raw, counters: counters}, newBatchSender(raw, counters, hasSegmentation)}
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// segmentControl is a control message with a segment size: a uint16 for UDP_SEGMENT, an int for UDP_GRO.
type segmentControl struct {
	unix.Cmsghdr
	data [8]byte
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
