package cell

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

// Sharing tells whether an attendee can upload to others, or why not.
type Sharing uint8

// The values of Sharing.
const (
	// CanShare uploads when the mesh needs it.
	CanShare Sharing = iota
	// UDPBlocked is connected by the TCP fallback.
	UDPBlocked
	// PeeringOff is in a subnet or site without peering.
	PeeringOff
	// ReceiveOnly is in a receive-only subnet.
	ReceiveOnly
	// UserDeclined has turned sharing off.
	UserDeclined
	// SymmetricNAT is outside a site and can be reached by nearly no peer.
	SymmetricNAT
	// PeersUnreachable has failed to connect to its suppliers.
	PeersUnreachable
	// NoAgent watches in a browser, directly from the server.
	NoAgent
	SharingCount = 8
)

func (sharing Sharing) String() string {
	return [SharingCount]string{"can_share", "udp_blocked", "peering_off", "receive_only", "user_declined", "symmetric_nat", "peers_unreachable", "no_agent"}[sharing]
}

// Counters holds a cell's totals since its start.
type Counters struct {
	// EgressBytes is every wire byte to attendees. ControlBytes is the packets without media among them,
	// and MediaBytes the manifests and chunks, by wire.Cause.
	EgressBytes, ControlBytes uint64
	MediaBytes                [wire.CauseCount]uint64
	// DroppedPackets counts packets that the budget could not pay for.
	DroppedPackets                          uint64
	AudioRescues, VideoRescues, Refusals    uint64
	Joins, DeferredJoins, MalformedMessages uint64
}

// SiteStatistics describes the attendees of one site of the subnet map.
type SiteStatistics struct {
	// Name is empty for the attendees outside the map.
	Name string
	// AttendeeCounts is the present audience by Sharing, and LevelCounts by stripe.Level.
	AttendeeCounts [SharingCount]int
	LevelCounts    [stripe.LevelCount]int
	// The other fields are totals since the cell's start. Attendees report the delivered bytes and the
	// chunk counts.
	DeliveredBytes, EgressBytes, Refusals uint64
	AudioDueCount, AudioOnTimeCount       uint64
	VideoDueCount, VideoOnTimeCount       uint64
}

// Statistics is a cell's state for metrics and the producer's console.
type Statistics struct {
	Counters
	Sessions session.Counters
	// Faults counts replaced suppliers by wire.FaultReason.
	Faults [wire.FaultReasonCount]uint64
	// ClientCount includes standby clients. SubscriberCount is the clients that receive a stripe.
	ClientCount, MemberCount, SubscriberCount, ViewerCount int
	// DeliveredRate is the credited payload, and AllowedRate the budget's fill rate, in bytes per second.
	DeliveredRate, AllowedRate float64
	// Sites is sorted by name.
	Sites []SiteStatistics
}

func (cell *Cell) getSiteStatistics(name string) *SiteStatistics {
	site := cell.sites[name]
	if site == nil {
		site = &SiteStatistics{Name: name}
		cell.sites[name] = site
	}
	return site
}

// maxReportedCount bounds what one false report adds to the statistics.
const maxReportedCount = 4000

func (site *SiteStatistics) addReport(report *wire.Report, creditedBytes int64) {
	audioDue, videoDue := min(report.AudioDueCount, maxReportedCount), min(report.VideoDueCount, maxReportedCount)
	site.DeliveredBytes += uint64(creditedBytes)
	site.AudioDueCount, site.AudioOnTimeCount = site.AudioDueCount+uint64(audioDue), site.AudioOnTimeCount+uint64(min(report.AudioOnTimeCount, audioDue))
	site.VideoDueCount, site.VideoOnTimeCount = site.VideoDueCount+uint64(videoDue), site.VideoOnTimeCount+uint64(min(report.VideoOnTimeCount, videoDue))
}

func (attendee *client) getSharing() Sharing {
	switch member := attendee.member; {
	case attendee.sharing != CanShare:
		return attendee.sharing
	case member.GetReachability() == wire.Blocked:
		return PeersUnreachable
	case !member.CanSupply():
		return UserDeclined
	case member.GetReachability() == wire.Symmetric && !member.HasSiteNeighbor():
		return SymmetricNAT
	default:
		return CanShare
	}
}

// maxRejoinDuration allows for a few lost or deferred reports.
const maxRejoinDuration = 5 * time.Second

// isRejoining reports whether a change of its site's peering has just ended the membership of attendee,
// who is still in the audience.
func (cell *Cell) isRejoining(attendee *client) bool {
	return attendee.member == nil && attendee.site != nil && !attendee.isRevoked && cell.now.Sub(attendee.lastReport) < maxRejoinDuration &&
		attendee.isSiteDisabled != cell.control.IsPeeringDisabled(attendee.site.Name)
}

// GetStatistics takes time in proportion to the number of clients.
func (cell *Cell) GetStatistics(clock.Instant) Statistics {
	statistics := Statistics{
		Counters: cell.counters, Sessions: cell.table.GetCounters(), Faults: cell.tracker.GetFaultCounts(),
		ClientCount: len(cell.clients), MemberCount: cell.tracker.GetMemberCount(), SubscriberCount: len(cell.subscribers), ViewerCount: len(cell.viewers.list),
		DeliveredRate: cell.deliveredRate, AllowedRate: cell.budget.GetRate(),
	}
	for _, site := range cell.sites {
		site.AttendeeCounts, site.LevelCounts = [SharingCount]int{}, [stripe.LevelCount]int{}
	}
	for _, attendee := range cell.clients {
		if attendee.member != nil {
			attendee.site.AttendeeCounts[attendee.getSharing()]++
			attendee.site.LevelCounts[attendee.member.GetLevel()]++
		} else if cell.isRejoining(attendee) {
			attendee.site.AttendeeCounts[attendee.sharing]++
			attendee.site.LevelCounts[stripe.FullLevel]++ // Its level is unknown, and must not count as reduced.
		}
	}
	for _, viewer := range cell.viewers.list {
		viewer.site.AttendeeCounts[NoAgent]++
		viewer.site.LevelCounts[viewer.level]++
	}
	for _, site := range cell.sites {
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
	cell.env.Logger.Debug("cell state", "topology", cell.tracker.GetTopology(), "delivered_rate", int(cell.deliveredRate), "allowed_rate", int(cell.budget.GetRate()),
		"forecast_rate", int(cell.getForecastAllowance()), "planned_rate", int(cell.tracker.GetServerLoad()), "faults", cell.tracker.GetFaultCounts(), "counters", cell.counters)
}
