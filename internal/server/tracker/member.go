package tracker

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// defaultAccessDelay applies until the first report.
	defaultAccessDelay = 20 * time.Millisecond
	// serverAccessDelay is the part of half a server round trip that a hop between peers does not have.
	serverAccessDelay = 4 * time.Millisecond
	// reportTimeout is how long after its last report a member is still chosen as a new supplier.
	reportTimeout = 1500 * time.Millisecond
	// joinTimeout is how long a new member may wait for a position. When many join at once, the relays
	// that they need are among them, and usable as soon as their uplinks are measured.
	joinTimeout = 1100 * time.Millisecond
)

// Profile is what the cell knows of an attendee when it joins.
type Profile struct {
	Key                         [32]byte
	PublicAddress, LocalAddress netip.AddrPort
	Reachability                wire.Reachability
	// Site is equal for attendees that may share a LAN, and empty for one that has none.
	Site string
	// IsReceiveOnly keeps the attendee from supplying anybody.
	IsReceiveOnly bool
	// IsPage makes all links of the attendee data channels.
	IsPage bool
	// IsStream is true if the attendee reaches the server by TCP.
	IsStream bool
}

// Member is a tracked attendee.
type Member struct {
	// Owner is the caller's state for this member.
	Owner any

	id      wire.PeerID
	profile Profile
	nodes   []node
	// accessDelay is the member's part of the delay of a hop.
	accessDelay          time.Duration
	joinTime, lastReport clock.Instant
	// waitStart and admissionTime are the last changes of isWaiting.
	waitStart, admissionTime, lastMeasurement clock.Instant
	// uplinkRate is 0 until measured. All rates are in bytes per second.
	uplinkRate, uploadLimit int
	// peakUplinkRate is the highest uplinkRate so far, to which the uplink is expected to return after an outage.
	peakUplinkRate int
	// capacity is what may be booked for members outside the site, and spare what no quota holds.
	capacity, spare int
	pool            *relayPool
	poolIndex       int
	index           int

	level, maxLevel, announcedLevel stripe.Level
	// neededStripes holds the stripes that the member needs for itself.
	neededStripes stripe.Mask
	serverStripes stripe.Mask
	promotionTime clock.Instant
	promotionHold time.Duration
	demotionTime  clock.Instant
	// lastFailedPromotion is when a stripe of a higher level last found no supplier.
	lastFailedPromotion clock.Instant
	reputation          reputation
	siteMembership
	reachabilityState
	// neighbors are the members that it pulls from under the per-chunk scheduler.
	neighbors []*Member

	isLevelAnnounced, isChanged, isRemoved, isSwarmSeed bool
	// isWaiting is true while the member receives nothing, and isQueued while it is in admission.queue.
	isWaiting, isQueued, isWaitAnnounced, isRefused, isUnmeasured bool
}

// GetLevel returns the member's level.
func (member *Member) GetLevel() stripe.Level { return member.level }

// IsWaiting reports whether the member is not admitted.
func (member *Member) IsWaiting() bool { return member.isWaiting }

// GetReachability returns the reachability that the tracker assumes, which failed dials lower.
func (member *Member) GetReachability() wire.Reachability { return member.profile.Reachability }

// GetServerStripes returns the stripes that the member should receive from the server.
func (member *Member) GetServerStripes() stripe.Mask { return member.serverStripes }

// GetWeight returns how many members, itself included, receive the stripe at index through the member.
func (member *Member) GetWeight(index int) int { return int(member.nodes[index].weight) }

// IsSeed reports whether the member passes on the stripe at index.
func (member *Member) IsSeed(index int) bool {
	return member.nodes[index].weight > 1 || member.isSwarmSeed
}

// CanSupply reports whether policy and the user allow the member to upload, and anybody could reach it.
func (member *Member) CanSupply() bool {
	return member.isWillingToSupply() && (member.profile.Reachability != wire.Blocked || member.HasSiteNeighbor())
}

func (member *Member) isWillingToSupply() bool {
	return !member.profile.IsReceiveOnly && member.uploadLimit > 0
}

// isAvailable reports whether the member may get a new child.
func (member *Member) isAvailable(now clock.Instant) bool {
	return member.CanSupply() && !member.isWaiting && now >= member.reputation.suspendedUntil && now.Sub(member.lastReport) < reportTimeout &&
		!member.isCutOff(now)
}

// isNew reports whether own should wait for a relay instead of loading a busy server.
func (tracker *Tracker) isNew(own *node) bool {
	start := own.member.admissionTime
	if own.tree.index == stripe.Base {
		start = own.member.joinTime
	}
	return tracker.now.Sub(start) < joinTimeout && own.member.profile.Reachability != wire.Blocked
}

// canReach reports whether the member can be a remote child of supplier. A member of a meshed site supplies only that site.
func (member *Member) canReach(supplier *Member) bool {
	if supplier.isInMeshedSite() {
		return member.sharesSite(supplier)
	}
	return !member.sharesSite(supplier) && canDial(member.profile.Reachability, supplier.profile.Reachability)
}

// canDial reports whether an attendee with the reachability own can dial one with other across the internet.
func canDial(own, other wire.Reachability) bool {
	return other == wire.Open && own != wire.Blocked || other == wire.Cone && own <= wire.Cone || other == wire.Symmetric && own == wire.Open
}

// newDirective describes the member to recipient, who learns its private address only within a site, or to probe its subnet.
func (member *Member) newDirective(action wire.Action, stripes stripe.Mask, recipient *Member) wire.Directive {
	directive := wire.Directive{Action: action, Stripes: stripes, Peer: member.id, Key: member.profile.Key, Address: member.profile.PublicAddress}
	if member.sharesSite(recipient) || stripes == 0 && member.sharesSubnet(recipient) {
		directive.Address, directive.IsLocal = member.profile.LocalAddress, true
	}
	if member.profile.IsPage || recipient.profile.IsPage {
		directive.Address, directive.UsesDataChannel = member.profile.PublicAddress, true
	}
	return directive
}

// AddMember tracks an attendee that is not a member, and assigns it suppliers. The tracker keeps the
// level and the suppliers that join names. report is the attendee's first.
func (tracker *Tracker) AddMember(now clock.Instant, owner any, profile Profile, join *wire.Join, report *wire.Report) *Member {
	tracker.now = now
	member := &Member{
		Owner: owner, id: wire.GetPeerID(profile.Key), profile: profile, nodes: make([]node, len(tracker.trees)),
		joinTime: now, admissionTime: now, accessDelay: defaultAccessDelay, index: len(tracker.members), promotionHold: minPromotionHold,
	}
	for index := range member.nodes {
		member.nodes[index] = newNode(member, &tracker.trees[index])
	}
	tracker.members, tracker.memberByID[member.id] = append(tracker.members, member), member
	member.joinReachability = profile.Reachability
	tracker.hasSeenPage = tracker.hasSeenPage || profile.IsPage
	tracker.joinSubnet(member)
	member.profile.Reachability = member.getBestReachability()
	tracker.countLevel(member, 1)
	tracker.applyReport(member, report)
	switch {
	case tracker.settings.Scheduler == settings.PerChunkScheduler:
		tracker.visitSwarmMember(member)
		tracker.setLevel(member, member.maxLevel)
	case tracker.adoptSuppliers(member, join):
		tracker.setLevel(member, min(member.maxLevel, join.Level))
	default:
		member.isWaitAnnounced = join.IsArrival // It has nothing to withdraw.
		tracker.enqueueMember(member)
		if tracker.admission.joinBytes > 0 {
			tracker.admitMember(member)
		}
	}
	if tracker.needsMeasurement(member) {
		tracker.requestMeasurement(member)
	}
	tracker.placePendingNodes()
	return member
}

// RemoveMember stops tracking member and finds its children other suppliers. With isExpelled, its
// neighbors are also told to disconnect it.
func (tracker *Tracker) RemoveMember(now clock.Instant, member *Member, isExpelled bool) {
	tracker.now, member.isRemoved, member.neededStripes = now, true, 0
	if isExpelled {
		tracker.disconnectNeighbors(member)
	}
	tracker.countLevel(member, -1)
	for index := range member.nodes {
		own := &member.nodes[index]
		own.isAdopting = false
		tracker.releaseChildren(own)
		tracker.detachNode(own)
	}
	tracker.leaveSubnet(member)
	member.uploadLimit, member.neighbors = 0, nil
	tracker.updateCapacity(member)
	last := tracker.members[len(tracker.members)-1]
	tracker.members[member.index], last.index = last, member.index
	tracker.members[len(tracker.members)-1] = nil
	tracker.members = tracker.members[:len(tracker.members)-1]
	delete(tracker.memberByID, member.id)
	tracker.placePendingNodes()
}

func (tracker *Tracker) disconnectNeighbors(member *Member) {
	disconnect := func(neighbor *Member) {
		tracker.outbox.SendDirective(neighbor, wire.Directive{Action: wire.DisconnectAction, Peer: member.id, Key: member.profile.Key})
	}
	for index := range member.nodes {
		own := &member.nodes[index]
		if own.getSupplierID().IsAttendee() {
			disconnect(own.parent.member)
		}
		for _, child := range own.children {
			disconnect(child.member)
		}
	}
	for _, neighbor := range member.neighbors {
		if !neighbor.isRemoved {
			disconnect(neighbor)
		}
	}
}

// FindMember returns the member with id, or nil.
func (tracker *Tracker) FindMember(id wire.PeerID) *Member { return tracker.memberByID[id] }

// IsReporting reports whether the member with id has reported within reportTimeout.
func (tracker *Tracker) IsReporting(id wire.PeerID) bool {
	member := tracker.memberByID[id]
	return member != nil && tracker.now.Sub(member.lastReport) < reportTimeout
}

// HandleReport updates what member can upload and receive.
func (tracker *Tracker) HandleReport(now clock.Instant, member *Member, report *wire.Report) {
	tracker.now = now
	if member.uplinkRate > 0 && report.UplinkRate > 5*member.uplinkRate/2 {
		tracker.admission.lastUplinkRise = now
	}
	previousUplink, previousSiteRate, previousLimit := member.uplinkRate, member.siteRate, member.uploadLimit
	previousLevel := member.maxLevel
	tracker.applyReport(member, report)
	tracker.handleReachedPeer(member, report.ReachedPeer)
	if member.uplinkRate < previousUplink || member.siteRate < previousSiteRate || member.uploadLimit < previousLimit {
		tracker.trimQuotas(member)
	}
	if member.maxLevel != previousLevel {
		tracker.applyMaxLevel(member, previousLevel)
	}
	if tracker.needsMeasurement(member) {
		tracker.requestMeasurement(member)
	}
	tracker.placePendingNodes()
}

func (tracker *Tracker) applyReport(member *Member, report *wire.Report) {
	tracker.countLevel(member, -1)
	member.lastReport, member.maxLevel = tracker.now, report.MaxLevel
	member.uplinkRate, member.uploadLimit = report.UplinkRate, report.UploadLimit
	if report.UplinkRate > member.peakUplinkRate {
		member.peakUplinkRate, tracker.admission.isSorted = report.UplinkRate, tracker.admission.isSorted && !member.isWaiting
	}
	if report.RoundTrip > 0 {
		member.accessDelay = max(report.RoundTrip/2-serverAccessDelay, time.Millisecond)
	}
	tracker.countLevel(member, 1)
	tracker.applySitePath(member, report)
	tracker.updateCapacity(member)
}
