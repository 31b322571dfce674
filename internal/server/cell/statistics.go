package cell

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/owed"
)

// Sharing tells whether an attendee can upload to others, or why not.
type Sharing uint8

// The values of Sharing.
const (
	// CanShare uploads when the mesh needs it.
	CanShare Sharing = iota
	// UDPBlocked is connected by the TCP fallback, and has nobody to share with in its site.
	UDPBlocked
	// PeeringOff is in a subnet or site without peering.
	PeeringOff
	// ReceiveOnly is in a receive-only subnet.
	ReceiveOnly
	// UserDeclined has turned sharing off.
	UserDeclined
	// SymmetricNAT is outside a site and can be reached by nearly no peer.
	SymmetricNAT
	// PeersUnreachable has failed to connect to the peers that it was assigned.
	PeersUnreachable
	// NoAgent watches in a browser, directly from the server.
	NoAgent
	// AddressHidden is a page that reaches no colleague behind its public address, and whose browser hides its local one.
	AddressHidden
	SharingCount = 9
)

func (sharing Sharing) String() string {
	return [SharingCount]string{
		"can_share", "udp_blocked", "peering_off", "receive_only", "user_declined", "symmetric_nat", "peers_unreachable", "no_agent", "address_hidden",
	}[sharing]
}

// Counters holds a cell's totals since its start.
type Counters struct {
	// EgressBytes is every wire byte to attendees. ControlBytes is the packets without media among them,
	// and MediaBytes the manifests and chunks, by wire.Cause.
	EgressBytes, ControlBytes uint64
	MediaBytes                [wire.CauseCount]uint64
	// RewindBytes is the chunks sent to attendees who rewind.
	RewindBytes uint64
	// DroppedPackets counts packets that the budget could not pay for.
	DroppedPackets                          uint64
	AudioRescues, VideoRescues, Refusals    uint64
	Joins, DeferredJoins, MalformedMessages uint64
}

// SiteStatistics describes the attendees of one site of the subnet map.
type SiteStatistics struct {
	// Name is empty for the attendees outside the map.
	Name string
	// AttendeeCounts is the present agents and viewers by Sharing.
	AttendeeCounts [SharingCount]int
	// CapLimitedCount is those of them for which Device.IsLimitedByCap is true.
	CapLimitedCount int
	// The other fields are totals since the cell's start. Attendees report what they have played.
	DeliveredBytes, EgressBytes, Refusals uint64
	Playout                               owed.Counts
	// Sent takes the place of Playout for WHEP viewers. Its on-time counts are what was sent in time, and bound what was played.
	Sent owed.Counts
}

// Add adds the figures of other to site.
func (site *SiteStatistics) Add(other *SiteStatistics) {
	for sharing, count := range other.AttendeeCounts {
		site.AttendeeCounts[sharing] += count
	}
	site.CapLimitedCount += other.CapLimitedCount
	site.DeliveredBytes += other.DeliveredBytes
	site.EgressBytes += other.EgressBytes
	site.Refusals += other.Refusals
	site.Playout.Add(other.Playout)
	site.Sent.Add(other.Sent)
}

// SumDelivery returns the sum of Playout and Sent.
func (site *SiteStatistics) SumDelivery() owed.Counts {
	sum := site.Playout
	sum.Add(site.Sent)
	return sum
}

// GetAttendeeCount returns the sum of AttendeeCounts.
func (site *SiteStatistics) GetAttendeeCount() (total int) {
	for _, count := range site.AttendeeCounts {
		total += count
	}
	return total
}

func (site *SiteStatistics) countDevice(device Device) {
	site.AttendeeCounts[device.Sharing]++
	if device.IsLimitedByCap() {
		site.CapLimitedCount++
	}
}

// Statistics is a cell's state for metrics and the producer's console.
type Statistics struct {
	Counters
	Sessions session.Counters
	// Faults counts replaced suppliers by wire.FaultReason.
	Faults [wire.FaultReasonCount]uint64
	// ClientCount includes standby clients. SubscriberCount is the clients that receive a stripe.
	ClientCount, MemberCount, SubscriberCount, ViewerCount int
	// CapWaitingCount is the members that receive nothing because of the egress cap.
	CapWaitingCount int
	ListenerCounts  ListenerCounts
	// DeliveredRate is the credited payload, and AllowedRate the budget's fill rate, in bytes per second.
	DeliveredRate, AllowedRate float64
	// OwedToEach is the total of an attendee who has been present since the start and has played nothing.
	OwedToEach owed.Counts
	// Sites is sorted by name.
	Sites []SiteStatistics
}

func (attendee *client) getSharing() Sharing {
	switch member := attendee.member; {
	case attendee.presence.hidesAddress && member != nil && member.IsAloneInOffice():
		return AddressHidden
	case attendee.sharing == UDPBlocked && member != nil && member.CanSupply() && attendee.presence.peering != wire.Unreachable:
		return CanShare // Within its site.
	case attendee.sharing != CanShare:
		return attendee.sharing
	case member == nil:
		return CanShare
	case member.GetReachability() == wire.Blocked && !member.HasSiteNeighbor() || attendee.presence.arePeersUnreachable():
		return PeersUnreachable
	case !member.CanSupply():
		return UserDeclined
	case member.GetReachability() == wire.Symmetric && !member.HasSiteNeighbor():
		return SymmetricNAT
	default:
		return CanShare
	}
}

// GetStatistics takes time in proportion to the number of clients.
func (cell *Cell) GetStatistics(now clock.Instant) Statistics {
	statistics := Statistics{
		Counters: cell.counters, Sessions: cell.table.GetCounters(), Faults: cell.tracker.GetFaultCounts(),
		ClientCount: len(cell.clients.list), MemberCount: cell.tracker.GetMemberCount(), SubscriberCount: len(cell.feeder.subscribers), ViewerCount: len(cell.viewerList),
		DeliveredRate: cell.planner.deliveredRate, AllowedRate: cell.budget.GetRate(),
	}
	statistics.OwedToEach = cell.audience.owed.GetTotal()
	for _, site := range cell.audience.sites {
		site.AttendeeCounts, site.CapLimitedCount = [SharingCount]int{}, 0
	}
	for _, attendee := range cell.clients.list {
		if attendee.isPresent(now) {
			attendee.site.countDevice(cell.audience.getDevice(attendee))
			statistics.ListenerCounts.countClient(attendee.languages)
		}
		if attendee.member != nil && cell.tracker.GetWaitReason(attendee.member) == wire.CapWait {
			statistics.CapWaitingCount++
		}
	}
	for _, viewer := range cell.viewerList {
		viewer.site.countDevice(viewer.getDevice())
	}
	for _, site := range cell.audience.sites {
		statistics.Sites = append(statistics.Sites, *site)
	}
	slices.SortFunc(statistics.Sites, func(left, right SiteStatistics) int { return cmp.Compare(left.Name, right.Name) })
	return statistics
}

// logState describes the plan and the budget at the debug level.
func (cell *Cell) logState() {
	if !cell.env.Logger.Enabled(context.Background(), slog.LevelDebug) {
		return
	}
	loop := cell.planner.allocation
	cell.env.Logger.Debug("allocation", "shard", cell.config.Shard, "order", loop.result.Capacity.Order, "send_rate", int(loop.result.Capacity.Send.VideoRate),
		"audio_rate", int(loop.result.AudioRate), "earning_rate", int(loop.result.EarningRate), "paused_earning_rate", int(loop.result.PausedEarningRate))
	cell.env.Logger.Debug("cell state", "shard", cell.config.Shard, "topology", cell.tracker.GetTopology(), "limit", int(min(cell.budget.GetMeetingLimit(), 1e9)), "waiting", cell.tracker.GetWaitingCount(), "delivered_rate", int(cell.planner.deliveredRate), "allowed_rate", int(cell.budget.GetRate()),
		"forecast_rate", int(cell.planner.getForecastAllowance()), "planned_rate", int(cell.tracker.GetServerLoad()), "funding", cell.planner.funding.state,
		"busy_share", cell.budget.GetBusyShare(), "efficiency", cell.planner.efficiency, "faults", cell.tracker.GetFaultCounts(), "counters", cell.counters)
}
