package mesh

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// maxHandoverGapCount bounds the search for the chunk before a gap. It exceeds the chunks of a camera's key frame.
const maxHandoverGapCount = 128

// manifestRepairer requests the manifests that are overdue.
type manifestRepairer struct {
	*sharedState
	downlink  *downlinkState
	consumers *consumerSet
	table     *stripeTable
	suppliers *supplierSet

	// transitTime is the recent peak of audio's age at the server.
	transitTime time.Duration
	// The manifests up to rescuedEnd have been requested from the server, and are not requested again before rescueRetryTime.
	rescuedEnd, rescueRetryTime clock.Instant
	// handoverEnd is the End of the newest manifest at the last change of server, or the Start of repairHandover's last request.
	handoverEnd clock.Instant
}

func (manifests *manifestRepairer) noteTransit(age time.Duration) {
	manifests.transitTime = max(age, manifests.transitTime-time.Millisecond)
}

// resetRequests forgets the requests of the previous timeline.
func (manifests *manifestRepairer) resetRequests() {
	manifests.transitTime, manifests.handoverEnd = defaultTransitTime, 0
	manifests.rescuedEnd, manifests.rescueRetryTime = 0, 0
}

// repairManifests asks the server for the overdue intervals that no manifest covers.
func (manifests *manifestRepairer) repairManifests() {
	coverage, base := &manifests.store.Coverage, &manifests.table.states[stripe.Base]
	if !manifests.suppliers.canRescue(stripe.Base) || manifests.now < manifests.suppliers.retryTimes[stripe.AudioLevel] || !manifests.table.tracked.Contains(stripe.Base) {
		return
	}
	leadTime := manifests.consumers.getSubtreeAllowance(^stripe.Mask(0))
	wait := manifests.playoutDelay - manifests.transitTime - manifests.serverRoundTrip - manifests.config.Settings.RescueMargin - leadTime
	isOnLAN := manifests.table.isRepairedOnLAN(base) && base.hasDelivered
	switch {
	case manifests.table.isRepairedOnLAN(base) && base.supplier.inherited.Contains(stripe.Base):
		return // The attendees next to the cause ask for the whole site.
	case isOnLAN && manifests.regionNow.Sub(base.supplier.lastLoss) > manifests.playoutDelay:
		wait = max(wait, base.lag+requestSlack) // Its supplier lacks the manifest too, and asks earlier.
	default:
		wait = max(min(wait, base.lag+manifestRescueDelay-leadTime/2), base.lag+requestSlack)
	}
	if manifests.downlink.limit > 0 || manifests.downlink.IsSuspected(manifests.now) {
		wait += manifests.suppliers.getDownlinkDelay() // A second copy would wait behind the first.
	}
	if manifests.now >= manifests.rescueRetryTime {
		manifests.rescuedEnd = 0
	}
	for _, gap := range coverage.Gaps {
		if gap.End > manifests.rescuedEnd && manifests.regionNow.Sub(gap.Start) > wait+manifests.manifestInterval/2 {
			manifests.rescueManifests(max(gap.Start, manifests.rescuedEnd), gap.End)
		}
	}
	if isOnLAN && !manifests.suppliers.server.Link.Session.GetEndpoint().IsStream {
		// The jitter of remote relays delays a whole site, whose rescues would fill its link. A site on TCP has no such relays.
		wait = max(wait, base.lag+manifestRescueDelay)
	}
	isBackfilling := manifests.suppliers.server.demanded&^manifests.suppliers.server.granted&stripe.Manifests != 0
	// A TCP connection loses nothing, so a request for what it will bring only lengthens its queue.
	isInStream := manifests.suppliers.server.granted&stripe.Manifests != 0 && manifests.suppliers.server.Link.Session.GetEndpoint().IsStream
	if coverage.NewestEnd >= manifests.rescuedEnd && !isBackfilling && !isInStream &&
		manifests.regionNow.Sub(coverage.NewestEnd) > wait+manifests.manifestInterval {
		manifests.rescueManifests(coverage.NewestEnd, manifests.regionNow.Add(manifests.serverRoundTrip))
	}
}

func (manifests *manifestRepairer) rescueManifests(start, end clock.Instant) {
	if manifests.rescuedEnd == 0 {
		manifests.rescueRetryTime = manifests.now.Add(manifests.serverRoundTrip + requestSlack + manifests.suppliers.getDownlinkDelay())
	}
	manifests.rescuedEnd = end
	if manifests.signer != manifests.suppliers.server.serverIndex {
		start, end = start.Add(-signerMargin), end.Add(signerMargin)
	}
	manifests.suppliers.takeRequestToken(stripe.Base)
	manifests.suppliers.server.addRequest(manifests.now, stripe.Manifests)
	peerlink.Send(manifests.sender, &manifests.suppliers.server.Link, wire.ManifestRequest{Start: start, End: end, Languages: manifests.languages.getNeeded()})
}

// repairHandover requests a new server's manifests from before the change of server, if its manifest parsed shows a gap in a
// stream's counters but none in the coverage. The previous server then lagged by more than signerMargin.
func (manifests *manifestRepairer) repairHandover(parsed *manifest.Manifest) {
	end := min(manifests.handoverEnd, parsed.Start)
	oldestTime := manifests.regionNow.Add(-manifests.playoutDelay)
	if end <= oldestTime || manifests.store.Coverage.GetContiguousEnd() < parsed.Start {
		return
	}
	start := end
	for _, run := range parsed.Runs {
		for distance := uint32(1); distance <= min(maxHandoverGapCount, run.FirstCounter); distance++ {
			if previous := manifests.store.FindEntry(media.NewChunkKey(run.Stream, run.FirstCounter-distance)); previous != nil {
				if distance > 1 {
					start = min(start, max(previous.CaptureTime, oldestTime))
				}
				break
			}
		}
	}
	if start < end {
		manifests.handoverEnd = start
		peerlink.Send(manifests.sender, &manifests.suppliers.server.Link, wire.ManifestRequest{Start: start, End: end, Languages: manifests.languages.getNeeded()})
	}
}
