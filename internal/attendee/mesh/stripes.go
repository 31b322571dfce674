package mesh

import (
	"context"
	"log/slog"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// silenceTimeout spans two keepalives, so that one lost packet is not silence.
	silenceTimeout = 130 * time.Millisecond
	// stallTimeout is how far behind its usual lag a stripe falls before it is leased. A supplier that
	// says it is repairing the stripe itself gets starvingAllowance more, so that one lease feeds a subtree.
	stallTimeout      = 150 * time.Millisecond
	starvingAllowance = 220 * time.Millisecond
	// starvingThreshold is how far behind a stripe falls before consumers are told to wait.
	starvingThreshold = 50 * time.Millisecond
	// ownStallAllowance delays leases while no supplier at all is heard.
	ownStallAllowance = 300 * time.Millisecond
	// A stalled supplier is reported after faultDelay, or starvingFaultDelay if it says it is repairing.
	faultDelay         = 250 * time.Millisecond
	starvingFaultDelay = 1200 * time.Millisecond
	faultRetryInterval = 250 * time.Millisecond
	// startTimeout is how long a new stripe waits for its supplier before it is leased, and grantTimeout
	// how long before the supplier is reported.
	startTimeout = 600 * time.Millisecond
	grantTimeout = 1500 * time.Millisecond
	// replacementDialTimeout is how long a replacement of a supplier may take to answer during a lease.
	// When many attendees vanish together, the tracker may name one that it has not yet missed.
	replacementDialTimeout = 500 * time.Millisecond
	// After maxQuickAttempts such replacements the cause is probably this attendee's network, which only a whole dial shows.
	maxQuickAttempts = 2
	// An attendee that hears its server, and no neighbor while isolationCount suppliers fail, is cut off from all of them.
	isolationCount = 3
	// dataChannelAllowance extends both timeouts for a data channel, whose dial must time out before grantTimeout does.
	dataChannelAllowance = 1100 * time.Millisecond
	// freshLag is the lag up to which even a late delivery shows that a supplier works.
	freshLag   = 320 * time.Millisecond
	initialLag = 90 * time.Millisecond
	// A dropped stripe is kept for releaseDelay, in which consumers move, and up to pictureChangeTimeout
	// while the player waits for a key frame of the other picture.
	releaseDelay         = 400 * time.Millisecond
	pictureChangeTimeout = 3 * time.Second
	// rejoinTimeout is how long leases bridge the time without a plan.
	rejoinTimeout = 3 * time.Second
	// A supplier is slow if it misses slowShare of a stripe's chunks in two consecutive seconds, or
	// failedShare in one.
	slowShare   = 0.25
	failedShare = 0.6
	// manifestIdleAllowance is the extra silence of a healthy link while nothing is published.
	manifestIdleAllowance = 2 * manifest.IdleInterval
	// newStripeBackfill is how far back a stripe that was not being received starts.
	newStripeBackfill = 150 * time.Millisecond
)

// stripeState is where one stripe comes from, and how well.
type stripeState struct {
	// supplier is the link to planned if that is a neighbor. previous is the neighbor that supplies the
	// stripe until planned delivers.
	supplier, previous *Supplier
	planned            wire.PeerID
	// waitingSince is the region time of the oldest announcement since planned last delivered, or 0.
	waitingSince clock.Instant
	// newestAnnounce is the announce time of the newest chunk received.
	newestAnnounce clock.Instant
	// lastDelivery is the local time of the last chunk that came without a request, and lastAnnouncement that of the
	// last manifest with a chunk of the stripe.
	lastDelivery, lastAnnouncement clock.Instant
	// lag is the mean time from announcement to delivery by planned.
	lag   time.Duration
	burst burstTracker
	// announcedCount, rescuedCount and delayedCount cover the current second.
	announcedCount, rescuedCount, delayedCount int32
	hasDelivered, isLeased                     bool
	isFaulty, wasSlow                          bool
	// hasMissedFrame is true if planned has not delivered since an isolated frame that it missed.
	hasMissedFrame bool
	// quickAttempts is how many suppliers, planned included, still have replacementDialTimeout.
	quickAttempts             uint8
	stallCause                stallCause
	faultReason               wire.FaultReason
	assignTime, stallTime     clock.Instant
	faultTime, leaseRetryTime clock.Instant
	// lackTime is when a chunk was last missing at its rescue time.
	lackTime clock.Instant
}

// getNextQuickAttempts returns quickAttempts for the supplier that directive names.
func (state *stripeState) getNextQuickAttempts(directive *wire.Directive) uint8 {
	switch {
	case state.planned == wire.ServerSupplier && state.hasDelivered && directive.UsesDataChannel:
		return 0 // Each failure leads back to the server, so a slow browser would never get a whole dial.
	case state.hasDelivered:
		return maxQuickAttempts
	case state.isFaulty && state.quickAttempts > 0:
		return state.quickAttempts - 1
	default:
		return state.quickAttempts
	}
}

// GetSuppliers returns the planned supplier of each stripe that is working, for a Join.
func (mesh *Mesh) GetSuppliers() (suppliers [stripe.MaxCount]wire.PeerID) {
	for index := range mesh.stripes {
		if state := &mesh.stripes[index]; state.planned != wire.SwarmSupplier {
			suppliers[index] = state.planned
		}
	}
	return suppliers
}

func (mesh *Mesh) assignStripes(directive *wire.Directive) {
	var supplier *Supplier
	if directive.Peer.IsAttendee() {
		supplier = mesh.getOrDialSupplier(directive)
		supplier.isSwarmNeighbor = directive.Stripes == 0
	}
	for index := range directive.Stripes.IterateIndices() {
		state := &mesh.stripes[index]
		if state.supplier != nil && state.hasDelivered && !state.isFaulty && state.supplier != supplier {
			state.previous = state.supplier
		}
		*state = stripeState{
			planned: directive.Peer, supplier: supplier, previous: state.previous, newestAnnounce: state.newestAnnounce, lag: initialLag,
			isLeased: state.isLeased || state.planned == wire.ServerSupplier, assignTime: mesh.now, leaseRetryTime: state.leaseRetryTime,
			quickAttempts: state.getNextQuickAttempts(directive),
		}
		if state.previous == supplier {
			state.previous = nil
		}
		if index == stripe.SecondBase && directive.Peer == wire.NoSupplier {
			state.isLeased = false // Its consumers have the same manifests on the first path.
		}
		if directive.Peer == wire.SwarmSupplier {
			mesh.trackedStripes |= stripe.GetMask(index)
		}
	}
}

// FinishDirectives sends the requests that the preceding ApplyDirective calls have changed.
func (mesh *Mesh) FinishDirectives() { mesh.sendDemands() }

// noteDelivery records that from delivered something of the stripe at index. The stripe's next
// announcement is due at nextExpected, which is 0 if unknown.
// isUseful tells whether it is young enough to count whatever its lag.
func (mesh *Mesh) noteDelivery(from *Supplier, index int, announceTime, nextExpected clock.Instant, isUseful bool) {
	state := &mesh.stripes[index]
	state.newestAnnounce, state.lastDelivery = max(state.newestAnnounce, announceTime), mesh.now
	if mesh.downlink.excluded.Contains(index) {
		return
	}
	if from.isServer && state.isLeased && state.planned != wire.NoSupplier {
		mesh.trackedStripes |= stripe.GetMask(index)
	}
	lag := mesh.regionNow.Sub(announceTime)
	if state.supplier != from && (!from.isServer || state.planned != wire.ServerSupplier) || lag > freshLag && !isUseful {
		return
	}
	state.waitingSince, state.stallTime, state.hasMissedFrame = nextExpected, 0, false
	state.lag += (lag - state.lag) / 16
	if !state.hasDelivered || state.isLeased {
		mesh.confirmSupplier(index)
	}
}

// confirmSupplier merges the stripe back: its planned supplier delivers, so the other sources are dropped.
func (mesh *Mesh) confirmSupplier(index int) {
	state := &mesh.stripes[index]
	if state.isFaulty && state.faultReason != wire.SilentFault && state.faultReason != wire.StarvedFault {
		return
	}
	state.hasDelivered, state.isLeased, state.isFaulty, state.previous = true, false, false, nil
	mesh.trackedStripes |= stripe.GetMask(index)
	mesh.sendDemands()
}

// failStripes stops using supplier for stripes.
func (mesh *Mesh) failStripes(supplier *Supplier, stripes stripe.Mask, reason wire.FaultReason) {
	for index := range (stripes &^ mesh.downlink.excluded).IterateIndices() {
		state := &mesh.stripes[index]
		if state.previous == supplier {
			state.previous, state.isLeased = nil, state.planned != wire.NoSupplier && index != stripe.SecondBase
		}
		if state.supplier == supplier {
			state.supplier = nil
			mesh.markFaulty(index, reason)
		}
	}
	mesh.reportFaults()
}

func (mesh *Mesh) markFaulty(index int, reason wire.FaultReason) {
	state := &mesh.stripes[index]
	state.isFaulty, state.faultReason, state.faultTime = true, reason, 0
	if index <= stripe.SecondBase || !mesh.isLANSupplier(state.supplier) {
		state.isLeased = state.isLeased || state.previous == nil && mesh.needsLease(index)
	}
}

// needsLease is false for a stripe of manifests while the other one works.
func (mesh *Mesh) needsLease(index int) bool {
	if mesh.isDisabled(settings.StormDefence) && mesh.trackedStripes.Contains(index) {
		return false
	}
	if index > stripe.SecondBase {
		return true
	}
	other := &mesh.stripes[index^1]
	return !other.isLeased && (!other.hasDelivered || other.stallTime != 0 || other.isFaulty)
}

func (mesh *Mesh) reportFaults() {
	for index := range mesh.store.Layout.GetCount() {
		first := &mesh.stripes[index]
		if !first.isFaulty || mesh.now.Sub(first.faultTime) < faultRetryInterval {
			continue
		}
		isServerHeard := mesh.server != nil && mesh.now.Sub(mesh.server.Link.LastReceive) < silenceTimeout
		if first.faultTime == 0 && isServerHeard && (first.faultReason == wire.SilentFault || first.faultReason == wire.UnreachableFault) {
			mesh.unheardCount++
		}
		fault := wire.Fault{Supplier: first.planned, Reason: first.faultReason, IsIsolated: mesh.unheardCount >= isolationCount}
		for other := index; other < mesh.store.Layout.GetCount(); other++ {
			if state := &mesh.stripes[other]; state.isFaulty && state.planned == fault.Supplier {
				state.faultTime, fault.Stripes = mesh.now, fault.Stripes|stripe.GetMask(other)
			}
		}
		mesh.config.Listener.ReportFault(fault)
	}
}

// DistrustRecentManifests makes the next server send all that can still be played. The last one has lost the media, so
// its manifests cover times for which they do not list every chunk.
func (mesh *Mesh) DistrustRecentManifests() { mesh.distrustEnd = mesh.now.Add(demandRetryInterval) }

// getResumeTime returns the announce time from which a new source of stripes has to send.
func (mesh *Mesh) getResumeTime(stripes stripe.Mask) clock.Instant {
	since := mesh.regionNow
	if mesh.now < mesh.distrustEnd {
		since = since.Add(-mesh.playoutDelay)
	}
	for index := range stripes.IterateIndices() {
		switch {
		case index <= stripe.SecondBase:
			since = min(since, mesh.store.Coverage.GetContiguousEnd().Add(-signerMargin))
		case mesh.trackedStripes.Contains(index):
			since = min(since, mesh.store.Coverage.NewestEnd+1)
		default:
			since = min(since, mesh.regionNow.Add(-newStripeBackfill))
		}
	}
	for _, missing := range mesh.repair.missing {
		if entry := mesh.store.FindEntry(missing.key); entry != nil && entry.Body == nil && entry.Stripes&stripes != 0 {
			since = min(since, entry.AnnounceTime)
		}
	}
	return since
}

func (mesh *Mesh) logLeases(stripes stripe.Mask) {
	for index := range stripes.IterateIndices() {
		if state := &mesh.stripes[index]; state.isLeased && mesh.env.Logger.Enabled(context.Background(), slog.LevelDebug) {
			mesh.env.Logger.Debug("stripe leased", "stripe", index, "has_delivered", state.hasDelivered, "is_faulty", state.isFaulty, "reason", state.faultReason,
				"assigned_for", mesh.now.Sub(state.assignTime), "delay", mesh.getDelay(state), "lag", state.lag)
		}
	}
}
