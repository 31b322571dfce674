package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/store"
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

// stripeTable holds the source of each stripe and the chunks that are missing. It sends nothing.
type stripeTable struct {
	*sharedState
	uplink *uplinkState

	// tracked holds the stripes whose missing chunks are repaired.
	tracked stripe.Mask
	states  [stripe.MaxCount]stripeState
	missing []missingChunk
	// distrustEnd is when DistrustRecentManifests ends.
	distrustEnd clock.Instant
}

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
	// isWaitingForSource is true while supplier answers and has nothing to pass on, because the servers send nothing of
	// the stripe. It was last true at sourceWaitTime.
	isWaitingForSource bool
	sourceWaitTime     clock.Instant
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

func (table *stripeTable) markFaulty(index int, reason wire.FaultReason) {
	state := &table.states[index]
	state.isFaulty, state.faultReason, state.faultTime = true, reason, 0
	if index <= stripe.SecondBase || !table.isLANSupplier(state.supplier) {
		state.isLeased = state.isLeased || state.previous == nil && table.needsLease(index)
	}
}

// needsLease is false for a stripe of manifests while the other one works.
func (table *stripeTable) needsLease(index int) bool {
	if table.isDisabled(settings.StormDefence) && table.tracked.Contains(index) {
		return false
	}
	if index > stripe.SecondBase {
		return true
	}
	other := &table.states[index^1]
	return !other.isLeased && (!other.hasDelivered || other.stallTime != 0 || other.isFaulty)
}

// getResumeTime returns the announce time from which a new source of stripes has to send.
func (table *stripeTable) getResumeTime(stripes stripe.Mask) clock.Instant {
	since := table.regionNow
	if table.now < table.distrustEnd {
		since = since.Add(-table.playoutDelay)
	}
	for index := range stripes.IterateIndices() {
		switch {
		case index <= stripe.SecondBase:
			since = min(since, table.store.Coverage.GetContiguousEnd().Add(-signerMargin))
		case table.tracked.Contains(index):
			since = min(since, table.store.Coverage.NewestEnd+1)
		default:
			since = min(since, table.regionNow.Add(-newStripeBackfill))
		}
	}
	for _, missing := range table.missing {
		if entry := table.store.FindEntry(missing.key); entry != nil && entry.Body == nil && entry.Stripes&stripes != 0 {
			since = min(since, entry.AnnounceTime)
		}
	}
	return since
}

func (table *stripeTable) logLeases(stripes stripe.Mask) {
	for index := range stripes.IterateIndices() {
		if state := &table.states[index]; state.isLeased && node.IsDebugEnabled(table.env.Logger) {
			table.env.Logger.Debug("stripe leased", "stripe", index, "has_delivered", state.hasDelivered, "is_faulty", state.isFaulty, "reason", state.faultReason,
				"assigned_for", table.now.Sub(state.assignTime), "delay", table.getDelay(state), "lag", state.lag)
		}
	}
}

func (table *stripeTable) getPlannedStripes() (stripes stripe.Mask) {
	for index := range table.store.Layout.GetCount() {
		if table.states[index].planned != wire.NoSupplier {
			stripes |= stripe.GetMask(index)
		}
	}
	return stripes
}

func (table *stripeTable) getHopCount(stripes stripe.Mask) int {
	hopCount := 0
	for index := range stripes.IterateIndices() {
		if supplier := table.states[index].supplier; supplier != nil {
			hopCount = max(hopCount, int(supplier.hopCount))
		}
	}
	return hopCount
}

// findMissingEntry returns nil for a chunk that has arrived, has expired or is no longer needed.
func (table *stripeTable) findMissingEntry(key media.ChunkKey) *store.Entry {
	if entry := table.store.FindEntry(key); entry != nil && entry.Body == nil && entry.Stripes&table.tracked != 0 {
		return entry
	}
	return nil
}

func (table *stripeTable) hasMissingChunk(index int) bool {
	return slices.ContainsFunc(table.missing, func(missing missingChunk) bool {
		entry := table.findMissingEntry(missing.key)
		return entry != nil && entry.Stripes.Contains(index)
	})
}

// getForwardingCause returns wire.ContiguousCause if no chunk of the stripes of entry is missing from an earlier manifest.
func (table *stripeTable) getForwardingCause(entry *store.Entry) wire.Cause {
	hasGap := entry.Stripes&table.tracked == 0 || table.store.Coverage.GetContiguousEnd() < entry.AnnounceTime ||
		slices.ContainsFunc(table.missing, func(missing missingChunk) bool { return missing.precedesEntry(entry) })
	if hasGap {
		return wire.StandingCause
	}
	return wire.ContiguousCause
}

func (table *stripeTable) removeMissingChunk(key media.ChunkKey) {
	if index := slices.IndexFunc(table.missing, func(missing missingChunk) bool { return missing.key == key }); index >= 0 {
		table.missing = slices.Delete(table.missing, index, index+1)
	}
}

// getDelay returns how far the stripe is behind its usual lag.
func (table *stripeTable) getDelay(state *stripeState) time.Duration {
	if state.waitingSince == 0 {
		return 0
	}
	return table.regionNow.Sub(state.waitingSince) - state.lag
}

// areManifestsOverdue reports whether no path has brought the next manifest within stallTimeout.
func (table *stripeTable) areManifestsOverdue() bool {
	lag := min(table.states[stripe.Base].lag, maxTrustedLag)
	return table.tracked.Contains(stripe.Base) && table.regionNow.Sub(table.store.Coverage.NewestEnd) > lag+stallTimeout+table.manifestInterval
}

// isAudioLate reports whether any manifest is starvingThreshold behind its usual lag.
func (table *stripeTable) isAudioLate() bool {
	lag := min(table.states[stripe.Base].lag, maxTrustedLag)
	return table.tracked.Contains(stripe.Base) && table.regionNow.Sub(table.store.Coverage.GetContiguousEnd()) > lag+starvingThreshold+table.manifestInterval
}

// releaseStripe stops receiving a stripe that is no longer planned.
func (table *stripeTable) releaseStripe(index int) {
	state, class := &table.states[index], table.store.Layout.GetClass(index)
	if state.assignTime == 0 {
		return
	}
	timeout := releaseDelay
	if table.states[stripe.Base].planned == wire.NoSupplier {
		timeout = rejoinTimeout
	} else if (class >= stripe.MiddleLevel || class == stripe.PictureLevel) && table.config.Listener.IsChangingPicture() {
		timeout = pictureChangeTimeout
	}
	if table.now.Sub(state.assignTime) >= timeout {
		*state = stripeState{}
		table.tracked &^= stripe.GetMask(index)
	}
}

// reportStall marks the supplier of a stalled stripe as faulty, unless it is heard and only one isolated frame is late.
// No later frame can then show that it works, and it does not send the chunks that were canceled after a repair.
func (table *stripeTable) reportStall(index int, reason wire.FaultReason) {
	state := &table.states[index]
	switch {
	case !table.isAnswering(state.supplier, index) || index <= stripe.SecondBase || state.hasMissedFrame || table.now.Sub(state.lastAnnouncement) < faultDelay:
		table.markFaulty(index, reason)
	case !table.hasMissingChunk(index):
		state.waitingSince, state.stallTime, state.isLeased, state.hasMissedFrame = 0, 0, false, true
	}
}
