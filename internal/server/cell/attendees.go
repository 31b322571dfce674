package cell

import (
	"cmp"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/owed"
)

// audienceTimeout spans three reports.
const audienceTimeout = 3200 * time.Millisecond

// Attendee describes one present agent or viewer. A person may have several, also in one cell.
type Attendee struct {
	// Subject and Name are the token's. Site is empty outside the subnet map.
	Subject, Name, Site string
	Sharing             Sharing
	// IsSupplying is true while it uploads media to another attendee.
	IsSupplying bool
	// PublicIP is set only with AddressHidden and without a Site. It then names the office.
	PublicIP netip.Addr
	Delivery Delivery
}

// Delivery is one device's part of SiteStatistics.SumDelivery.
type Delivery struct {
	owed.Counts
	// FirstReport tells the devices of a person apart.
	FirstReport clock.Instant
}

func (delivery *Delivery) addReport(now clock.Instant, counts owed.Counts) {
	delivery.FirstReport = cmp.Or(delivery.FirstReport, now)
	delivery.Add(counts)
}

// audience counts what the attendees of each site are owed and have played.
type audience struct {
	*cellState
	sites map[string]*SiteStatistics
	owed  owed.Meter
}

// presence is a client's part in the audience, to which it belongs from its first report on, admitted or not.
type presence struct {
	expiry   clock.Instant
	cursor   owed.Cursor
	recent   recentCounts
	peering  wire.Peering
	delivery Delivery
	// usesWHEP is the last wire.Reception.IsForwarded.
	usesWHEP bool
	// hasLeft is true from a Goodbye until the next Join.
	hasLeft bool
	// isPage and hidesAddress are from the last Join.
	isPage, hidesAddress bool
	// hasUDPPeer and hasBlockedPeer are true once it was assigned a peer with UDP, and one without.
	hasUDPPeer, hasBlockedPeer bool
}

// arePeersUnreachable is false if only peers without UDP have failed, since the fault may be theirs.
func (state *presence) arePeersUnreachable() bool {
	return state.peering == wire.Unreachable && (state.hasUDPPeer || !state.hasBlockedPeer)
}

// noteReport counts what a member or a waiting client has played. join is nil unless it came with report.
func (audience *audience) noteReport(attendee *client, join *wire.Join, report *wire.Report) {
	if attendee.site == nil && join != nil {
		attendee.site = audience.getSiteStatistics(audience.subnets.findSubnet(join.LocalAddress.Addr(), attendee.link.Session.GetEndpoint().Address.Addr()).Site)
	}
	if join != nil {
		attendee.presence.isPage, attendee.presence.hidesAddress = join.IsPage, join.IsPage && !join.LocalAddress.Addr().IsValid()
	}
	attendee.presence.hasLeft = attendee.presence.hasLeft && join == nil
	if attendee.site != nil && !attendee.isOfficeRelay {
		attendee.presence.expiry, attendee.presence.peering = audience.now.Add(audienceTimeout+report.Pause), report.Reception.Peering
		counts := audience.owed.CountReception(&attendee.presence.cursor, &report.Reception)
		if attendee.isRewinding(audience.now) {
			counts = owed.Counts{} // No live media is owed.
		}
		if len(report.Reception.Seconds) > 0 {
			attendee.presence.usesWHEP = report.Reception.IsForwarded
		}
		if attendee.presence.usesWHEP {
			attendee.site.Sent.Add(counts)
		} else {
			attendee.site.Playout.Add(counts)
		}
		attendee.presence.delivery.addReport(audience.now, counts)
		attendee.presence.recent.addCounts(audience.now, counts)
	}
}

func (attendee *client) isPresent(now clock.Instant) bool {
	return now < attendee.presence.expiry && !attendee.presence.hasLeft && !attendee.isRevoked
}

// HandleSources takes the ingest machine's view of the speakers.
func (cell *Cell) HandleSources(_ clock.Instant, sources owed.Sources) {
	cell.audience.owed.SetSources(sources)
}

func (attendee *client) describeAttendee() Attendee {
	described := Attendee{
		Subject: attendee.subject, Name: attendee.name, Site: attendee.site.Name, Sharing: attendee.getSharing(),
		IsSupplying: attendee.presence.peering == wire.Uploading, Delivery: attendee.presence.delivery,
	}
	if described.Sharing == AddressHidden && described.Site == "" {
		described.PublicIP = cmp.Or(attendee.observed.ip, attendee.publicAddress.Addr())
	}
	return described
}

// AppendAttendees appends the present audience to attendees. It takes time in proportion to the number of clients.
func (cell *Cell) AppendAttendees(now clock.Instant, attendees []Attendee) []Attendee {
	for _, attendee := range cell.clients.list {
		if attendee.isPresent(now) {
			attendees = append(attendees, attendee.describeAttendee())
		}
	}
	for _, viewer := range cell.viewerList {
		claims := &viewer.config.Claims
		attendees = append(attendees, Attendee{Subject: claims.Subject, Name: claims.Name, Site: viewer.site.Name, Sharing: NoAgent, Delivery: viewer.delivery})
	}
	return attendees
}

func (audience *audience) getSiteStatistics(name string) *SiteStatistics {
	site := audience.sites[name]
	if site == nil {
		site = &SiteStatistics{Name: name}
		audience.sites[name] = site
	}
	return site
}
