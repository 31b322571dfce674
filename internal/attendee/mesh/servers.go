package mesh

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
)

// SetServers replaces Config.Servers, whose keys verify the manifests.
func (mesh *Mesh) SetServers(servers []deployment.Server) { mesh.config.Servers = servers }

// IsHeardOnLAN reports whether the last manifests are those of server, and come through a supplier on the LAN that still answers.
// If the server fails, that supplier brings another's manifests. Until then, what is left unanswered was lost on the site's link.
func (mesh *Mesh) IsHeardOnLAN(server *Supplier) bool {
	supplier := mesh.table.states[stripe.Base].supplier
	return mesh.table.isLANSupplier(supplier) && supplier.granted != 0 && mesh.signer == server.serverIndex && mesh.getSilence(supplier) < faultDelay
}

// DistrustRecentManifests makes the next server send all that can still be played. The last one has lost the media, so
// its manifests cover times for which they do not list every chunk.
func (mesh *Mesh) DistrustRecentManifests() {
	mesh.table.distrustEnd = mesh.now.Add(demandRetryInterval)
}

// DiscardRejectedMedia discards the unplayed media from the first held manifest that Listener.AcceptsManifest now rejects. The server is
// asked for its own manifests of that time.
func (mesh *Mesh) DiscardRejectedMedia() {
	playedEnd := mesh.regionNow.Add(-mesh.playoutDelay)
	if start, isFound := mesh.store.FindEarliestStart(playedEnd, func(record *store.Record) bool {
		return !mesh.config.Listener.AcceptsManifest(record.SignerBase+record.Signer, mesh.region.ToLocalTime(record.Start))
	}); isFound {
		mesh.store.DiscardAfter(max(start, playedEnd))
		mesh.manifests.rescuedEnd = 0
	}
}

// SetServer selects the server for planned stripes, leases and rescues. It may be nil.
func (mesh *Mesh) SetServer(server *Supplier, roundTrip time.Duration) {
	mesh.serverRoundTrip = roundTrip
	if previous := mesh.suppliers.server; previous != server {
		if mesh.suppliers.server = server; previous != nil && previous.demanded != 0 {
			mesh.suppliers.sendDemand(previous, 0)
		}
		mesh.manifests.handoverEnd = mesh.store.Coverage.NewestEnd
		mesh.suppliers.retryTimes, mesh.manifests.rescueRetryTime = [stripe.LevelCount]clock.Instant{}, 0
		mesh.suppliers.sendDemands()
	}
}

// GetSigner returns the index in Config.Servers of the newest manifest's signer.
func (mesh *Mesh) GetSigner() uint8 { return mesh.signer }

// GetLastNeighborContact returns when a packet of a neighbor last arrived, or 0 without neighbors.
func (mesh *Mesh) GetLastNeighborContact() (last clock.Instant) {
	for _, supplier := range mesh.suppliers.neighbors {
		if supplier.isEstablished {
			last = max(last, supplier.Link.LastReceive)
		}
	}
	for _, consumer := range mesh.consumers.connected {
		last = max(last, consumer.link.LastReceive)
	}
	return last
}

// FindHomeManifest returns a signed manifest of the attendee's own region from the last playout delay, or nil.
func (mesh *Mesh) FindHomeManifest() []byte {
	for record := range mesh.store.IterateRecords(mesh.regionNow.Add(-mesh.playoutDelay), clock.Never) {
		if !deployment.IsFallbackServer(record.SignerBase) && record.Encoded != nil {
			return record.Encoded
		}
	}
	return nil
}
