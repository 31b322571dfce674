package attendee

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// minUnservedTimeout is how long after its primary's last Status an attendee of a small region plays what the other region signs. That
// can lack an off-air command of the primary's. It is the 10 s within which a removal reaches an attendee, less a delayed Status and a manifest.
const minUnservedTimeout = 9500 * time.Millisecond

// signerFilter rejects the manifests that a server has signed while it lacked an off-air command of the attendee's own server.
// It outlasts a change of the primary, whose first Status is a round trip away.
type signerFilter struct {
	uninformedServers deployment.ServerSet
	// informedServers have left uninformedServers, the last of them at informedTime. Their earlier manifests can still arrive.
	informedServers deployment.ServerSet
	informedTime    clock.Instant
}

func (filter *signerFilter) setUninformedServers(now clock.Instant, servers deployment.ServerSet) {
	if informed := filter.uninformedServers &^ servers; informed != 0 {
		if now.Sub(filter.informedTime) > store.Retention {
			filter.informedServers = 0
		}
		filter.informedServers, filter.informedTime = filter.informedServers|informed, now
	}
	filter.uninformedServers = servers
}

// rejectsManifest takes the index of a manifest's signer, and its Start in local time.
func (filter *signerFilter) rejectsManifest(signer uint8, start clock.Instant) bool {
	return filter.uninformedServers.Contains(signer) || filter.informedServers.Contains(signer) && start < filter.informedTime
}

// servingRegion is the region of the last primary that sent a Status. It outlasts a change of the timeline.
type servingRegion struct {
	isFallback bool
	// deadline ends the other region's manifests. It is 0 before the first Status.
	deadline clock.Instant
}

// noteServingRegion follows a Status of primary. The deadline allows for the time for which a large region's attendees are meant to
// get no Status, and for the longest spread of their handshakes in getDialTime.
func (attendee *Attendee) noteServingRegion(primary *serverLink) {
	connection := &attendee.connection
	timeout := minUnservedTimeout + connection.allowance.getStatusInterval() - reportInterval + 4*connection.redialSpread
	connection.servingRegion = servingRegion{isFallback: deployment.IsFallbackServer(primary.cell.Server), deadline: attendee.now.Add(timeout)}
}

// excludesManifest takes the arguments of rejectsManifest.
func (region servingRegion) excludesManifest(signer uint8, start clock.Instant) bool {
	return region.deadline != 0 && start > region.deadline && deployment.IsFallbackServer(signer) != region.isFallback
}

// handleUninformedServers follows the primary. Until that has answered, the backup can add servers.
func (attendee *Attendee) handleUninformedServers(link *serverLink, message wire.UninformedServers) {
	connection, servers := &attendee.connection, deployment.ServerSet(message)
	if link != connection.primary {
		if connection.primary.isEstablished() && connection.primary.lastStatus != 0 {
			return
		}
		servers |= connection.signers.uninformedServers
	}
	if connection.signers.setUninformedServers(attendee.now, servers); servers != 0 {
		attendee.mesh.DiscardRejectedMedia()
	}
}

// AcceptsManifest accepts all of a primary that has sent a Status. Once the servers are silent, the neighbors' media must show where to move.
func (handler eventHandler) AcceptsManifest(signer uint8, start clock.Instant) bool {
	connection := &handler.connection
	link := connection.primary
	if !link.isEstablished() {
		link = connection.backup
	}
	switch {
	case connection.servingRegion.excludesManifest(signer, start):
		return false
	case !link.isEstablished() || link.cell.Server == signer || !connection.signers.rejectsManifest(signer, start):
		return true
	}
	return connection.suspectSince != 0 && handler.now.Sub(max(connection.lastContact, link.supplier.Link.LastReceive)) >= failoverDelay
}
