package datachannel

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// answerTimeout is how long after the first STUN answer the other servers may take.
	answerTimeout = time.Second
	// Without an answer, discovery starts again after minDiscoveryInterval, and then after twice as long each time. A browser
	// repeats its requests for about that long.
	minDiscoveryInterval = 10 * time.Second
	// A gathering that completes within maxAnsweredGatheringDuration has had answers. No WebRTC stack gives up on a STUN server that soon.
	maxAnsweredGatheringDuration = 3 * time.Second
)

// Network is what a page can find out about its network.
type Network struct {
	// Reachability is never wire.Open, since a browser answers only the peers that it has been told of.
	Reachability wire.Reachability
	// PublicIP is invalid if no STUN server has answered, and LocalIP if the browser hides it.
	PublicIP, LocalIP netip.Addr
	// omitsReflexive is true if PublicIP is that of a host candidate, for which the browser reports no reflexive one.
	omitsReflexive bool
}

type discovery struct {
	servers []netip.AddrPort
	// unprobedServers are asked one at a time before all are asked again. One that is down keeps a gathering from completing,
	// which is the only sign of an answer to a page without a NAT whose browser shows its address.
	unprobedServers []netip.AddrPort
	// association is nil before the start, and once the network is known.
	association *association
	interval    time.Duration
	network     Network
	// isComplete is true once every server has answered.
	hasAnswer, isComplete bool
}

// StartDiscovery asks servers how they see this attendee. The previous result stands until one answers, or none has for
// minDiscoveryInterval.
func (table *Table) StartDiscovery(servers []netip.AddrPort) {
	table.closeAssociation(table.discovery.association)
	table.discovery = discovery{servers: servers, interval: minDiscoveryInterval, network: table.GetNetwork()}
	table.openDiscoveryAssociation()
}

// RepeatIncompleteDiscovery starts discovery again if it has ended without some answers. With only one, a symmetric NAT looks like a cone.
func (table *Table) RepeatIncompleteDiscovery() {
	if current := &table.discovery; current.association == nil && !current.isComplete && current.network.Reachability == wire.Cone {
		table.StartDiscovery(current.servers)
	}
}

// GetNetwork returns the last result of discovery.
func (table *Table) GetNetwork() Network {
	network := table.discovery.network
	if !network.PublicIP.IsValid() {
		network.Reachability = wire.Blocked
	}
	return network
}

func (table *Table) openDiscoveryAssociation() {
	current := &table.discovery
	servers, timeout := current.servers, current.interval
	if len(current.unprobedServers) > 0 {
		servers, timeout, current.unprobedServers = current.unprobedServers[:1], maxAnsweredGatheringDuration, current.unprobedServers[1:]
	}
	current.association = table.openAssociation(true, servers...)
	current.association.deadline = table.now.Add(timeout)
}

func (current *discovery) isProbingOneServer() bool {
	return len(current.association.stunServers) < len(current.servers)
}

// addOmittedAddress adds to target.local.Observed the host candidate that STUN servers see unchanged. A browser that does not hide
// its addresses omits that reflexive candidate as redundant (RFC 8445, section 5.1.3). It reports whether it has added one.
func (table *Table) addOmittedAddress(target *association) bool {
	local, network := &target.local, table.discovery.network
	isObserved := func(host wire.HostCandidate) bool { return network.omitsReflexive && host.IP == network.PublicIP }
	if target == table.discovery.association {
		hasAnswers := local.IsComplete && table.now.Sub(target.startTime) < maxAnsweredGatheringDuration
		isObserved = func(host wire.HostCandidate) bool {
			return hasAnswers && slices.ContainsFunc(target.stunServers, func(server netip.AddrPort) bool { return server.Addr().Unmap().Is4() == host.IP.Is4() })
		}
	}
	for _, host := range local.Description.Hosts {
		if len(local.Observed) == 0 && host.IP.IsValid() && isObserved(host) {
			local.Observed = append(local.Observed, netip.AddrPortFrom(host.IP, host.Port))
			return true
		}
	}
	return false
}

func (table *Table) updateDiscovery(omitsReflexive bool) {
	current := &table.discovery
	local, network := &current.association.local, &current.network
	network.LocalIP = local.Description.Hosts[0].IP
	if len(local.Observed) == 0 {
		return
	}
	if current.isProbingOneServer() && !omitsReflexive { // One answer cannot tell the kind of a NAT.
		table.StartDiscovery(current.servers)
		return
	}
	network.omitsReflexive = omitsReflexive
	if !current.hasAnswer {
		current.hasAnswer, current.association.deadline = true, table.now.Add(answerTimeout)
	}
	current.isComplete = local.IsComplete
	network.PublicIP, network.Reachability = local.Observed[0].Addr(), wire.Cone
	if len(local.Observed) > 1 {
		network.Reachability = wire.Symmetric
	}
}

func (table *Table) superviseDiscovery() {
	current := &table.discovery
	if current.association == nil || table.now < current.association.deadline {
		return
	}
	hasAskedAll := !current.isProbingOneServer()
	table.closeAssociation(current.association)
	if current.association = nil; current.hasAnswer {
		return
	}
	if hasAskedAll {
		current.network.PublicIP, current.interval = netip.Addr{}, 2*current.interval
		if current.network.LocalIP.IsValid() && len(current.servers) > 1 {
			current.unprobedServers = current.servers
		}
	}
	table.openDiscoveryAssociation()
}
