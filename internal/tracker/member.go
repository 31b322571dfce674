package tracker

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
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
}

// Member is a tracked attendee.
type Member struct {
	// Owner is the caller's state for this member.
	Owner any

	id      wire.PeerID
	profile Profile
	site    *site
	nodes   []node
	// accessDelay is the member's part of the delay of a hop.
	accessDelay          time.Duration
	joinTime, lastReport clock.Instant
	// uplinkRate is 0 until measured. All rates are in bytes per second.
	uplinkRate, uploadLimit int
	// capacity is what may be booked for members outside the site, and spare what no quota holds.
	capacity, spare int
	pool            *relayPool
	poolIndex       int
	index           int
	siteIndex       int

	level, maxLevel, announcedLevel stripe.Level
	// neededStripes holds the stripes that the member needs for itself.
	neededStripes stripe.Mask
	serverStripes stripe.Mask
	promotionTime clock.Instant
	promotionHold time.Duration
	demotionTime  clock.Instant
	reputation    reputation
	// neighbors are the members that it pulls from under the per-chunk scheduler.
	neighbors []*Member

	isLevelAnnounced, isChanged, isRemoved, isSwarmSeed bool
}

// GetLevel returns the member's level.
func (member *Member) GetLevel() stripe.Level { return member.level }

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

// HasSiteNeighbor reports whether another member is in the same site.
func (member *Member) HasSiteNeighbor() bool {
	return member.site != nil && len(member.site.members) > 1
}

// CanSupply reports whether policy and the user allow the member to upload.
func (member *Member) CanSupply() bool {
	return !member.profile.IsReceiveOnly && member.profile.Reachability != wire.Blocked && member.uploadLimit > 0
}

// isAvailable reports whether the member may get a new child.
func (member *Member) isAvailable(now clock.Instant) bool {
	return member.CanSupply() && now >= member.reputation.suspendedUntil && now.Sub(member.lastReport) < reportTimeout
}

func (tracker *Tracker) isNew(member *Member) bool {
	return tracker.now.Sub(member.joinTime) < joinTimeout && member.profile.Reachability != wire.Blocked
}

func (member *Member) sharesSite(other *Member) bool {
	return member.site != nil && member.site == other.site
}

// canReach reports whether the member can dial supplier across the internet.
func (member *Member) canReach(supplier *Member) bool {
	own, other := member.profile.Reachability, supplier.profile.Reachability
	return !member.sharesSite(supplier) && (other == wire.Open && own != wire.Blocked || other == wire.Cone && own <= wire.Cone)
}

// newDirective describes the member to recipient, who learns its private address only within a site.
func (member *Member) newDirective(action wire.Action, stripes stripe.Mask, recipient *Member) wire.Directive {
	directive := wire.Directive{Action: action, Stripes: stripes, Peer: member.id, Key: member.profile.Key, Address: member.profile.PublicAddress}
	if member.sharesSite(recipient) {
		directive.Address, directive.IsLocal = member.profile.LocalAddress, true
	}
	return directive
}

// AddMember tracks an attendee that is not a member, and assigns it suppliers. The tracker keeps the
// level and the suppliers that join names. report is the attendee's first.
func (tracker *Tracker) AddMember(now clock.Instant, owner any, profile Profile, join *wire.Join, report *wire.Report) *Member {
	tracker.now = now
	member := &Member{
		Owner: owner, id: wire.GetPeerID(profile.Key), profile: profile, nodes: make([]node, len(tracker.trees)),
		joinTime: now, accessDelay: defaultAccessDelay, index: len(tracker.members), promotionHold: minPromotionHold,
	}
	for index := range member.nodes {
		member.nodes[index] = newNode(member, &tracker.trees[index])
	}
	tracker.members, tracker.memberByID[member.id] = append(tracker.members, member), member
	tracker.countLevel(member, 1)
	tracker.joinSite(member)
	tracker.applyReport(member, report)
	level := min(member.maxLevel, tracker.getLevelCeiling(member))
	if tracker.settings.Scheduler == settings.PerChunkScheduler {
		tracker.visitSwarmMember(member)
	} else if tracker.adoptSuppliers(member, join) {
		level = min(member.maxLevel, join.Level)
	}
	tracker.setLevel(member, level)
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
	tracker.leaveSite(member)
	tracker.totalUplink -= int64(member.getCountedUplink())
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

// HandleReport updates what member can upload and receive.
func (tracker *Tracker) HandleReport(now clock.Instant, member *Member, report *wire.Report) {
	tracker.now = now
	previousUplink := member.getCountedUplink()
	tracker.applyReport(member, report)
	if member.getCountedUplink() < previousUplink {
		tracker.trimQuotas(member)
	}
	if member.level > member.maxLevel {
		tracker.setLevel(member, member.maxLevel)
	}
	tracker.placePendingNodes()
}

func (tracker *Tracker) applyReport(member *Member, report *wire.Report) {
	tracker.countLevel(member, -1)
	tracker.totalUplink -= int64(member.getCountedUplink())
	member.lastReport, member.maxLevel = tracker.now, report.MaxLevel
	member.uplinkRate, member.uploadLimit = report.UplinkRate, report.UploadLimit
	if report.RoundTrip > 0 {
		member.accessDelay = max(report.RoundTrip/2-serverAccessDelay, time.Millisecond)
	}
	tracker.totalUplink += int64(member.getCountedUplink())
	tracker.countLevel(member, 1)
	tracker.updateCapacity(member)
}
