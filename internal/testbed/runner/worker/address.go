//go:build linux

package worker

import (
	"encoding/binary"
	"net/netip"

	"example.com/meshrelay/internal/testbed/link"
)

// A server process sees only real source addresses, and passes them on to attendees. So every program
// of a run sees the link model's public addresses through a one-to-one mapping into 127.0.0.0/8, where
// a proxy can bind them. Private addresses never reach a server's socket, and are not mapped.
//
//	link model   programs
//	32.0.0.0/3   127.128.0.0/9   5 bits of move count, 18 bits of host index
//	24.0.0.0/8   127.64.0.0/10   the NATs of sites
//	11.0.0.0/8   127.32.0.0/11   the subnets of sites without a NAT
const (
	hostBase, visibleHostBase             = 32 << 24, 127<<24 | 128<<16
	siteNATBase, visibleSiteNATBase       = 24 << 24, 127<<24 | 64<<16
	publicSiteBase, visiblePublicSiteBase = 11 << 24, 127<<24 | 32<<16

	hostIndexBits = 18
	// maxHostCount excludes the last index, which would give the broadcast address.
	maxHostCount = 1<<hostIndexBits - 1
)

// portShift moves the first ports that the link model's NATs allocate to 16384 through 32767, between
// the workers' ports and the kernel's ephemeral ones. link.ClientPort goes just below that range.
const (
	firstVisiblePort  = 16384
	portShift         = firstVisiblePort - 1024
	visibleClientPort = firstVisiblePort - 1
)

func convertToInteger(address netip.Addr) uint32 {
	if !address.Is4() {
		return 0
	}
	octets := address.As4()
	return binary.BigEndian.Uint32(octets[:])
}

func convertToAddress(ip uint32, port uint16) netip.AddrPort {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], ip)
	return netip.AddrPortFrom(netip.AddrFrom4(octets), port)
}

func swapClientPort(port uint16) uint16 {
	switch port {
	case link.ClientPort + portShift:
		return visibleClientPort
	case visibleClientPort:
		return link.ClientPort + portShift
	default:
		return port
	}
}

// mapToVisible returns the address under which programs know an address of the link model.
func mapToVisible(emulated netip.AddrPort) netip.AddrPort {
	ip := convertToInteger(emulated.Addr())
	switch {
	case ip>>29 == hostBase>>29:
		ip = visibleHostBase | ip>>24&31<<hostIndexBits | ip&(1<<hostIndexBits-1)
	case ip>>24 == siteNATBase>>24:
		ip = visibleSiteNATBase | ip&(1<<22-1)
	case ip>>24 == publicSiteBase>>24:
		ip = visiblePublicSiteBase | ip&(1<<21-1)
	default:
		return emulated
	}
	return convertToAddress(ip, swapClientPort(emulated.Port()+portShift))
}

// mapToEmulated inverts mapToVisible.
func mapToEmulated(visible netip.AddrPort) netip.AddrPort {
	ip := convertToInteger(visible.Addr())
	switch {
	case ip>>23 == visibleHostBase>>23:
		ip = hostBase | ip>>hostIndexBits&31<<24 | ip&(1<<hostIndexBits-1)
	case ip>>22 == visibleSiteNATBase>>22:
		ip = siteNATBase | ip&(1<<22-1)
	case ip>>21 == visiblePublicSiteBase>>21:
		ip = publicSiteBase | ip&(1<<21-1)
	default:
		return visible
	}
	return convertToAddress(ip, swapClientPort(visible.Port())-portShift)
}
