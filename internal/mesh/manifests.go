package mesh

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

// pullManifests requests, under the per-chunk scheduler, the manifests that the map of from adds.
func (mesh *Mesh) pullManifests(from *Supplier) {
	repair, coverage, offeredEnd := &mesh.repair, &mesh.store.Coverage, min(from.availability.ManifestEnd, mesh.regionNow)
	if start := max(coverage.NewestEnd, repair.pulledEnd); offeredEnd > start {
		repair.pulledEnd = offeredEnd
		peerlink.Send(mesh.sender, &from.Link, wire.ManifestRequest{Start: start, End: offeredEnd})
	}
	for _, gap := range coverage.Gaps {
		if gap.End <= offeredEnd && mesh.now >= repair.pullRetryTime {
			peerlink.Send(mesh.sender, &from.Link, wire.ManifestRequest{Start: gap.Start, End: gap.End})
		}
	}
	if mesh.now >= repair.pullRetryTime && len(coverage.Gaps) > 0 {
		repair.pullRetryTime = mesh.now.Add(from.Link.Session.GetHandshakeRoundTrip())
	}
}

// repairManifests asks the server for the overdue intervals that no manifest covers.
func (mesh *Mesh) repairManifests() {
	repair, coverage, base := &mesh.repair, &mesh.store.Coverage, &mesh.stripes[stripe.Base]
	if mesh.server == nil || mesh.now < repair.retryTimes[stripe.AudioLevel] || !mesh.trackedStripes.Contains(stripe.Base) {
		return
	}
	leadTime := mesh.getSubtreeAllowance(^stripe.Mask(0))
	wait := mesh.playoutDelay - repair.transitTime - repair.roundTrip - mesh.config.Settings.RescueMargin - leadTime
	if base.planned != wire.SwarmSupplier {
		wait = max(min(wait, base.lag+manifestRescueDelay-leadTime/2), base.lag+requestSlack)
	}
	if mesh.now >= repair.manifestRetryTime {
		repair.rescuedEnd = 0
	}
	for _, gap := range coverage.Gaps {
		if gap.End > repair.rescuedEnd && mesh.regionNow.Sub(gap.Start) > wait+repair.manifestInterval/2 {
			mesh.rescueManifests(max(gap.Start, repair.rescuedEnd), gap.End)
		}
	}
	isBackfilling := mesh.server.demanded&^mesh.server.granted&stripe.Manifests != 0
	if coverage.NewestEnd >= repair.rescuedEnd && !isBackfilling && mesh.regionNow.Sub(coverage.NewestEnd) > wait+repair.manifestInterval {
		mesh.rescueManifests(coverage.NewestEnd, mesh.regionNow.Add(repair.roundTrip))
	}
}

func (mesh *Mesh) rescueManifests(start, end clock.Instant) {
	if mesh.repair.rescuedEnd == 0 {
		mesh.repair.manifestRetryTime = mesh.now.Add(mesh.repair.roundTrip + requestSlack)
	}
	mesh.repair.rescuedEnd = end
	if mesh.repair.signer != mesh.server.serverIndex {
		start, end = start.Add(-signerMargin), end.Add(signerMargin)
	}
	mesh.server.NoteRequest(mesh.now)
	peerlink.Send(mesh.sender, &mesh.server.Link, wire.ManifestRequest{Start: start, End: end})
}
