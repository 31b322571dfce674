package link

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// Addresses follow from indexes, so that a sender finds the receiver without shared state:
//
//	32.0.0.0/3      a host's own public address: 5 bits of move count, then the host index
//	24.0.0.0/8      a site's NAT, by site index; the port modulo the site's size names the host
//	10.0.0.0/8      the subnets of sites behind a NAT
//	11.0.0.0/8      the subnets of sites without a NAT
//	172.16.0.0/12   one /30 for each home behind a NAT
const (
	hostBase        = 32 << 24
	siteNATBase     = 24 << 24
	privateSiteBase = 10 << 24
	publicSiteBase  = 11 << 24
	homeBase        = 172<<24 | 16<<16

	indexMask = 1<<24 - 1
	// hostMoveCount and siteMoveCount are how many addresses a host has before they repeat.
	hostMoveCount = 32
	siteMoveCount = 4

	firstMappedPort = 1024
	mappedPortCount = 1<<16 - firstMappedPort

	noHost = -1
)

// address is an IPv4 address and a port.
type address struct {
	ip   uint32
	port uint16
}

// toAddress returns the zero address, which no host has, for an IPv6 or invalid value.
func toAddress(value netip.AddrPort) address {
	ip := value.Addr().Unmap()
	if !ip.Is4() {
		return address{}
	}
	octets := ip.As4()
	return address{ip: binary.BigEndian.Uint32(octets[:]), port: value.Port()}
}

func toAddr(ip uint32) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(ip >> 24), byte(ip >> 16), byte(ip >> 8), byte(ip)})
}

func (value address) toAddrPort() netip.AddrPort {
	return netip.AddrPortFrom(toAddr(value.ip), value.port)
}

// allocateSubnet gives site an aligned subnet of at least 256 addresses.
func (network *Network) allocateSubnet(site *site) {
	site.hostBits = max(8, bits.Len(uint(len(site.members)*siteMoveCount+1)))
	blockCount := 1 << (site.hostBits - 8)
	for len(network.siteByBlock)%blockCount != 0 {
		network.siteByBlock = append(network.siteByBlock, nil)
	}
	site.subnet = uint32(len(network.siteByBlock)) << 8 & indexMask
	if site.nat == NoNAT {
		site.subnet |= publicSiteBase
	} else {
		site.subnet |= privateSiteBase
	}
	for range blockCount {
		network.siteByBlock = append(network.siteByBlock, site)
	}
}

// assignAddresses sets the addresses that follow from the host's move count.
func (host *Host) assignAddresses() {
	index := uint32(host.info.Index)
	if site := host.site; site != nil {
		host.localIP = site.subnet + 1 + host.moveCount%siteMoveCount*uint32(len(site.members)) + host.memberIndex
		host.publicIP, host.prefixBits = siteNATBase|uint32(host.info.Site), 32-site.hostBits
		if site.nat == NoNAT {
			host.publicIP = host.localIP
		}
		return
	}
	host.publicIP = hostBase + host.moveCount%hostMoveCount<<24 | index
	host.localIP, host.prefixBits = host.publicIP, 32
	if host.info.NAT != NoNAT {
		const homeCount, moveStride = 1 << 18, 100003
		host.localIP, host.prefixBits = homeBase|(index+host.moveCount*moveStride)%homeCount<<2|2, 30
	}
}

// allocatePort returns the host's next external port.
func (host *Host) allocatePort() uint16 {
	stride := uint32(1)
	if host.site != nil {
		stride = uint32(len(host.site.members))
	}
	host.allocatedPortCount++
	return uint16(firstMappedPort + host.allocatedPortCount%max(mappedPortCount/stride, 1)*stride + host.memberIndex)
}

// findHost returns the index of the host that a packet from sender to destination is routed to, or
// noHost. The receiver checks whether it still has that address.
func (network *Network) findHost(sender *Host, destination address) int32 {
	index := int(destination.ip & indexMask)
	switch prefix := destination.ip &^ indexMask; {
	case prefix >= hostBase && prefix < hostBase+hostMoveCount<<24:
		if index < len(network.routes) && network.routes[index].info.Site == NoSite {
			return int32(index)
		}
	case prefix == siteNATBase:
		if index < len(network.sites) && len(network.sites[index].members) > 0 && destination.port >= firstMappedPort {
			members := network.sites[index].members
			return members[int(destination.port-firstMappedPort)%len(members)]
		}
	case prefix == privateSiteBase && sender.site != nil:
		return sender.site.findMember(destination.ip)
	case prefix == publicSiteBase && index>>8 < len(network.siteByBlock) && network.siteByBlock[index>>8] != nil:
		return network.siteByBlock[index>>8].findMember(destination.ip)
	}
	return noHost
}

func (site *site) findMember(ip uint32) int32 {
	offset := ip - site.subnet - 1
	if offset >= uint32(len(site.members))*siteMoveCount {
		return noHost
	}
	return site.members[offset%uint32(len(site.members))]
}
