package tracker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// The server can lease at most maxLeasedShare of what the members receive, which is the default cap.
	maxLeasedShare = 0.25
	// The upload of up to toleratedRelayCount relays is replaced without a step down, however small the cell is.
	toleratedRelayCount = 3
	// lossDecay is how much of the lost rate remains after a tick. It spans the time from a failure to the new links.
	lossDecay = 0.95
	// incomeGapDuration is the time from a loss until the members report the video from the next key frame.
	incomeGapDuration = 4 * time.Second
	// relinkDuration is the time from a step down until a requested key frame finds the new data channels open.
	relinkDuration = 700 * time.Millisecond
	// After maxStepDownDuration main video returns if the remaining uplinks can carry it to all, and after maxShortageDuration in any case.
	maxStepDownDuration, maxShortageDuration = 15 * time.Second, time.Minute
)

// stepDownPhase is a stage of the recovery from a loss of supply.
type stepDownPhase uint8

const (
	normalPhase stepDownPhase = iota
	// floorPhase withholds main video, and plans the server for the floor.
	floorPhase
	// thumbnailPhase has income again, and withholds main video while that would fill the remaining uplinks.
	thumbnailPhase
)

// stepDown answers a failure of more relays than leases can replace. Video then stops until the next key frame, and the income
// with it. So all members give up main video at once, and the other trees are rebuilt with the few seeds that the floor pays for,
// while the last credit still pays for the new links.
type stepDown struct {
	topology *topology
	budget   *serverBudget
	capacity *uploadCapacity
	server   *serverPlan
	levels   *levels

	phase stepDownPhase
	start clock.Instant
	// lostRate is the decaying sum of the stripes whose suppliers have failed, in bytes per second.
	lostRate float64
	// fixedLoad is the egress at start that no relay could take over: audio, the picture of single members, and the copies of sites.
	fixedLoad float64
}

func newStepDown(topology *topology, budget *serverBudget, capacity *uploadCapacity, server *serverPlan, levels *levels) *stepDown {
	return &stepDown{topology: topology, budget: budget, capacity: capacity, server: server, levels: levels}
}

// noteFault counts the pending nodes as lost, before they are placed again.
func (step *stepDown) noteFault() {
	if step.phase == floorPhase {
		return
	}
	for _, own := range step.topology.pending {
		if own.member.dependsOnUplinks() {
			step.lostRate += float64(own.tree.cost)
		}
	}
	totalRate := 0
	for level := range stripe.Level(stripe.LevelCount) {
		totalRate += step.topology.getLevelCount(level) * step.topology.getCost(step.topology.layout.GetLevelStripes(level))
	}
	leasableRate := max(maxLeasedShare*float64(totalRate), step.budget.allowance)
	if step.phase == thumbnailPhase {
		leasableRate -= step.topology.getServerLoad() // The server already replaces the relays of the last loss.
	}
	if step.lostRate <= max(leasableRate, toleratedRelayCount*maxUploadRate) {
		return
	}
	if step.phase == normalPhase && float64(step.topology.getLevelCount(stripe.FullLevel)) < maxLeasedShare*float64(len(step.topology.members)) {
		return // No upload would become free, so the floor could not pay for the seeds without a backoff.
	}
	if step.phase == normalPhase && step.capacity.getNeededUtilization(stripe.FullLevel) < scarceUtilization/2 {
		return // Half of the upload still carries main video to all, so idle uplinks take over sooner than the floor rebuilds the trees.
	}
	step.phase, step.start, step.lostRate, step.fixedLoad = floorPhase, step.topology.now, 0, step.getFixedLoad()
	step.withdrawMainVideo()
	step.planForFloor()
}

func (step *stepDown) getFixedLoad() float64 {
	load := 0
	for index := range step.topology.trees {
		for _, child := range step.topology.trees[index].root.children {
			if index == stripe.Base || child.member.HasSiteNeighbor() && child.weight >= EarningWeight {
				load += child.tree.cost
			}
			if index == stripe.Base && child.quota == 0 && child.member.profile.Reachability > wire.Cone {
				load += step.topology.trees[stripe.Fallback].cost
			}
		}
	}
	return float64(load)
}

// withdrawMainVideo demotes the members outside sites, and frees the upload of their relays, from the leaves up.
func (step *stepDown) withdrawMainVideo() {
	step.levels.isMainWithheld = true
	for _, member := range step.topology.members {
		if member.level == stripe.FullLevel && !member.HasSiteNeighbor() {
			step.levels.setLevel(member, stripe.ThumbnailLevel)
		}
	}
	for index := len(step.topology.trees) - 1; step.topology.trees[index].class == stripe.FullLevel; index-- {
		for _, relay := range slices.Clone(step.topology.trees[index].sets[relaySet]) {
			for relay != nil && relay.quota > 0 && relay.remoteCount == 0 {
				parent := relay.parent
				step.capacity.setQuota(relay, 0)
				relay = parent
			}
		}
	}
}

// planForFloor replaces the forecast, which is too high until the reports have fallen, and too low after the refusals that follow.
func (step *stepDown) planForFloor() {
	limits := &step.budget.limits
	step.budget.allowance = limits.FloorRate + step.fixedLoad
	limits.AdmissionRate = step.budget.allowance
	step.server.copies.maxVideoLoad = step.budget.allowance
}

// handleTick follows serverBudget.setAllowance.
func (step *stepDown) handleTick() {
	step.lostRate, step.server.copies.maxVideoLoad = step.lostRate*lossDecay, 0
	needed := step.capacity.getNeededUtilization(stripe.FullLevel)
	switch elapsed := step.topology.now.Sub(step.start); {
	case step.phase == normalPhase:
	case step.phase == floorPhase && (elapsed < incomeGapDuration || step.budget.limits.IsOnFloor && elapsed < maxStepDownDuration):
		step.planForFloor()
	case elapsed < maxStepDownDuration && needed > scarceUtilization, elapsed < maxShortageDuration && needed > step.getReturnUtilization():
		step.phase = thumbnailPhase
	default:
		step.phase, step.levels.isMainWithheld = normalPhase, false
	}
}

// getReturnUtilization returns the highest share of the upload at which main video reaches all. Data channels on fuller uplinks
// lose key frames.
func (step *stepDown) getReturnUtilization() float64 {
	if step.topology.hasSeenPage {
		return scarceUtilization
	}
	return maxUtilization / supplyHeadroom
}

// NeedsKeyFrames reports whether most members have new suppliers after a step down, and can decode nothing before a key frame.
func (tracker *Tracker) NeedsKeyFrames() bool {
	elapsed := tracker.topology.now.Sub(tracker.stepDown.start)
	return tracker.stepDown.phase == floorPhase && elapsed >= relinkDuration && elapsed < incomeGapDuration
}
