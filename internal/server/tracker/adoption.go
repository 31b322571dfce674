package tracker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// adoptionTimeout is how long a reported supplier may take to join. The members of a failed cell notice
// the failure within two report intervals of each other.
const adoptionTimeout = 3 * time.Second

type adoption struct {
	supplier wire.PeerID
	node     *node
	expiry   clock.Instant
}

// adoptions keeps the links that joining members report.
type adoptions struct {
	topology *topology
	capacity *uploadCapacity

	// bySupplier holds the nodes whose reported supplier has not joined yet, and expiries the same in the order of their timeouts.
	bySupplier map[wire.PeerID][]*node
	expiries   []adoption
}

func newAdoptions(topology *topology, capacity *uploadCapacity) *adoptions {
	return &adoptions{topology: topology, capacity: capacity, bySupplier: map[wire.PeerID][]*node{}}
}

// adoptSuppliers keeps the links that member reports and those that earlier members reported to it. It
// returns whether member has any supplier.
func (adoptions *adoptions) adoptSuppliers(member *Member, join *wire.Join) (hasSupplier bool) {
	for index := range member.nodes {
		own, supplierID := &member.nodes[index], join.Suppliers[index]
		own.announced, hasSupplier = supplierID, hasSupplier || supplierID != wire.NoSupplier
		switch supplier := adoptions.topology.memberByID[supplierID]; {
		case supplierID == wire.ServerSupplier:
			adoptions.topology.attachNode(own, &own.tree.root)
		case !supplierID.IsAttendee() || member.profile.Reachability == wire.Blocked && member.site == nil:
		case supplier != nil:
			adoptions.adoptLink(own, supplier)
		default:
			own.isAdopting = true
			adoptions.bySupplier[supplierID] = append(adoptions.bySupplier[supplierID], own)
			adoptions.expiries = append(adoptions.expiries, adoption{supplier: supplierID, node: own, expiry: adoptions.topology.now.Add(adoptionTimeout)})
		}
	}
	for _, child := range adoptions.bySupplier[member.id] {
		if child.isAdopting {
			adoptions.adoptLink(child, member)
		}
	}
	delete(adoptions.bySupplier, member.id)
	return hasSupplier
}

func (adoptions *adoptions) adoptLink(own *node, supplier *Member) {
	parent := &supplier.nodes[own.tree.index]
	own.isAdopting = false
	isBlocked := max(own.member.profile.Reachability, supplier.profile.Reachability) == wire.Blocked || supplier.isInMeshedSite()
	if isBlocked && !own.member.sharesSite(supplier) || parent.isInSubtree(own) || !supplier.CanSupply() || supplier.isWaiting {
		adoptions.topology.orphanNode(own)
		return
	}
	adoptions.topology.attachNode(own, parent)
	adoptions.capacity.setQuota(parent, int(max(parent.quota, parent.remoteCount)))
	if parent.parent == nil {
		adoptions.topology.enqueueNode(parent)
	}
}

func (adoptions *adoptions) expireAdoptions() {
	for len(adoptions.expiries) > 0 && adoptions.expiries[0].expiry <= adoptions.topology.now {
		expired := adoptions.expiries[0]
		adoptions.expiries[0] = adoption{}
		adoptions.expiries = adoptions.expiries[1:]
		delete(adoptions.bySupplier, expired.supplier)
		if expired.node.isAdopting {
			expired.node.isAdopting = false
			adoptions.topology.orphanNode(expired.node)
		}
	}
}
