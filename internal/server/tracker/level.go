package tracker

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// The server is booked up to a share of its allowance; the rest is for rescues and leases. The gaps
	// between the shares are the hysteresis of demotion and promotion.
	promotionShare = 0.76
	admissionShare = 0.82
	sheddingShare  = 0.92
	bridgingShare  = 1.2
	// Key frames need minReserveScale of that rest, and rescues rescueShare of what remote relays send.
	minReserveScale = 0.7
	rescueShare     = 0.03
	// The plan may be overloadFactor times too large for overloadDuration, because a late key frame lowers the
	// allowance for a much shorter time than a demotion lasts.
	overloadFactor   = 1.8
	overloadDuration = 2500 * time.Millisecond
	// It may always have overloadCopyCount copies of all stripes for that long. The income of members that have moved here
	// follows them a second later.
	overloadCopyCount = 3
	// No backoff leaves single members' audio less than audioFloorShare of the floor, less audioRescueShare of the others' audio.
	audioFloorShare, audioRescueShare = 0.8, 0.1
	// sheddingStep of the plan is shed in each tick of an overload that the backoff has not ended.
	sheddingStep = 0.015
	// busyShare is the booking above which a deeper mesh is preferred to more server load.
	busyShare = 0.5
	// spareShare is the booking below which relays leave the chunks that they would deliver late to the server.
	spareShare = 0.3
	// A member waits minPromotionHold after its first demotion, and three times as long after each later one.
	minPromotionHold = 4 * time.Second
	maxPromotionHold = 30 * time.Second
	// The floor is reduced below reducedFloorShare of its peak, of which peakFloorDecay remains after a tick.
	reducedFloorShare, peakFloorDecay = 0.85, 0.999
	// pictureRetryDelay replaces minPromotionHold for a member that has lost its last picture.
	pictureRetryDelay = time.Second
	// maxVictimCount bounds the demotions that one placement causes.
	maxVictimCount = 6
	// secondBaseWeight is the number of descendants from which a relay gets a second supplier of manifests.
	secondBaseWeight = 16
	// tolerableLimitedShare of members may lack a level before nobody of their kind rises above it.
	tolerableLimitedShare = 0.03
)

func (tracker *Tracker) countLevel(member *Member, sign int) {
	if member.isWaiting {
		tracker.admission.waitingCount += sign
		return
	}
	tracker.levelCounts[member.profile.Reachability][member.level] += sign
	if member.level < member.maxLevel {
		tracker.limitedCounts[member.profile.Reachability][member.level] += sign
	}
}

// getLevelCeiling returns the highest level that member may take while others of its reachability wait
// for a lower one.
func (tracker *Tracker) getLevelCeiling(member *Member) stripe.Level {
	if tracker.hasBacklog() && !tracker.isEarningFirst(member) {
		if tracker.admission.uploadLevel == stripe.FullLevel || member.HasSiteNeighbor() {
			return stripe.PictureLevel // It needs few seeds here, and earns three times as much as audio alone.
		}
		return stripe.AudioLevel
	}
	if tracker.isUploadScarce() && member.dependsOnUplinks() {
		return stripe.PictureLevel
	}
	if member.hasLANNeighbor() {
		return stripe.FullLevel // One copy serves its whole site.
	}
	ceiling := stripe.FullLevel
	if tracker.admission.uploadLevel < stripe.FullLevel && tracker.isServerBusy() && !member.HasSiteNeighbor() {
		ceiling = stripe.ThumbnailLevel // Main video for a few would take what the repairs of all need.
	}
	if tracker.hasRoomForAll() || member.HasSiteNeighbor() && len(member.site.members) >= EarningWeight {
		return stripe.FullLevel
	}
	reachability, totalCount, limitedCount := member.profile.Reachability, 0, 0
	for _, count := range tracker.levelCounts[reachability] {
		totalCount += count
	}
	for level := range stripe.ThumbnailLevel {
		if limitedCount += tracker.limitedCounts[reachability][level]; float64(limitedCount) > 1+tolerableLimitedShare*float64(totalCount) {
			return level + 1
		}
	}
	return ceiling
}

// isUploadScarce reports whether the uplinks cannot carry thumbnails to all, or only with repairs that the budget has yet to earn.
func (tracker *Tracker) isUploadScarce() bool {
	level := tracker.admission.uploadLevel
	return level == stripe.PictureLevel || level == stripe.ThumbnailLevel && (tracker.hasBacklog() || tracker.isGrowing())
}

// dependsOnUplinks reports whether the member's video comes from the uplinks of others.
func (member *Member) dependsOnUplinks() bool {
	return member.profile.Reachability != wire.Blocked && !member.HasSiteNeighbor()
}

// setLevel schedules the stripes that level adds and releases those that it drops.
func (tracker *Tracker) setLevel(member *Member, level stripe.Level) {
	tracker.countLevel(member, -1)
	member.level, member.neededStripes = level, tracker.layout.GetLevelStripes(level)
	tracker.countLevel(member, 1)
	if tracker.needsSecondBase(member) {
		member.neededStripes |= stripe.GetMask(stripe.SecondBase)
	}
	if member.isSwarmSeed {
		member.neededStripes |= stripe.GetMask(stripe.Fallback)
	}
	for index := range member.nodes {
		own := &member.nodes[index]
		if own.parent == nil && own.isNeeded() {
			tracker.enqueueNode(own)
		} else if own.parent != nil && !own.isNeeded() {
			tracker.detachNode(own)
		}
	}
	tracker.markChanged(member)
}

func (tracker *Tracker) needsSecondBase(member *Member) bool {
	if !tracker.canReceive(member, stripe.SecondBase) {
		return false
	}
	if member.site != nil && member.site.standby != nil {
		return member.isInStandbyPair() && !tracker.isServerBusy()
	}
	if member.profile.Reachability == wire.Blocked {
		return false
	}
	if tracker.settings.Scheduler == settings.PerChunkScheduler || member.nodes[stripe.Base].isOnServer() || tracker.isServerBusy() {
		return false
	}
	if tracker.settings.SecondAudio != settings.SecondAudioRelays {
		return tracker.settings.SecondAudio == settings.SecondAudioAlways
	}
	descendantCount := 0
	for index := range member.nodes {
		if index != stripe.SecondBase && member.nodes[index].quota > 0 {
			descendantCount += int(member.nodes[index].weight) - 1
		}
	}
	return descendantCount >= secondBaseWeight || descendantCount >= secondBaseWeight/2 && member.neededStripes.Contains(stripe.SecondBase)
}

// lacksPartOfFloor reports whether the floor is the allowance, and has fallen as it does while a sibling is away. A demotion
// is then no sign that the last promotion came too early.
func (tracker *Tracker) lacksPartOfFloor() bool {
	return tracker.allowance < tracker.peakFloorRate && tracker.limits.FloorRate < reducedFloorShare*tracker.peakFloorRate
}

// abandonNode takes a stripe that nobody can supply away from the node and its subtree.
func (tracker *Tracker) abandonNode(own *node) {
	member := own.member
	if own.tree.index == stripe.Base {
		tracker.enqueueMember(member)
		return
	}
	tracker.releaseChildren(own)
	tracker.detachNode(own)
	if !tracker.layout.GetLevelStripes(member.level).Contains(own.tree.index) {
		return
	}
	// A stripe that the member never had changes no picture, so it may be tried again at once.
	if own.announced != wire.NoSupplier {
		if tracker.now.Sub(member.promotionTime) > maxPromotionHold || tracker.lacksPartOfFloor() {
			member.promotionHold = minPromotionHold
		}
		if tracker.now >= member.promotionTime {
			member.promotionTime, member.promotionHold = tracker.now.Add(member.promotionHold), min(3*member.promotionHold, maxPromotionHold)
		}
		member.demotionTime = tracker.now
	}
	tracker.setLevel(member, own.tree.class-1)
}

// promoteMember raises the member's level if every added stripe finds a supplier.
func (tracker *Tracker) promoteMember(member *Member) {
	level := min(member.maxLevel, tracker.getLevelCeiling(member))
	if tracker.now < member.promotionTime && !tracker.hasRoomForAll() {
		level = min(level, stripe.ThumbnailLevel) // The growing hold only limits changes of the main picture.
	}
	if member.isServerOnly() && tracker.GetServerLoad() > busyShare*tracker.limits.FeedRate {
		level = min(level, stripe.PictureLevel)
	}
	if tracker.IsSiteLinkFull(tracker.now, member.profile.PublicAddress.Addr(), member, stripe.Base) {
		return
	}
	hold := minPromotionHold
	if member.level == stripe.AudioLevel {
		hold = pictureRetryDelay
	}
	if level <= member.level || tracker.now.Sub(member.demotionTime) < hold || !tracker.admitSitePromotion(member) {
		return
	}
	if member.level == stripe.AudioLevel && !tracker.hasRoomForAll() {
		level = stripe.PictureLevel
	}
	tracker.serverShare = promotionShare
	for ; level > member.level && !tracker.placeLevel(member, level); level-- {
		member.lastFailedPromotion = tracker.now
		tracker.releaseUnusedStripes(member, level-1)
	}
	tracker.serverShare, tracker.canPreempt = admissionShare, true
	if member.level == stripe.AudioLevel && level > member.level && member.demotionTime <= member.admissionTime {
		tracker.noteGrowth(&member.nodes[stripe.Fallback])
	}
	tracker.setLevel(member, level)
}

// releaseUnusedStripes undoes a failed placeLevel, except for the stripes of the level to be tried next. They would take its room.
func (tracker *Tracker) releaseUnusedStripes(member *Member, nextLevel stripe.Level) {
	unused := member.neededStripes &^ stripe.Manifests &^ tracker.layout.GetLevelStripes(member.level) &^ tracker.layout.GetLevelStripes(nextLevel)
	member.neededStripes &^= unused
	for index := range unused.IterateIndices() {
		if own := &member.nodes[index]; len(own.children) == 0 {
			tracker.setQuota(own, 0)
		}
	}
}

// placeLevel attaches the stripes that level adds. setLevel releases those that turn out not to be needed.
func (tracker *Tracker) placeLevel(member *Member, level stripe.Level) bool {
	tracker.canPreempt = level < stripe.FullLevel
	stripes := tracker.layout.GetLevelStripes(level)
	member.neededStripes |= stripes
	for index := range stripes.IterateIndices() {
		if own := &member.nodes[index]; own.parent == nil && !tracker.placeNode(own) {
			return false
		}
	}
	return true
}

// GetServerLoad returns the planned egress in bytes per second.
func (tracker *Tracker) GetServerLoad() float64 {
	load := 0
	for index := range tracker.trees {
		load += tracker.trees[index].cost * len(tracker.trees[index].root.children)
	}
	return float64(max(load-tracker.excerptSavings.totalRate, 0))
}

// GetSeedLoad returns the part of the planned egress that goes to relays.
func (tracker *Tracker) GetSeedLoad() float64 {
	return tracker.getSeedShare(stripe.FullLevel) * max(tracker.allowance, 1)
}

// HasSpareBudget reports whether the plan leaves the allowance room for the tails of key frames.
func (tracker *Tracker) HasSpareBudget() bool {
	return tracker.GetServerLoad() < spareShare*tracker.allowance
}

func (tracker *Tracker) isHalfBooked() bool {
	return tracker.GetServerLoad() > busyShare*tracker.getAdmissionAllowance()
}

func (tracker *Tracker) isServerBusy() bool {
	return tracker.isHalfBooked() || tracker.utilization.isExhausted
}

// getServerValue orders nodes by their claim to the server: the seeds of audio and of the last picture, these two for
// single members, other seeds, then the other video of single members. Where video cannot earn the budget, all audio comes first.
func (tracker *Tracker) getServerValue(own *node) int {
	value, isSeed := int(stripe.FullLevel-own.tree.class), own.quota > 0 || own.getExpectedWeight() > 1 || own.member.isSwarmSeed
	switch {
	case own.tree.index == stripe.SecondBase:
		return 1
	case own.tree.class == stripe.PictureLevel && isSeed && !tracker.canVideoEarn():
		return 2*value + 3
	case own.tree.class <= stripe.PictureLevel && isSeed:
		return 2*value + 5
	case own.tree.class <= stripe.PictureLevel:
		return 2*value + 2
	case isSeed:
		return 2*value + 3
	default:
		return 2 * value
	}
}

// EarningWeight is the subtree size from which a seed earns the budget more than it costs.
const EarningWeight = 6

// earningShare of the allowance is open to such seeds whatever else is booked.
const earningShare = 0.4

const largeSiteDivisor = 4

// isEarningSeed reports whether own, as a seed, raises the budget. Its quota counts only if the cell has the
// members to fill it.
func (tracker *Tracker) isEarningSeed(own *node) bool {
	peerCount := len(tracker.members)
	for _, count := range tracker.levelCounts[wire.Blocked] {
		peerCount -= count
	}
	if float64((peerCount+own.getExpectedWeight())*tracker.getFullCost()) < EarningWeight*tracker.limits.FloorRate {
		return false // All that the cell could deliver would earn less than the floor.
	}
	if tracker.isSavingForAudio() {
		return false
	}
	return own.tree.class > stripe.AudioLevel && (min(int(own.quota), peerCount) >= EarningWeight || own.getExpectedWeight() >= EarningWeight)
}

// getCompetingSeedLoad returns the egress to the video seeds that share earningShare with own. A relay, or the copy of a site
// with 1/largeSiteDivisor of the cell, earns far more than a small site's copy, which must not take its room.
func (tracker *Tracker) getCompetingSeedLoad(own *node) float64 {
	load, isSmallSite := 0, own.quota == 0 && largeSiteDivisor*own.getExpectedWeight() < len(tracker.members)
	for index := stripe.Fallback; index < len(tracker.trees); index++ {
		owner := &tracker.trees[index]
		load += owner.cost * len(owner.sets[seedSet])
		if isSmallSite {
			load += owner.cost * len(owner.sets[siteSeedSet])
		}
	}
	return float64(load)
}

// isProtectedSeed reports whether own, which is on the server, earns and is within earningShare.
func (tracker *Tracker) isProtectedSeed(own *node) bool {
	return tracker.isEarningSeed(own) && tracker.getCompetingSeedLoad(own)*(1-tracker.limits.Backoff) <= earningShare*tracker.allowance
}

// isDisplacingAudio reports whether own, on the server, would take what audio needs of the budget or of the site's link.
func (tracker *Tracker) isDisplacingAudio(own *node) bool {
	return own.tree.index != stripe.Base && tracker.isSavingForAudio() || tracker.isSurplusCopy(own)
}

// placeOnServer attaches own to the server if the allowance has room, or if room can be made at the
// expense of nodes of lower value.
func (tracker *Tracker) placeOnServer(own *node, isRequired bool) bool {
	if tracker.isDisplacingAudio(own) {
		return false
	}
	if tracker.hasBacklog() && own.tree.class > stripe.PictureLevel && own.announced == wire.NoSupplier {
		// One strong seed carries all that earn first, and further copies would cost the others' admission.
		isFirstSite := own.member.profile.Reachability == wire.Blocked && len(own.tree.root.children) == 0 && own.getExpectedWeight() >= EarningWeight
		if isFirstSite || len(own.tree.sets[seedSet]) == 0 && own.quota >= EarningWeight {
			tracker.attachNode(own, &own.tree.root)
			return true
		}
		if tracker.GetServerLoad()+float64(own.tree.cost) > spareShare*tracker.getAdmissionAllowance() {
			return false
		}
	}
	isAdmitted := isRequired && (tracker.freeServerCapacity(own) || tracker.isEarningSeed(own) &&
		tracker.getCompetingSeedLoad(own)+float64(own.tree.cost) <= earningShare*tracker.getAdmissionAllowance())
	if !isAdmitted && !tracker.hasServerCapacity(own) {
		if own.tree.index == stripe.Base && isRequired && own.quota == 0 {
			tracker.audioShortageEnd = tracker.now.Add(growthDuration)
		}
		return false
	}
	tracker.attachNode(own, &own.tree.root)
	return true
}

// bridgeOnServer overbooks the server for a node that has lost its neighbor. New relays usually take it over
// before the overload must end.
func (tracker *Tracker) bridgeOnServer(own *node) bool {
	hadNeighbor := own.announced == noAnnouncement || own.announced.IsAttendee()
	limit := max(bridgingShare*tracker.getAdmissionAllowance(), tracker.getLeastOverload())
	if !hadNeighbor || tracker.isDisplacingAudio(own) || !tracker.canOverbook() || tracker.GetServerLoad()+float64(own.tree.cost) > limit {
		return false
	}
	tracker.attachNode(own, &own.tree.root)
	return true
}

// getLeastOverload returns the load in bytes per second that even a small allowance may be overbooked to. Where many wait,
// no income is about to follow.
func (tracker *Tracker) getLeastOverload() float64 {
	if tracker.hasBacklog() && tracker.limits.Backoff > 0 {
		return 0
	}
	return float64(overloadCopyCount * tracker.getFullCost())
}

func (tracker *Tracker) canOverbook() bool {
	return tracker.now.Sub(tracker.lastAffordableTime) < overloadDuration
}

// getServerShare is higher for audio and the picture where little of the media passes remote relays, and so can need a rescue.
func (tracker *Tracker) getServerShare(owner *tree) float64 {
	if owner.class > stripe.PictureLevel {
		return tracker.serverShare
	}
	return 1 - (1-tracker.serverShare)*tracker.reserveScale
}

func (tracker *Tracker) updateReserveScale() {
	meshRate := 0
	for index := range tracker.trees {
		for _, relay := range tracker.trees[index].sets[relaySet] {
			meshRate += int(relay.remoteCount) * tracker.trees[index].cost
		}
	}
	tracker.reserveScale = min(minReserveScale+rescueShare*float64(meshRate)/((1-promotionShare)*tracker.allowance+1), 1)
}

func (tracker *Tracker) hasServerCapacity(own *node) bool {
	allowance := tracker.getAdmissionAllowance()
	if own.member.isServerOnly() {
		allowance = min(allowance, tracker.allowance-tracker.limits.SeedOnlyRate)
	}
	if own.tree.index == stripe.Base && own.quota == 0 {
		allowance = tracker.getAudioAllowance(allowance)
	}
	if own.tree.class > stripe.AudioLevel && own.quota == 0 && own.getExpectedWeight() == 1 {
		allowance = min(allowance, tracker.limits.FeedRate*admissionShare)
	}
	return tracker.GetServerLoad()+float64(own.tree.cost) <= tracker.getServerShare(own.tree)*allowance
}

// getAudioAllowance undoes the part of the backoff in allowance that unpaid video has caused. Repairs of video would spend what
// it frees. The limit of the whole meeting has no backoff.
func (tracker *Tracker) getAudioAllowance(allowance float64) float64 {
	limits := &tracker.limits
	meshAudioRate := float64((len(tracker.members) - tracker.GetServerAudioCount()) * tracker.trees[stripe.Base].cost)
	leastRate := audioFloorShare*limits.FloorRate - audioRescueShare*meshAudioRate
	if !math.IsInf(limits.FeedRate, 1) {
		leastRate = 0 // The whole meeting has no floor.
	}
	return max(allowance, min(max(allowance*(1-limits.AudioBackoff)/(1-limits.Backoff), leastRate), limits.FeedRate))
}

// isServerOnly reports whether the member exchanges media with no peer.
func (member *Member) isServerOnly() bool {
	return member.profile.Reachability == wire.Blocked && !member.HasSiteNeighbor()
}

// shedServerOnlyMembers takes those members off the part of the allowance that is only for seeds.
func (tracker *Tracker) shedServerOnlyMembers() {
	for index := len(tracker.trees) - 1; index >= 0 && tracker.limits.SeedOnlyRate > 0; index-- {
		for _, child := range slices.Backward(slices.Clone(tracker.trees[index].root.children)) {
			if child.member.isServerOnly() && tracker.GetServerLoad() > tracker.allowance-tracker.limits.SeedOnlyRate {
				tracker.orphanNode(child)
			}
		}
	}
}

// freeServerCapacity reschedules nodes of lower value than own until the server has room for it.
func (tracker *Tracker) freeServerCapacity(own *node) bool {
	// Audio and the last picture may also replace as much as it costs. A load between the shares for promotion
	// and shedding would otherwise need more than maxVictimCount victims.
	initialLoad := tracker.GetServerLoad()
	for victimCount := 0; !tracker.hasServerCapacity(own); victimCount++ {
		if own.tree.class <= stripe.PictureLevel && tracker.GetServerLoad()+float64(own.tree.cost) <= initialLoad {
			break
		}
		if !tracker.canPreempt || tracker.isRetrying || victimCount == maxVictimCount {
			return false
		}
		victim := tracker.findCheapestServerNode(own.tree.class > stripe.PictureLevel || own.quota == 0 && own.getExpectedWeight() == 1)
		// Only audio and the last picture may displace other video of their own member.
		if victim == nil || tracker.getServerValue(victim) >= tracker.getServerValue(own) || victim.member == own.member && own.tree.class > stripe.PictureLevel {
			return false
		}
		tracker.orphanNode(victim)
	}
	return true
}

// findCheapestServerNode returns a node on the server that has a low value and a small subtree, or nil.
// With sparesEarningSeeds, it is none of the seeds that earningShare protects.
func (tracker *Tracker) findCheapestServerNode(sparesEarningSeeds bool) *node {
	var cheapest *node
	cheapestValue := 0
	for index := len(tracker.trees) - 1; index >= stripe.Base; index-- {
		for candidate := range tracker.sampleNodes(tracker.trees[index].root.children) {
			if sparesEarningSeeds && tracker.isProtectedSeed(candidate) {
				continue
			}
			value := tracker.getServerValue(candidate)
			if cheapest == nil || value < cheapestValue || value == cheapestValue && candidate.isCheaperThan(cheapest) {
				if cheapest, cheapestValue = candidate, value; value == 0 {
					return cheapest
				}
			}
		}
	}
	return cheapest
}

// isCheaperThan orders nodes of one value: the smaller subtree first, and then the member that joined later.
func (own *node) isCheaperThan(other *node) bool {
	return own.weight < other.weight || own.weight == other.weight && own.member.joinTime > other.member.joinTime
}

// shedServerLoad takes members off the server when the allowance has shrunk below the plan. The backoff only keeps load
// from being added: it outlasts its cause, such as a second speaker, by seconds.
func (tracker *Tracker) shedServerLoad() {
	tracker.shedServerOnlyMembers()
	limit := sheddingShare * tracker.allowance / (1 - tracker.limits.Backoff)
	if tracker.GetServerLoad() <= limit {
		tracker.lastAffordableTime = tracker.now
	} else if tracker.canOverbook() {
		limit = max(limit*overloadFactor, tracker.getLeastOverload())
	}
	if tracker.limits.IsOverloaded {
		limit = min(limit, max((1-sheddingStep)*tracker.GetServerLoad(), sheddingShare*tracker.allowance))
	}
	for tracker.GetServerLoad() > limit {
		victim := tracker.findCheapestServerNode(true)
		if victim == nil || victim.tree.index == stripe.Base && victim.quota == 0 && tracker.GetServerLoad() <= sheddingShare*tracker.getAudioAllowance(tracker.allowance) {
			return
		}
		tracker.orphanNode(victim)
	}
}
