package tracker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// A further copy needs probesPerCopy simultaneous probes, of which each adds the rate of one copy. The rest is for key frames.
	probesPerCopy = 2
	// One round of probes tests maxCopyStep copies, or 1/copyStepDivisor of those that flow if that is more and the cell has credit.
	// That bounds the overload of a link that fails it.
	maxCopyStep, copyStepDivisor = 2, 3
	// One in failedProbeDivisor probes may fail on its member's own link. A full link of the site fails them all.
	failedProbeDivisor = 5
	// Video rescues may take as many copies as are proven, and at least minRescueCopyCount, in bursts of rescueBurst.
	minRescueCopyCount = 16
	rescueBurst        = 400 * time.Millisecond
	// maxCopyProbeInterval bounds the interval, which doubles with each round that fails.
	maxCopyProbeInterval = 4 * time.Minute
)

// copyAllowance is the number of copies for which the link into a LAN has shown room, and the round of probes that tests more.
type copyAllowance struct {
	// provenCount becomes testedCount when all but toleratedCount members of pending have reported a passed probe.
	provenCount, testedCount int32
	pending                  []wire.PeerID
	toleratedCount           int
	// isExhausted is true if a subtree has needed another copy since the last round.
	isExhausted bool
	nextRound   clock.Instant
	interval    time.Duration
	// retryTime is 0 unless the last round was unpaid.
	retryTime clock.Instant
}

// hasProvenLink reports whether probes have passed since the site's link was last full. Only then is video held to the audio's
// tree. On a narrow link audio has more entries than video, and the video below each would form a chain.
func (own *site) hasProvenLink() bool { return own.copies.provenCount > 0 }

// getDepthLimit returns the most hops in the LAN of own before it is worth a copy of its own.
func (placement *placement) getDepthLimit(own *node) int {
	site := own.member.site
	copyCount := site.entryCounts[own.tree.index]
	if !own.isEntry() {
		copyCount++
	}
	if copyCount > site.copies.provenCount || placement.capacity.isServerBusy() || !placement.needsShallowTree(site) {
		return maxLocalDepth
	}
	return targetLocalDepth
}

// followAudioEntry supplies the video of own from the server if its member brings in the audio, or has the site's link tested for that.
// The trees of the LAN then stay alike. Audio needs no proof, so it can have more entries than the link has shown room for.
func (placement *placement) followAudioEntry(own *node) bool {
	base, site := &own.member.nodes[stripe.Base], own.member.site
	if own.tree.index <= stripe.SecondBase || !base.isEntry() || min(base.weight, own.weight) < minCopyWeight {
		return false
	}
	if placement.getDepthLimit(own) > targetLocalDepth {
		site.copies.isExhausted = site.copies.isExhausted || site.hasProvenLink() && own.isLocal && site.entryCounts[own.tree.index] >= site.copies.provenCount
		return false
	}
	return own.isOnServer() || placement.server.placeOnServer(own, false)
}

// shortenLAN makes the member of base an entry if its subtree exceeds targetLocalDepth, or has the site's link tested for that.
func (placement *placement) shortenLAN(base *node) bool {
	member := base.member
	if base.weight < minCopyWeight || base.getLocalDepth()+base.getLocalHeight() <= targetLocalDepth || len(member.site.officeRelays) > 0 ||
		member == member.site.standby || !member.isAvailable(placement.topology.now) || placement.capacity.isServerBusy() || !placement.needsShallowTree(member.site) {
		return false
	}
	if placement.getDepthLimit(base) > targetLocalDepth {
		member.site.copies.isExhausted = true
		return false
	}
	for index := range member.nodes {
		if own := &member.nodes[index]; own.isLocal && index != stripe.SecondBase && !placement.server.placeOnServer(own, false) {
			break
		}
	}
	return !base.isLocal
}

// AdmitVideoRescue reports whether the link into the member's site has room for byteCount more of the stripe at index, beside the
// copies that enter it. Loss would show a full link only after the consumers of many stalled relays had kept those copies out.
func (tracker *Tracker) AdmitVideoRescue(now clock.Instant, member *Member, index, byteCount int) bool {
	if member == nil || !member.hasLANNeighbor() || !member.site.hasProvenLink() || member.nodes[index].isEntry() {
		return true
	}
	rate := tracker.topology.getFullCost() * max(int(member.site.copies.provenCount), minRescueCopyCount)
	return member.site.rescueLimiter.ConsumeTokens(now, time.Duration(byteCount)*time.Second/time.Duration(rate), rescueBurst)
}

// NoteUnpaidPadding tells that the budget had no room for the member's probe. Its round then shows nothing about the site's link,
// and is repeated once the cell has credit.
func (member *Member) NoteUnpaidPadding(now clock.Instant) {
	if member.site != nil && slices.Contains(member.site.copies.pending, member.id) {
		member.site.copies.retryTime = now.Add(minSiteProbeInterval)
	}
}

// probeForCopies takes the result of the member's probe from report, and starts a round of probes that is due. A round that
// passes also ends the site's congestion.
func (sites *siteLevels) probeForCopies(member *Member, report *wire.Report) {
	now, own := sites.topology.now, member.site
	copies := &own.copies
	if index := slices.Index(copies.pending, member.id); index >= 0 && report.ReachedPeer == wire.ServerSupplier {
		if copies.pending = slices.Delete(copies.pending, index, index+1); len(copies.pending) == copies.toleratedCount {
			copies.provenCount, copies.interval, copies.nextRound, own.congestionEnd = copies.testedCount, 0, now, min(own.congestionEnd, now)
		}
	}
	if copies.retryTime != 0 && now >= copies.retryTime && !sites.capacity.budget.limits.IsOnFloor {
		copies.interval, copies.nextRound = 0, now
	}
	if !copies.isExhausted && !member.IsSiteCongested(now) || now < copies.nextRound || member.AreRescuesSuspended(now) {
		return
	}
	// Only the copies that flow during the probes count, and those of audio alone load the link little.
	flowingCount := own.entryCounts[len(own.members[0].nodes)-1]
	step := min(max(flowingCount, 1), maxCopyStep)
	if budget := sites.capacity.budget; !budget.limits.IsOnFloor && !budget.isBeforeStart() && own.hasProvenLink() {
		step = max(step, flowingCount/copyStepDivisor)
	}
	copies.interval = min(max(2*copies.interval, minSiteProbeInterval), maxCopyProbeInterval)
	copies.testedCount, copies.pending, copies.isExhausted, copies.nextRound = flowingCount+step, nil, false, now.Add(copies.interval)
	copies.retryTime = 0
	start := sites.topology.random.IntN(len(own.members))
	for offset := 0; offset < len(own.members) && len(copies.pending) < int(probesPerCopy*step); offset++ {
		if prober := own.members[(start+offset)%len(own.members)]; prober.level == stripe.FullLevel && prober.isAvailable(now) {
			copies.pending = append(copies.pending, prober.id)
			sites.outbox.SendDirective(prober, wire.Directive{Action: wire.ProbeSiteLinkAction})
		}
	}
	copies.toleratedCount = len(copies.pending) / failedProbeDivisor
}
