// Package tracker keeps a cell's membership and advises each member whom to pull each stripe from.
//
// For every stripe it maintains a tree whose root is the server, so no loop can form. Relays are
// recruited only as needed, the largest spare uplink first; a relay takes the position of a leaf near
// the server; a site gets one copy; and a member stays on the server only if no position within the lag
// target exists. When peers and the egress budget cannot carry everything, members lose the lowest
// class of stripes first.
//
// The trees are soft state: a tracker that takes over a cell adopts the suppliers that members report.
// The owner passes every event in, and calls HandleTick every TickInterval. Directives leave through Outbox
// before each call returns.
package tracker

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

// TickInterval is the interval at which to call HandleTick.
const TickInterval = 100 * time.Millisecond

// Outbox delivers directives to members reliably and in order.
type Outbox interface {
	// SendDirective must not call the tracker.
	SendDirective(member *Member, directive wire.Directive)
}

// Tracker is the membership and topology of one cell.
type Tracker struct {
	// hasSeenPage spares a meeting of agents the search for open pages.
	hasSeenPage bool

	settings settings.Mesh
	layout   stripe.Layout
	random   *rand.Rand
	outbox   Outbox
	now      clock.Instant

	members    []*Member
	memberByID map[wire.PeerID]*Member
	subnets    map[string]*subnet
	// lossDebtEnds holds, by public address, when the losses on the way from the server will have been forgotten.
	lossDebtEnds map[netip.Addr]clock.Instant
	trees        []tree
	swarmSeeds   []*Member
	// pools orders the members of each reachability that can relay by their spare upload.
	pools [wire.Blocked]relayPool
	// levelCounts counts members by reachability and level; limitedCounts only those that the tracker,
	// not their own link, holds at that level.
	levelCounts, limitedCounts [wire.Blocked + 1][stripe.LevelCount]int

	admission      admission
	utilization    utilization
	supply         supply
	totalUplink    int64
	excerptSavings excerptSavings
	// measuredSeconds counts the calls of UpdateCosts.
	measuredSeconds int
	// allowance is the egress in bytes per second that the budget is expected to give.
	allowance float64
	// lastAffordableTime is when the allowance last covered the plan.
	lastAffordableTime clock.Instant
	limits             Limits
	// wasMeetingLimited is true once Limits.FeedRate has been finite, so the meeting is too large to rely on the floor.
	wasMeetingLimited bool
	// peakFloorRate is the highest recent Limits.FloorRate.
	peakFloorRate float64
	// audioShortageEnd is growthDuration after the server last had no room for a member's audio.
	audioShortageEnd clock.Instant
	// reserveScale is the part of the usual reserve that the plan leaves of the allowance.
	reserveScale float64
	// canPreempt and serverShare govern the placement in progress.
	canPreempt  bool
	serverShare float64
	// isRetrying is true while a node is placed for the second time in one call of placePendingNodes.
	isRetrying     bool
	placementRound uint32

	// deferred holds the nodes of new members that found no supplier, until the next tick.
	pending, deferred []*node
	changed           []*Member
	adoptions         adoptions
	visitIndex        int
	faults            [wire.FaultReasonCount]uint64
}

// New returns a tracker without members.
func New(config settings.Mesh, random *rand.Rand, outbox Outbox) *Tracker {
	tracker := &Tracker{
		settings: config, random: random, outbox: outbox, utilization: utilization{current: defaultUtilization, ceiling: maxUtilization}, canPreempt: true,
		limits: Limits{Efficiency: 1, AdmissionRate: math.Inf(1), FeedRate: math.Inf(1)}, serverShare: admissionShare, reserveScale: 1,
		layout:     stripe.Layout{ThumbnailCount: uint8(config.ThumbnailStripeCount), MainCount: uint8(config.MainStripeCount)},
		memberByID: map[wire.PeerID]*Member{}, subnets: map[string]*subnet{}, lossDebtEnds: map[netip.Addr]clock.Instant{}, adoptions: adoptions{bySupplier: map[wire.PeerID][]*node{}},
	}
	tracker.admission.joinBytes = math.Inf(1)
	tracker.trees = make([]tree, tracker.layout.GetCount())
	for index := range tracker.trees {
		tracker.trees[index].initializeStripe(index, tracker.layout)
	}
	return tracker
}

// GetLayout returns the stripes that the tracker plans.
func (tracker *Tracker) GetLayout() stripe.Layout { return tracker.layout }

// GetMemberCount returns the number of members, the waiting ones included.
func (tracker *Tracker) GetMemberCount() int { return len(tracker.members) }

// GetLevelCount returns the number of admitted members at level.
func (tracker *Tracker) GetLevelCount(level stripe.Level) int {
	count := 0
	for _, counts := range tracker.levelCounts {
		count += counts[level]
	}
	return count
}

// GetFaultCounts returns the number of replaced suppliers by wire.FaultReason.
func (tracker *Tracker) GetFaultCounts() [wire.FaultReasonCount]uint64 { return tracker.faults }

// Limits qualifies the allowance of HandleTick. Rates are in bytes per second.
type Limits struct {
	// AdmissionRate bounds the egress up to which load is added to the server. Load is shed only above the allowance.
	AdmissionRate float64
	// FeedRate also bounds it for a promotion above the picture of a member that only the server can supply.
	FeedRate float64
	// SeedOnlyRate is the part of the allowance that is not for members whom only the server can supply.
	SeedOnlyRate float64
	// FloorRate is the allowance without any delivery.
	FloorRate float64
	// Backoff is the share by which the allowance has been lowered after refusals. AudioBackoff is the part that applies to audio.
	Backoff, AudioBackoff float64
	// Efficiency is the share of their levels that members play.
	Efficiency float64
	// IsOverloaded is true while refusals continue although Backoff is at its greatest.
	IsOverloaded bool
}

// SetLimits replaces the limits.
func (tracker *Tracker) SetLimits(limits Limits) {
	tracker.limits, tracker.wasMeetingLimited = limits, tracker.wasMeetingLimited || !math.IsInf(limits.FeedRate, 1)
}

// getAdmissionAllowance returns the allowance for added load.
func (tracker *Tracker) getAdmissionAllowance() float64 {
	return min(tracker.allowance, tracker.limits.AdmissionRate)
}

// HandleTick enforces allowance, the expected egress budget in bytes per second, and improves part of the topology.
func (tracker *Tracker) HandleTick(now clock.Instant, allowance float64) {
	tracker.now, tracker.allowance = now, allowance
	tracker.peakFloorRate = max(tracker.peakFloorRate*peakFloorDecay, tracker.limits.FloorRate)
	tracker.updateExcerptSavings()
	tracker.updateReserveScale()
	tracker.updateScarcity()
	tracker.updateUtilization()
	tracker.expireAdoptions()
	tracker.expireLossDebts()
	tracker.shedServerLoad()
	for _, waiting := range tracker.deferred {
		tracker.enqueueNode(waiting)
	}
	tracker.deferred = nil
	tracker.placePendingNodes()
	tracker.growMesh()
	if !tracker.isSavingSignals() {
		tracker.visitMembers()
	}
	tracker.placePendingNodes()
}

// placePendingNodes finds a supplier for every pending node, then tells the members what has changed.
func (tracker *Tracker) placePendingNodes() {
	tracker.placementRound++
	for index := 0; index < len(tracker.pending); index++ { //nolint:intrange // The loop appends to the slice.
		pending := tracker.pending[index]
		// A node displaces others only once per call, so every chain of displacements ends.
		pending.isPending, tracker.isRetrying, pending.lastRound = false, pending.lastRound == tracker.placementRound, tracker.placementRound
		switch {
		case pending.parent != nil || !pending.isNeeded():
		case pending.tree.index != stripe.Base && tracker.isSavingSignals():
			tracker.deferred = append(tracker.deferred, pending)
		case tracker.placeNode(pending):
		case pending.tree.index != stripe.Base && tracker.isNew(pending) && len(pending.children) == 0:
			tracker.setQuota(pending, 0)
			tracker.deferred = append(tracker.deferred, pending)
		default:
			tracker.abandonNode(pending)
		}
	}
	tracker.isRetrying = false
	clear(tracker.pending)
	tracker.pending = tracker.pending[:0]
	for _, member := range tracker.changed {
		if member.isChanged = false; !member.isRemoved {
			tracker.announceChanges(member)
		}
	}
	clear(tracker.changed)
	tracker.changed = tracker.changed[:0]
}

func (tracker *Tracker) enqueueNode(orphan *node) {
	if !orphan.isPending {
		orphan.isPending, tracker.pending = true, append(tracker.pending, orphan)
	}
}

func (tracker *Tracker) markChanged(member *Member) {
	if !member.isChanged {
		member.isChanged, tracker.changed = true, append(tracker.changed, member)
	}
}

// announceChanges sends one directive per new supplier, and the supplier's ticket.
func (tracker *Tracker) announceChanges(member *Member) {
	if member.isWaiting {
		tracker.announceWait(member)
		return
	}
	member.isWaitAnnounced = false
	if !member.isLevelAnnounced || member.announcedLevel != member.level {
		member.isLevelAnnounced, member.announcedLevel = true, member.level
		tracker.outbox.SendDirective(member, wire.Directive{Action: wire.SetLevelAction, Level: member.level})
	}
	for index := range member.nodes {
		first := &member.nodes[index]
		supplierID := first.getSupplierID()
		if supplierID == first.announced || first.isAdopting {
			continue
		}
		var stripes stripe.Mask
		for other := index; other < len(member.nodes); other++ {
			if same := &member.nodes[other]; same.getSupplierID() == supplierID && same.announced != supplierID && !same.isAdopting {
				same.announced, stripes = supplierID, stripes|stripe.GetMask(other)
			}
		}
		if supplierID.IsAttendee() {
			tracker.introduceMembers(member, first.parent.member, stripes, stripes)
		} else {
			tracker.outbox.SendDirective(member, wire.Directive{Action: wire.PullAction, Stripes: stripes, Peer: supplierID})
		}
	}
}

// announceWait withdraws all of the member's suppliers with one directive.
func (tracker *Tracker) announceWait(member *Member) {
	if member.isWaitAnnounced {
		return
	}
	member.isWaitAnnounced, member.isLevelAnnounced = true, false
	for index := range member.nodes {
		member.nodes[index].announced = wire.NoSupplier
	}
	tracker.outbox.SendDirective(member, wire.Directive{Action: wire.WaitAction})
}

// introduceMembers tells receiver to pull pulled from supplier, and supplier to allow allowed.
func (tracker *Tracker) introduceMembers(receiver, supplier *Member, pulled, allowed stripe.Mask) {
	tracker.admission.joinBytes -= introductionBytes
	if receiver.profile.IsPage || supplier.profile.IsPage {
		tracker.admission.joinBytes -= signalingBytes
	}
	tracker.outbox.SendDirective(supplier, receiver.newDirective(wire.ServeAction, allowed, supplier))
	tracker.outbox.SendDirective(receiver, supplier.newDirective(wire.PullAction, pulled, receiver))
}
