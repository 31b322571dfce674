package mesh

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// maxHandoverGapCount bounds the search for the chunk before a gap. It exceeds the chunks of a camera's key frame.
const maxHandoverGapCount = 128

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
	if mesh.isSparingServer(mesh.server) || mesh.now < repair.retryTimes[stripe.AudioLevel] || !mesh.trackedStripes.Contains(stripe.Base) {
		return
	}
	leadTime := mesh.getSubtreeAllowance(^stripe.Mask(0))
	wait := mesh.playoutDelay - repair.transitTime - repair.roundTrip - mesh.config.Settings.RescueMargin - leadTime
	isOnLAN := mesh.isRepairedOnLAN(base) && base.hasDelivered
	switch {
	case mesh.isRepairedOnLAN(base) && base.supplier.inherited.Contains(stripe.Base):
		return // The attendees next to the cause ask for the whole site.
	case isOnLAN && mesh.regionNow.Sub(base.supplier.lastLoss) > mesh.playoutDelay:
		wait = max(wait, base.lag+requestSlack) // Its supplier lacks the manifest too, and asks earlier.
	case base.planned != wire.SwarmSupplier:
		wait = max(min(wait, base.lag+manifestRescueDelay-leadTime/2), base.lag+requestSlack)
	}
	if mesh.downlink.limit > 0 || mesh.downlink.IsSuspected(mesh.now) {
		wait += mesh.getDownlinkDelay() // A second copy would wait behind the first.
	}
	if mesh.now >= repair.manifestRetryTime {
		repair.rescuedEnd = 0
	}
	for _, gap := range coverage.Gaps {
		if gap.End > repair.rescuedEnd && mesh.regionNow.Sub(gap.Start) > wait+repair.manifestInterval/2 {
			mesh.rescueManifests(max(gap.Start, repair.rescuedEnd), gap.End)
		}
	}
	if isOnLAN && !mesh.server.Link.Session.GetEndpoint().IsStream {
		// The jitter of remote relays delays a whole site, whose rescues would fill its link. A site on TCP has no such relays.
		wait = max(wait, base.lag+manifestRescueDelay)
	}
	isBackfilling := mesh.server.demanded&^mesh.server.granted&stripe.Manifests != 0
	// A TCP connection loses nothing, so a request for what it will bring only lengthens its queue.
	isInStream := mesh.server.granted&stripe.Manifests != 0 && mesh.server.Link.Session.GetEndpoint().IsStream
	if coverage.NewestEnd >= repair.rescuedEnd && !isBackfilling && !isInStream &&
		mesh.regionNow.Sub(coverage.NewestEnd) > wait+repair.manifestInterval {
		mesh.rescueManifests(coverage.NewestEnd, mesh.regionNow.Add(repair.roundTrip))
	}
}

func (mesh *Mesh) rescueManifests(start, end clock.Instant) {
	if mesh.repair.rescuedEnd == 0 {
		mesh.repair.manifestRetryTime = mesh.now.Add(mesh.repair.roundTrip + requestSlack + mesh.getDownlinkDelay())
	}
	mesh.repair.rescuedEnd = end
	if mesh.repair.signer != mesh.server.serverIndex {
		start, end = start.Add(-signerMargin), end.Add(signerMargin)
	}
	mesh.server.NoteRequest(mesh.now)
	peerlink.Send(mesh.sender, &mesh.server.Link, wire.ManifestRequest{Start: start, End: end})
}

// repairHandover requests a new server's manifests from before the change of server, if its manifest parsed shows a gap in a
// stream's counters but none in the coverage. The previous server then lagged by more than signerMargin.
func (mesh *Mesh) repairHandover(parsed *manifest.Manifest) {
	end := min(mesh.repair.handoverEnd, parsed.Start)
	oldestTime := mesh.regionNow.Add(-mesh.playoutDelay)
	if end <= oldestTime || mesh.store.Coverage.GetContiguousEnd() < parsed.Start {
		return
	}
	start := end
	for _, run := range parsed.Runs {
		for distance := uint32(1); distance <= min(maxHandoverGapCount, run.FirstCounter); distance++ {
			if previous := mesh.store.FindEntry(media.NewChunkKey(run.Stream, run.FirstCounter-distance)); previous != nil {
				if distance > 1 {
					start = min(start, max(previous.CaptureTime, oldestTime))
				}
				break
			}
		}
	}
	if start < end {
		mesh.repair.handoverEnd = start
		peerlink.Send(mesh.sender, &mesh.server.Link, wire.ManifestRequest{Start: start, End: end})
	}
}
