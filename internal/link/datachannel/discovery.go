package datachannel

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// answerTimeout is how long after the first STUN answer the other servers may take.
	answerTimeout = time.Second
	// Without an answer, discovery starts again after minDiscoveryInterval, and then after twice as long each time. A browser
	// repeats its requests for about that long.
	minDiscoveryInterval = 10 * time.Second
)

// Network is what a page can find out about its network.
type Network struct {
	// Reachability is never wire.Open, since a page cannot tell that it has no NAT.
	Reachability wire.Reachability
	// PublicIP is invalid if no STUN server has answered, and LocalIP if the browser hides it.
	PublicIP, LocalIP netip.Addr
}

type discovery struct {
	servers []netip.AddrPort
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
	current.association = table.openAssociation(true, current.servers...)
	current.association.deadline = table.now.Add(current.interval)
}

func (table *Table) updateDiscovery() {
	current := &table.discovery
	local, network := &current.association.local, &current.network
	network.LocalIP = local.Description.Hosts[0].IP
	if len(local.Observed) == 0 {
		return
	}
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
	table.closeAssociation(current.association)
	current.association = nil
	if !current.hasAnswer {
		current.network.PublicIP, current.interval = netip.Addr{}, 2*current.interval
		table.openDiscoveryAssociation()
	}
}
