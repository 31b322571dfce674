package link

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/node"
)

// socketBufferBytes is what the kernel keeps for a paused process: the Linux default.
const socketBufferBytes = 208 << 10

// Receiver is the program on a host.
type Receiver interface {
	// ReceivePacket hands over a datagram or stream message for port. It may modify data and must not
	// retain it.
	ReceivePacket(now time.Duration, port uint16, source node.Endpoint, data []byte)
}

// Host is one machine with its access link and NAT. Only its Emulator's goroutine may call the methods
// that change it.
type Host struct {
	// The fields that every packet uses come first.
	route
	emulator                         *Emulator
	receiver                         Receiver
	site                             *site
	nat                              natTable
	localIP, publicIP                uint32
	mtu                              int32
	conePort                         uint16
	isPaused, isImpaired             bool
	blocksOutgoing, blocksIncoming   bool
	hasBlockedPeers, stopsStreamRead bool
	isCutFromServers, isPoliced      bool
	randomSource                     rand.PCG
	random                           rand.Rand
	// backbonePath is nil until a host that is no server sends to another region.
	backbonePath     *channel
	uplink, downlink channel
	uploadedBytes    int64

	network                        *Network
	access                         Access
	uplinkPolicer, downlinkPolicer policer
	impairment                     Impairment
	stallLog                       stallLog
	blockedPeers                   []int32
	streams                        map[streamKey]*stream
	buffered                       []*Packet
	bufferedBytes                  int
	prefixBits                     int
	memberIndex                    uint32
	moveCount                      uint32
	allocatedPortCount             uint32
}

// GetInfo returns the host's identity.
func (host *Host) GetInfo() HostInfo { return host.info }

// GetLocalAddress returns the address of ClientPort on the host's own network, and that network's
// prefix length.
func (host *Host) GetLocalAddress() (address netip.AddrPort, prefixBits int) {
	return netip.AddrPortFrom(toAddr(host.localIP), ClientPort), host.prefixBits
}

// GetPublicAddress returns the source address that hosts on other networks see.
func (host *Host) GetPublicAddress() netip.Addr { return toAddr(host.publicIP) }

// GetUploadedBytes returns the wire bytes that the host has offered to its uplink.
func (host *Host) GetUploadedBytes() int64 { return host.uploadedBytes }

// SetAccess replaces the host's link.
func (host *Host) SetAccess(now time.Duration, access Access) {
	previous := host.access
	host.access, host.delay, host.isPoliced = access, access.Delay, access.UDPRate > 0
	host.network.routes[host.info.Index] = host.route
	host.uplink.changeRate(now, access.Uplink, access.Queue)
	host.downlink.changeRate(now, access.Downlink, access.Queue)
	for _, channel := range []*channel{&host.uplink, &host.downlink} {
		channel.jitter = access.Jitter
		channel.setLoss(access.Loss, access.LossBurst)
	}
	if access.Stall != previous.Stall || access.CrossTraffic != previous.CrossTraffic {
		stallSeed := host.network.deriveSeed(stallSeedDomain, int(host.info.Index))
		host.uplink.setInterference(now, access.Stall, access.CrossTraffic, stallSeed)
		host.downlink.setInterference(now, access.Stall, 0, stallSeed)
		host.logStalls(now)
		host.stallLog.schedule = newStallSchedule(now, access.Stall, stallSeed)
	}
}

// GetImpairment returns the value of the last SetImpairment.
func (host *Host) GetImpairment() Impairment { return host.impairment }

// SetImpairment replaces the host's impairment.
func (host *Host) SetImpairment(impairment Impairment) {
	host.impairment, host.mtu = impairment, DefaultMTU
	host.isImpaired = impairment.ReorderShare > 0 || impairment.DuplicateShare > 0
	if impairment.MTU > 0 {
		host.mtu = int32(min(impairment.MTU, DefaultMTU))
	}
}

// SetBlocked selects whether all packets that the host sends, and all that are sent to it, are dropped.
func (host *Host) SetBlocked(blocksOutgoing, blocksIncoming bool) {
	host.blocksOutgoing, host.blocksIncoming = blocksOutgoing, blocksIncoming
}

// SetCutFromServers selects whether the packets between the host and all servers are dropped.
func (host *Host) SetCutFromServers(isCut bool) { host.isCutFromServers = isCut }

func (host *Host) isCutFrom(peerIndex int32) bool {
	return host.isCutFromServers && host.network.routes[peerIndex].info.Role == Server
}

// isBlockedByFirewall reports whether the host's firewall drops datagrams between it and the host at peerIndex.
func (host *Host) isBlockedByFirewall(peerIndex int32) bool {
	return host.info.NAT == UDPBlocked && (host.site == nil || host.network.routes[peerIndex].info.Site != host.info.Site)
}

// BlockPeer drops the host's packets to the host at peerIndex until a matching UnblockPeer.
func (host *Host) BlockPeer(peerIndex int) {
	host.blockedPeers, host.hasBlockedPeers = append(host.blockedPeers, int32(peerIndex)), true
}

// UnblockPeer ends one BlockPeer.
func (host *Host) UnblockPeer(peerIndex int) {
	if position := slices.Index(host.blockedPeers, int32(peerIndex)); position >= 0 {
		host.blockedPeers = slices.Delete(host.blockedPeers, position, position+1)
		host.hasBlockedPeers = len(host.blockedPeers) > 0
	}
}

// ChangeAddress gives the host new local and external addresses and ends its NAT mappings and TCP
// connections. A host in a site stays in the site's subnet.
func (host *Host) ChangeAddress() {
	host.moveCount++
	host.assignAddresses()
	host.nat, host.streams, host.conePort = natTable{}, nil, host.allocatePort()
}

// SetPaused selects whether the host's program is frozen. Meanwhile datagrams fill the socket buffer
// and TCP connections fill their windows. The program receives both when it goes on.
func (host *Host) SetPaused(now time.Duration, isPaused bool) {
	host.isPaused = isPaused
	if isPaused {
		return
	}
	buffered := host.buffered
	host.buffered, host.bufferedBytes = nil, 0
	for _, packet := range buffered {
		host.emulator.deliverDatagram(now, host, packet)
	}
	host.readAllStreams(now)
}

// SetStreamReading selects whether the host's program reads its TCP connections.
func (host *Host) SetStreamReading(now time.Duration, isReading bool) {
	host.stopsStreamRead = !isReading
	host.readAllStreams(now)
}

// Detach ends the host's program as a power loss does: no peer is told.
func (host *Host) Detach() {
	host.receiver, host.streams, host.nat = nil, nil, natTable{}
	host.buffered, host.bufferedBytes, host.isPaused = nil, 0, false
}

// SendPacket sends data from port, which is ClientPort unless the host is a server. It copies data.
func (host *Host) SendPacket(now time.Duration, port uint16, destination node.Endpoint, data []byte) {
	if !destination.IsStream {
		host.SendDatagram(now, port, destination.Address, data, len(data)+DatagramHeaderBytes)
	} else if host.receiver != nil && len(data) <= maxDataBytes {
		host.writeStream(now, streamKey{remote: toAddress(destination.Address), port: port}, data)
	}
}

// SendDatagram is SendPacket for a UDP packet that stands for one of wireBytes, with all headers.
func (host *Host) SendDatagram(now time.Duration, port uint16, destination netip.AddrPort, data []byte, wireBytes int) {
	if host.receiver == nil || len(data) > maxDataBytes {
		return
	}
	remote, packet := toAddress(destination), newPacket(datagramKind, data, wireBytes-len(data))
	packet.from, packet.to = host.info.Index, host.network.findHost(host, remote)
	packet.source, packet.destination = address{ip: host.localIP, port: port}, remote
	if nat := host.info.NAT; (nat == ConeNAT || nat == SymmetricNAT) && remote.ip&^indexMask != privateSiteBase {
		packet.source = host.mapOutgoing(now, remote)
	}
	host.emulator.noteMessageWritten(now, host, packet)
	host.emulator.enterUplink(now, host, packet)
}

// crossBackbone applies the loss and the jitter of backbone, without its queue, to a packet of a host that is no server.
func (host *Host) crossBackbone(now time.Duration, backbone *channel) (departure time.Duration, result outcome) {
	if host.backbonePath == nil {
		host.backbonePath = &channel{}
	}
	host.backbonePath.lossChance, host.backbonePath.jitter, host.backbonePath.busyUntil = backbone.lossChance, backbone.jitter, 0
	departure, _, result = host.backbonePath.enqueuePacket(now, 0, &host.random)
	return departure, result
}
