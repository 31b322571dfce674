package cell

import (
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
}

// presence is a client's part in the audience, to which it belongs from its first report on, admitted or not.
type presence struct {
	expiry  clock.Instant
	cursor  owed.Cursor
	recent  recentCounts
	peering wire.Peering
	// hasLeft is true from a Goodbye until the next Join.
	hasLeft bool
	// isPage and hidesAddress are from the last Join.
	isPage, hidesAddress bool
	// hasUDPPeer and hasBlockedPeer are true once it was assigned a peer with UDP, and one without.
	hasUDPPeer, hasBlockedPeer bool
}

// noteAssignedPeer records the reachability of the peer that directive assigns to attendee, if any.
func (cell *Cell) noteAssignedPeer(attendee *client, directive *wire.Directive) {
	if directive.Action != wire.PullAction && directive.Action != wire.ServeAction {
		return
	}
	if peer := cell.tracker.FindMember(directive.Peer); peer != nil && peer.GetReachability() == wire.Blocked {
		attendee.presence.hasBlockedPeer = true
	} else if peer != nil {
		attendee.presence.hasUDPPeer = true
	}
}

// arePeersUnreachable is false if only peers without UDP have failed, since the fault may be theirs.
func (state *presence) arePeersUnreachable() bool {
	return state.peering == wire.Unreachable && (state.hasUDPPeer || !state.hasBlockedPeer)
}

// noteReport counts what a member or a waiting client has played. join is nil unless it came with report.
func (cell *Cell) noteReport(attendee *client, join *wire.Join, report *wire.Report) {
	if attendee.site == nil && join != nil {
		attendee.site = cell.getSiteStatistics(cell.findSubnet(join.LocalAddress.Addr(), attendee.link.Session.GetEndpoint().Address.Addr()).Site)
	}
	if join != nil {
		attendee.presence.isPage, attendee.presence.hidesAddress = join.IsPage, join.IsPage && !join.LocalAddress.Addr().IsValid()
	}
	attendee.presence.hasLeft = attendee.presence.hasLeft && join == nil
	if attendee.site != nil {
		attendee.presence.expiry, attendee.presence.peering = cell.now.Add(audienceTimeout), report.Reception.Peering
		counts := cell.owed.CountReception(&attendee.presence.cursor, &report.Reception)
		attendee.site.Playout.Add(counts)
		attendee.presence.recent.addCounts(cell.now, counts)
	}
}

// countViewerReception counts what a direct viewer was sent while it answered.
func (cell *Cell) countViewerReception(viewer *Viewer) {
	if viewer.silenceTime != 0 {
		return
	}
	cell.addViewerReception(viewer, viewer.playout.GetReception(cell.now))
	viewer.playout.ConfirmReception(cell.now)
}

func (cell *Cell) addViewerReception(viewer *Viewer, reception wire.Reception) {
	counts := cell.owed.CountReception(&viewer.cursor, &reception)
	lostCount := min(viewer.lostAudioCount, counts.AudioOnTimeChunks)
	viewer.lostAudioCount, counts.AudioOnTimeChunks = viewer.lostAudioCount-lostCount, counts.AudioOnTimeChunks-lostCount
	viewer.site.Playout.Add(counts)
	viewer.recent.addCounts(cell.now, counts)
}

func (attendee *client) isPresent(now clock.Instant) bool {
	return now < attendee.presence.expiry && !attendee.presence.hasLeft && !attendee.isRevoked
}

// HandleSources takes the ingest machine's view of the speakers.
func (cell *Cell) HandleSources(_ clock.Instant, sources owed.Sources) { cell.owed.SetSources(sources) }

func (attendee *client) describeAttendee() Attendee {
	described := Attendee{
		Subject: attendee.subject, Name: attendee.name, Site: attendee.site.Name, Sharing: attendee.getSharing(),
		IsSupplying: attendee.presence.peering == wire.Uploading,
	}
	if described.Sharing == AddressHidden && described.Site == "" {
		described.PublicIP = attendee.publicAddress.Addr()
	}
	return described
}

// AppendAttendees appends the present audience to attendees. It takes time in proportion to the number of clients.
func (cell *Cell) AppendAttendees(now clock.Instant, attendees []Attendee) []Attendee {
	for _, attendee := range cell.clients {
		if attendee.isPresent(now) {
			attendees = append(attendees, attendee.describeAttendee())
		}
	}
	for _, viewer := range cell.viewers.list {
		claims := &viewer.config.Claims
		attendees = append(attendees, Attendee{Subject: claims.Subject, Name: claims.Name, Site: viewer.site.Name, Sharing: NoAgent})
	}
	return attendees
}
