package tracker

import (
	"time"

	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// The server is booked up to a share of its allowance; the rest is for rescues and leases. The gaps
	// between the shares are the hysteresis of demotion and promotion.
	promotionShare = 0.76
	admissionShare = 0.82
	sheddingShare  = 0.92
	bridgingShare  = 1.2
	// The plan may be overloadFactor times too large for overloadDuration, because a late key frame lowers the
	// allowance for a much shorter time than a demotion lasts.
	overloadFactor   = 1.8
	overloadDuration = 2500 * time.Millisecond
	// busyShare is the booking above which a deeper mesh is preferred to more server load.
	busyShare = 0.5
	// spareShare is the booking below which relays leave the chunks that they would deliver late to the server.
	spareShare = 0.3
	// A member waits minPromotionHold after its first demotion, and three times as long after each later one.
	minPromotionHold = 4 * time.Second
	maxPromotionHold = 2 * time.Minute
	// pictureRetryDelay replaces that wait for a member that has lost its last picture.
	pictureRetryDelay = time.Second
	// maxVictimCount bounds the demotions that one placement causes.
	maxVictimCount = 6
	// secondBaseWeight is the number of descendants from which a relay gets a second supplier of manifests.
	secondBaseWeight = 16
	// tolerableLimitedShare of members may lack a level before nobody of their kind rises above it.
	tolerableLimitedShare = 0.03
)

func (tracker *Tracker) countLevel(member *Member, sign int) {
	tracker.levelCounts[member.profile.Reachability][member.level] += sign
	if member.level < member.maxLevel {
		tracker.limitedCounts[member.profile.Reachability][member.level] += sign
	}
}

// getLevelCeiling returns the highest level that member may take while others of its reachability wait
// for a lower one.
func (tracker *Tracker) getLevelCeiling(member *Member) stripe.Level {
	reachability, totalCount, limitedCount := member.profile.Reachability, 0, 0
	for _, count := range tracker.levelCounts[reachability] {
		totalCount += count
	}
	for level := range stripe.ThumbnailLevel {
		if limitedCount += tracker.limitedCounts[reachability][level]; float64(limitedCount) > 1+tolerableLimitedShare*float64(totalCount) {
			return level + 1
		}
	}
	return stripe.FullLevel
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

// abandonNode takes a stripe that nobody can supply away from the node and its subtree.
func (tracker *Tracker) abandonNode(own *node) {
	member := own.member
	tracker.releaseChildren(own)
	tracker.detachNode(own)
	if !tracker.layout.GetLevelStripes(member.level).Contains(own.tree.index) {
		return
	}
	if tracker.now >= member.promotionTime {
		member.promotionTime, member.promotionHold = tracker.now.Add(member.promotionHold), min(3*member.promotionHold, maxPromotionHold)
	}
	member.demotionTime = tracker.now
	tracker.setLevel(member, own.tree.class-1)
}

// promoteMember raises the member's level if every added stripe finds a supplier.
func (tracker *Tracker) promoteMember(member *Member) {
	level := min(member.maxLevel, tracker.getLevelCeiling(member))
	if tracker.now < member.promotionTime {
		level = min(level, stripe.ThumbnailLevel) // The growing hold only limits changes of the main picture.
	}
	hold := minPromotionHold
	if member.level == stripe.AudioLevel {
		hold = pictureRetryDelay
	}
	if level <= member.level || tracker.now.Sub(member.demotionTime) < hold {
		return
	}
	if member.level == stripe.AudioLevel {
		level = stripe.PictureLevel
	}
	tracker.serverShare = promotionShare
	for ; level > member.level && !tracker.placeLevel(member, level); level-- {
	}
	tracker.serverShare, tracker.canPreempt = admissionShare, true
	tracker.setLevel(member, level)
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
	return float64(load)
}

// HasSpareBudget reports whether the plan leaves the allowance room for the tails of key frames.
func (tracker *Tracker) HasSpareBudget() bool {
	return tracker.GetServerLoad() < spareShare*tracker.allowance
}

func (tracker *Tracker) isServerBusy() bool {
	return tracker.GetServerLoad() > busyShare*min(tracker.allowance, tracker.admissionLimit) || tracker.utilization.isExhausted
}

// getServerValue orders nodes by their claim to the server: audio, the last picture, seeds, then the
// video of single members.
func (own *node) getServerValue() int {
	value := 2 * int(stripe.FullLevel-own.tree.class)
	if own.tree.class >= stripe.ThumbnailLevel && (own.quota > 0 || own.weight > 1 || own.member.isSwarmSeed) {
		value += 3
	} else if own.tree.class < stripe.ThumbnailLevel {
		value += 2
	}
	if own.tree.index == stripe.SecondBase {
		value = 1
	}
	return value
}

// FundingWeight is the subtree size from which a seed earns the budget more than it costs.
const FundingWeight = 6

// fundingShare of the allowance is open to such seeds whatever else is booked.
const fundingShare = 0.4

// isFunding reports whether own, as a seed, raises the budget. Its quota counts only if the cell has the
// members to fill it.
func (tracker *Tracker) isFunding(own *node) bool {
	peerCount := len(tracker.members)
	for _, count := range tracker.levelCounts[wire.Blocked] {
		peerCount -= count
	}
	return own.tree.class > stripe.AudioLevel && (min(int(own.quota), peerCount) >= FundingWeight || own.weight >= FundingWeight)
}

// hasFundingCapacity reports whether the video seeds, with addedCost, are within fundingShare.
func (tracker *Tracker) hasFundingCapacity(addedCost int) bool {
	videoShare := tracker.getSeedShare(stripe.FullLevel) - tracker.getSeedShare(stripe.AudioLevel)
	return videoShare+float64(addedCost)/max(tracker.allowance, 1) <= fundingShare
}

// placeOnServer attaches own to the server if the allowance has room, or if room can be made at the
// expense of nodes of lower value. With isRequired, the base stripe is never refused.
func (tracker *Tracker) placeOnServer(own *node, isRequired bool) bool {
	isAdmitted := isRequired && (tracker.freeServerCapacity(own) || own.tree.index == stripe.Base || tracker.isFunding(own) && tracker.hasFundingCapacity(own.tree.cost))
	if !isAdmitted && !tracker.hasServerCapacity(own) {
		return false
	}
	tracker.attachNode(own, &own.tree.root)
	return true
}

// bridgeOnServer overbooks the server for a node that has lost its neighbor. New relays usually take it over
// before the overload must end.
func (tracker *Tracker) bridgeOnServer(own *node) bool {
	hadNeighbor := own.announced == noAnnouncement || own.announced.IsAttendee()
	if !hadNeighbor || !tracker.canOverbook() || tracker.GetServerLoad()+float64(own.tree.cost) > bridgingShare*tracker.allowance {
		return false
	}
	tracker.attachNode(own, &own.tree.root)
	return true
}

func (tracker *Tracker) canOverbook() bool {
	return tracker.now.Sub(tracker.lastAffordableTime) < overloadDuration
}

func (tracker *Tracker) hasServerCapacity(own *node) bool {
	return tracker.GetServerLoad()+float64(own.tree.cost) <= tracker.serverShare*min(tracker.allowance, tracker.admissionLimit)
}

// freeServerCapacity reschedules nodes of lower value than own until the server has room for it.
func (tracker *Tracker) freeServerCapacity(own *node) bool {
	// The last picture may also replace as much video as it costs. A load between the shares for promotion
	// and shedding would otherwise need more than maxVictimCount victims.
	initialLoad := tracker.GetServerLoad()
	for victimCount := 0; !tracker.hasServerCapacity(own); victimCount++ {
		if own.tree.class == stripe.PictureLevel && tracker.GetServerLoad()+float64(own.tree.cost) <= initialLoad {
			break
		}
		if !tracker.canPreempt || tracker.isRetrying || victimCount == maxVictimCount {
			return false
		}
		victim := tracker.findCheapestServerNode()
		if victim == nil || victim.getServerValue() >= own.getServerValue() || victim.member == own.member {
			return false
		}
		tracker.orphanNode(victim)
	}
	return true
}

// findCheapestServerNode returns a node on the server that has a low value and a small subtree, or nil.
func (tracker *Tracker) findCheapestServerNode() *node {
	var cheapest *node
	cheapestValue, keepsFunding := 0, tracker.hasFundingCapacity(0)
	for index := len(tracker.trees) - 1; index > stripe.Base; index-- {
		for candidate := range tracker.sampleNodes(tracker.trees[index].root.children) {
			if keepsFunding && tracker.isFunding(candidate) {
				continue
			}
			value := candidate.getServerValue()
			if cheapest == nil || value < cheapestValue || value == cheapestValue && candidate.weight < cheapest.weight {
				if cheapest, cheapestValue = candidate, value; value == 0 {
					return cheapest
				}
			}
		}
	}
	return cheapest
}

// shedServerLoad takes members off the server when the allowance has shrunk below the plan.
func (tracker *Tracker) shedServerLoad() {
	limit := sheddingShare * tracker.allowance
	if tracker.GetServerLoad() <= limit {
		tracker.lastAffordableTime = tracker.now
	} else if tracker.canOverbook() {
		limit *= overloadFactor
	}
	for tracker.GetServerLoad() > limit {
		victim := tracker.findCheapestServerNode()
		if victim == nil {
			return
		}
		tracker.orphanNode(victim)
	}
}
