package tracker

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// introductionBytes is the egress of the two directives that give a member a neighbor. A data channel adds signalingBytes.
	introductionBytes, signalingBytes = 220, 800
	// pageMeasurementBytes is what TCP sends to acknowledge the packet trains of a page.
	pageMeasurementBytes = 3500
	// measurementsPerTick bounds the ingress of packet trains at about 500 Mbit/s.
	measurementsPerTick = 60
	// maxFailedAdmissionCount bounds the work of one tick for members that cannot be admitted.
	maxFailedAdmissionCount = 48
	// growthDuration is the time from a member's admission until its delivery has raised the allowance.
	growthDuration = 3 * time.Second
	// siteAdmissionInterval separates the admissions of sites while their audio is costly.
	siteAdmissionInterval = 2 * TickInterval
	// One in earnerDivisor members gets all video although others wait.
	earnerDivisor = 8
	// Upload is scarce if thumbnails for all need more than scarceUploadShare of it. Audio and the picture then book
	// at most scarceUtilization of an uplink, since a relay with a queue costs its whole subtree rescues.
	scarceUploadShare = 0.9
	scarceUtilization = 0.55
	// A slow uplink is measured again after measurementInterval while upload is short, and that of a waiting member sooner.
	measurementInterval = 5 * time.Second
)

// admission decides which members receive media. The others wait at no cost but an answer to each report.
type admission struct {
	// queue holds the waiting members, in the order of their joins once isSorted. It may hold others until the next tick.
	queue    []*Member
	isSorted bool
	// backlogCount is the part of waitingCount at the last tick that a relay or a site could supply.
	waitingCount, backlogCount int
	// nextAttempt is the index in queue at which the last tick gave up.
	nextAttempt int
	// unmeasured holds the members that wait for their turn to measure their uplink.
	unmeasured []*Member
	// promotionIndex is the index of the member that was last considered for a promotion.
	promotionIndex int
	// joinBytes is what admissions may cost until the next tick.
	joinBytes float64
	// lastGrowth is when a member that had to wait was last admitted without a feed of its own from the server.
	lastGrowth clock.Instant
	// growthEnd is growthDuration after the last such growth at which many were left, and lastExhaustion when joinBytes last ran out.
	growthEnd, lastExhaustion clock.Instant
	// lastEmptyBacklog is the last tick without a backlog.
	lastEmptyBacklog clock.Instant
	// meanPeakUplink is the mean Member.peakUplinkRate of the members that have one.
	meanPeakUplink int
	// uploadLevel is the highest level that the measured upload can carry to all.
	uploadLevel stripe.Level
	// lastUplinkRise is when a member last reported well over twice its previous uplink.
	lastUplinkRise clock.Instant
}

// SetJoinBytes bounds the egress of the directives that admit members until the next call.
func (tracker *Tracker) SetJoinBytes(byteCount float64) { tracker.admission.joinBytes = byteCount }

// isBeforeStart reports whether nothing is published.
func (tracker *Tracker) isBeforeStart() bool { return math.IsInf(tracker.limits.AdmissionRate, 1) }

// isSavingSignals reports whether new links for video wait for the next tick's joinBytes. That loses nothing before the start,
// while a link whose signals the budget drops fails, and costs another.
func (tracker *Tracker) isSavingSignals() bool {
	return tracker.admission.joinBytes <= 0 && tracker.hasSeenPage && tracker.isBeforeStart()
}

// GetWaitingCount returns the number of members that are not admitted.
func (tracker *Tracker) GetWaitingCount() int { return tracker.admission.waitingCount }

// GetWaitReason tells why member receives no media.
func (tracker *Tracker) GetWaitReason(member *Member) wire.WaitReason {
	switch {
	case !member.isWaiting:
		return wire.NotWaiting
	case tracker.now.Sub(max(member.waitStart, tracker.admission.lastGrowth)) < growthDuration:
		return wire.QueueWait
	default:
		return wire.CapWait
	}
}

// hasBacklog reports whether many members wait that any relay could supply.
func (tracker *Tracker) hasBacklog() bool {
	return float64(tracker.admission.backlogCount) > 1+tolerableLimitedShare*float64(len(tracker.members))
}

// noteGrowth records that own, which had to wait, has found a supplier.
func (tracker *Tracker) noteGrowth(own *node) {
	if !own.isOnServer() || own.quota > 0 || own.getExpectedWeight() > 1 {
		tracker.admission.lastGrowth = tracker.now
	}
}

// isGrowing reports whether the mesh has recently taken members while many lacked audio or the picture.
func (tracker *Tracker) isGrowing() bool { return tracker.now < tracker.admission.growthEnd }

// IsGrowthStarved reports whether the mesh would grow faster with more egress.
func (tracker *Tracker) IsGrowthStarved() bool {
	return tracker.isGrowing() && tracker.now.Sub(tracker.admission.lastExhaustion) < time.Second
}

// growMesh spends joinBytes on audio for waiting members, and then on higher levels.
func (tracker *Tracker) growMesh() {
	state := &tracker.admission
	if tracker.isGrowing() {
		// The feeds that were the only way to serve anybody now cost what would admit hundreds.
		for _, child := range slices.Clone(tracker.trees[stripe.Base].root.children) {
			if child.isOnServer() && child.quota == 0 && child.member.profile.Reachability <= wire.Cone && !child.member.isCutOff(tracker.now) {
				tracker.placeOnPeer(child, tracker.getLagLimit(child.tree))
			}
		}
		tracker.placePendingNodes()
	}
	tracker.startMeasurements()
	tracker.admitWaitingMembers()
	tracker.promoteMembers()
	if state.joinBytes <= 0 {
		state.lastExhaustion = tracker.now
	}
	if !tracker.hasBacklog() {
		state.lastEmptyBacklog = tracker.now
	}
	lackingCount := state.backlogCount + tracker.limitedCounts[wire.Open][stripe.AudioLevel] + tracker.limitedCounts[wire.Cone][stripe.AudioLevel]
	if state.lastGrowth == tracker.now && float64(lackingCount) > 1+tolerableLimitedShare*float64(len(tracker.members)) {
		state.growthEnd = tracker.now.Add(growthDuration)
	}
}

// hasRoomForAll reports whether neither upload nor the server is expected to limit anybody's level.
func (tracker *Tracker) hasRoomForAll() bool {
	return tracker.admission.uploadLevel == stripe.FullLevel && !tracker.utilization.isShort && !tracker.isServerBusy()
}

// isEarningFirst reports whether member gets all video although others wait. Where upload is ample and the allowance pays for
// the seeds, such members earn more for their directives than those with the picture.
func (tracker *Tracker) isEarningFirst(member *Member) bool {
	return tracker.admission.uploadLevel == stripe.FullLevel && (member.profile.Reachability <= wire.Cone || member.HasSiteNeighbor()) &&
		float64(tracker.getFullCost()) < earningShare*max(tracker.limits.FloorRate, tracker.getAdmissionAllowance()) &&
		earnerDivisor*tracker.GetLevelCount(stripe.FullLevel) <= len(tracker.members)
}

// isDeferringFeed reports whether own must not get a feed of its own from the server yet. What that costs in a second
// admits dozens of members to the mesh, and their delivery then pays for it.
func (tracker *Tracker) isDeferringFeed(own *node) bool {
	isSingle := own.getExpectedWeight() == 1 || own.weight == 1 && own.tree.index == stripe.Base && tracker.isDeferringSites()
	canGrow := tracker.hasBacklog() && (tracker.isGrowing() || tracker.now.Sub(tracker.admission.lastEmptyBacklog) < growthDuration)
	isStarved := tracker.isGrowing() && tracker.now.Sub(tracker.admission.lastExhaustion) <= 2*TickInterval
	return (canGrow || isStarved) && own.quota == 0 && isSingle && own.announced == wire.NoSupplier &&
		tracker.GetServerLoad() > spareShare/2*tracker.getAdmissionAllowance()
}

// isDeferringSites reports whether audio for a further site waits like a single feed. It costs a whole copy, and only a few of
// the site's members would be admitted soon while those of other sites are being admitted.
func (tracker *Tracker) isDeferringSites() bool {
	state := &tracker.admission
	isCostly := float64(tracker.GetServerAudioCount()*tracker.trees[stripe.Base].cost) > spareShare*tracker.getAdmissionAllowance()
	return tracker.now.Sub(state.lastExhaustion) < time.Second || isCostly && tracker.now.Sub(state.lastGrowth) < siteAdmissionInterval
}

// setWaiting moves member in or out of every count of admitted members.
func (tracker *Tracker) setWaiting(member *Member, isWaiting bool) {
	tracker.countLevel(member, -1)
	member.isWaiting, member.level, member.neededStripes = isWaiting, stripe.AudioLevel, 0
	tracker.countLevel(member, 1)
	tracker.updateCapacity(member)
}

// enqueueMember takes all stripes from member until it is admitted.
func (tracker *Tracker) enqueueMember(member *Member) {
	tracker.setWaiting(member, true)
	for index := range member.nodes {
		own := &member.nodes[index]
		own.isAdopting = false
		tracker.releaseChildren(own)
		tracker.detachNode(own)
	}
	member.waitStart, member.lastMeasurement = tracker.now, 0
	if state := &tracker.admission; !member.isQueued {
		member.isQueued, state.queue, state.isSorted = true, append(state.queue, member), false
	}
}

// EnqueueAllMembers returns every member to waiting. They are admitted again in the order of their joins.
func (tracker *Tracker) EnqueueAllMembers(now clock.Instant) {
	tracker.now = now
	for _, member := range tracker.members {
		member.reputation.forgetOutage()
		member.forgetFailures()
		if !member.isWaiting {
			tracker.enqueueMember(member)
		}
	}
	tracker.placePendingNodes()
}

// admitMember gives a waiting member the highest level that is due, if its audio finds a supplier.
func (tracker *Tracker) admitMember(member *Member) bool {
	tracker.setWaiting(member, false)
	base := &member.nodes[stripe.Base]
	member.neededStripes = stripe.GetMask(stripe.Base)
	if !tracker.placeNode(base) {
		tracker.setQuota(base, 0)
		tracker.setWaiting(member, true)
		member.isRefused = true
		if tracker.needsMeasurement(member) {
			tracker.requestMeasurement(member)
		}
		return false
	}
	if member.waitStart < tracker.now {
		tracker.noteGrowth(base)
	}
	member.admissionTime = tracker.now
	tracker.setLevel(member, min(member.maxLevel, tracker.getLevelCeiling(member)))
	if member.canExport() && 2*member.uplinkRate <= member.peakUplinkRate {
		tracker.requestMeasurement(member)
	}
	return true
}

// getRelayClass grows by 1 with each doubling of what the member is expected to upload. Trees that grow from the highest
// class down are shallow, and need few seeds. The members that only the server can supply come last.
func (member *Member) getRelayClass() int {
	switch reachability := member.profile.Reachability; {
	case reachability == wire.Blocked && !member.HasSiteNeighbor():
		return -1
	case !member.canExport() || reachability > wire.Cone:
		return 0
	case member.peakUplinkRate == 0 && reachability == wire.Open:
		return bits.Len(maxCountedRate) // Only its kind can supply everybody, so it is measured first.
	default:
		return bits.Len(uint(min(member.peakUplinkRate, member.uploadLimit, maxCountedRate)))
	}
}

// admitWaitingMembers works through the queue from its head, and after many failures goes on from where the last tick ended.
func (tracker *Tracker) admitWaitingMembers() {
	state := &tracker.admission
	state.queue = slices.DeleteFunc(state.queue, func(member *Member) bool {
		member.isQueued = member.isWaiting && !member.isRemoved
		return !member.isQueued
	})
	if !state.isSorted {
		slices.SortStableFunc(state.queue, func(left, right *Member) int {
			return cmp.Or(cmp.Compare(right.getRelayClass(), left.getRelayClass()), cmp.Compare(left.joinTime, right.joinTime))
		})
		state.isSorted = true
	}
	failedCount, index := 0, 0
	for ; index < len(state.queue) && state.joinBytes > 0 && failedCount < maxFailedAdmissionCount; index++ {
		member := state.queue[index]
		if !member.isWaiting || tracker.now.Sub(member.lastReport) >= reportTimeout {
			continue
		}
		if !tracker.admitMember(member) {
			failedCount++
			if failedCount == maxFailedAdmissionCount/4 {
				index = max(index, state.nextAttempt)
			}
		}
		tracker.placePendingNodes()
	}
	state.nextAttempt = 0
	if failedCount == maxFailedAdmissionCount {
		state.nextAttempt = index
	}
}

// promoteMembers raises the levels of as many members as joinBytes pays for.
func (tracker *Tracker) promoteMembers() {
	state, failedCount := &tracker.admission, 0
	for range tracker.members {
		if state.joinBytes <= 0 || failedCount == tracker.getVisitCount() {
			return
		}
		state.promotionIndex = (state.promotionIndex + 1) % len(tracker.members)
		member := tracker.members[state.promotionIndex]
		if member.isWaiting || member.level >= member.maxLevel || tracker.now.Sub(member.lastReport) >= reportTimeout ||
			tracker.now.Sub(member.lastFailedPromotion) < pictureRetryDelay {
			continue
		}
		tracker.promoteMember(member)
		tracker.placePendingNodes()
		if member.lastFailedPromotion == tracker.now {
			failedCount++
		}
	}
}

// updateScarcity compares the cell's measured upload with what thumbnails would need.
func (tracker *Tracker) updateScarcity() {
	state := &tracker.admission
	tracker.totalUplink, tracker.supply, state.backlogCount = 0, measureSupply(tracker.members), 0
	peakCount, peakSum := 0, 0
	for _, member := range tracker.members {
		peakCount, peakSum = peakCount+min(member.peakUplinkRate, 1), peakSum+min(member.peakUplinkRate, maxCountedRate)
		tracker.totalUplink += int64(member.getCountedUplink())
		if member.isWaiting && (member.profile.Reachability <= wire.Cone || member.HasSiteNeighbor()) {
			state.backlogCount++
		}
	}
	state.meanPeakUplink = peakSum / max(peakCount, 1)
	for state.uploadLevel = stripe.FullLevel; state.uploadLevel > stripe.PictureLevel && tracker.supply.isMeasured; state.uploadLevel-- {
		if demand, upload := tracker.getBalance(state.uploadLevel); demand <= scarceUploadShare*upload+busyShare*tracker.getAdmissionAllowance() {
			return
		}
	}
}

// requestMeasurement has member measure its uplink as soon as the cell's ingress permits.
func (tracker *Tracker) requestMeasurement(member *Member) {
	if member.peakUplinkRate > 0 && 10*member.peakUplinkRate < 9*tracker.admission.meanPeakUplink && tracker.IsGrowthStarved() {
		return // It would not become a relay yet.
	}
	member.lastMeasurement, member.isRefused = tracker.now, false
	if !member.isUnmeasured {
		member.isUnmeasured, tracker.admission.unmeasured = true, append(tracker.admission.unmeasured, member)
	}
}

// startMeasurements sends the directives for measurementsPerTick members, the highest relay class first.
func (tracker *Tracker) startMeasurements() {
	state := &tracker.admission
	if len(state.unmeasured) > measurementsPerTick {
		slices.SortStableFunc(state.unmeasured, func(left, right *Member) int { return cmp.Compare(right.getRelayClass(), left.getRelayClass()) })
	}
	count := 0
	for ; count < min(len(state.unmeasured), measurementsPerTick); count++ {
		member := state.unmeasured[count]
		if member.profile.IsPage && !member.isRemoved {
			if state.joinBytes <= 0 {
				break
			}
			state.joinBytes -= pageMeasurementBytes
		}
		member.isUnmeasured = false
		if !member.isRemoved {
			tracker.outbox.SendDirective(member, wire.Directive{Action: wire.MeasureAction})
		}
	}
	state.unmeasured = slices.Delete(state.unmeasured, 0, count)
}

// needsMeasurement reports whether member should measure its uplink now.
func (tracker *Tracker) needsMeasurement(member *Member) bool {
	interval := measurementInterval
	if member.isWaiting {
		interval /= 3
	} else if member.spare < member.capacity && tracker.now.Sub(tracker.admission.lastUplinkRise) > measurementInterval {
		interval *= 6 // A packet train delays the whole subtree of a relay, so a few stand for all.
	}
	isFirst := member.uplinkRate == 0 && (member.lastMeasurement == 0 || tracker.now.Sub(member.lastMeasurement) >= interval) &&
		(!member.isWaiting || member.isRefused)
	isUseful := member.uplinkRate < maxUploadRate && member.profile.Reachability <= wire.Cone && tracker.isUploadShort()
	if member.isWaiting {
		isUseful = member.isRefused && member.profile.Reachability <= wire.Cone &&
			member.uplinkRate < tracker.GetCost(tracker.layout.GetLevelStripes(stripe.ThumbnailLevel))*3/4
	}
	if member.nodes[stripe.Base].weight >= EarningWeight && tracker.GetServerLoad() > busyShare*tracker.limits.FeedRate {
		isUseful = false // The limit of the whole meeting leaves no room for the rescues that a train causes in its subtree.
	}
	if member.profile.IsPage && tracker.isBeforeStart() {
		isUseful = false // The pace of promotions then limits the levels, and trains would slow it.
	}
	return member.canExport() && (isFirst || isUseful && tracker.now.Sub(member.lastMeasurement) >= interval)
}

// isUploadShort reports whether more upload would raise the level of many members.
func (tracker *Tracker) isUploadShort() bool {
	limitedCount := 0
	for _, counts := range tracker.limitedCounts[:wire.Blocked] {
		for _, count := range counts {
			limitedCount += count
		}
	}
	return float64(limitedCount) > tolerableLimitedShare*float64(len(tracker.members))
}
