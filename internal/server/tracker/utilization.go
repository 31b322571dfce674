package tracker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// An uplink is booked so that it passes the largest frame on within frameDrainTime, but to between
	// minUtilization and defaultUtilization of its rate. Only a lack of supply raises that, up to maxUtilization.
	frameDrainTime     = 90 * time.Millisecond
	minUtilization     = 0.05
	defaultUtilization = 0.4
	maxUtilization     = 0.82
	// A relay passes a key frame of the picture on within pictureDrainTime. Neither that nor scarceUtilization lowers a
	// quota below the least fan-out of a useful tree.
	pictureDrainTime               = 170 * time.Millisecond
	minAudioQuota, minPictureQuota = 2, 3
	// The ceiling falls by ceilingStep a tick below lowEfficiency, and rises by a quarter of that above goodEfficiency.
	lowEfficiency, goodEfficiency = 0.8, 0.9
	ceilingStep                   = 0.004
	// supplyHeadroom is the booked supply over demand that the utilization aims for.
	supplyHeadroom = 1.1
	// utilizationGain is the weight of one tick's target.
	utilizationGain = 0.05
	// Upload is short while the server feeds over shortageShare of the demand to leaves that any relay
	// could supply. The headroom then grows by boostStep a tick, and otherwise shrinks by boostDecay.
	shortageShare = 0.015
	boostStep     = 0.005
	boostDecay    = 0.002
	// frameDecay is how much of the largest frame's size is remembered after a second.
	frameDecay = 0.99
)

// utilization is the share of an uplink that is booked.
type utilization struct {
	// lacksOpenMembers is true while a member behind a symmetric NAT waits or is fed by the server.
	lacksOpenMembers bool
	// ceiling bounds current. It falls while the members of a busy cell play too little, since full uplinks delay main key frames.
	current, ceiling float64
	// boost is the headroom that shortages have added to supplyHeadroom.
	boost float64
	// isExhausted is true during a shortage that more utilization cannot end.
	isShort, isExhausted bool
	// frameBytes and pictureFrameBytes are the sizes of the largest recent frames of main video and of the picture.
	frameBytes, pictureFrameBytes float64
	// openCeiling replaces maxUploadRate for members with a public address.
	openCeiling int
	// isOpenShort is true while the server feeds a member that only such a member could supply.
	isOpenShort bool
}

func (capacity *uploadCapacity) noteFrame(channels media.ChannelSet, byteCount int) {
	state := &capacity.utilization
	if channels&media.MainChannel != 0 {
		state.frameBytes = max(state.frameBytes, float64(byteCount))
	}
	if channels&media.FallbackChannel != 0 {
		state.pictureFrameBytes = max(state.pictureFrameBytes, float64(byteCount))
	}
}

// getUtilization returns the share of the member's uplink that may be booked.
func (capacity *uploadCapacity) getUtilization(member *Member) float64 {
	if capacity.utilization.isOpenShort && member.profile.Reachability == wire.Open && capacity.isServerBusy() {
		return max(capacity.utilization.current, scarceUtilization)
	}
	return capacity.utilization.current
}

// getMaxQuota returns the most remote children that the member could have in owner. Audio and the picture take only
// a part of an uplink, so that a second speaker or a key frame delays the other video instead.
func (capacity *uploadCapacity) getMaxQuota(member *Member, owner *tree) int {
	if member.isInMeshedSite() {
		return min(capacity.topology.settings.MaxFanOut, len(member.site.members)-1)
	}
	quota := capacity.getDownlinkQuota(member, owner)
	if owner.class <= stripe.PictureLevel {
		quota = min(quota, max(int(scarceUtilization*float64(member.uplinkRate))/owner.cost, minAudioQuota))
	}
	if owner.class == stripe.PictureLevel {
		quota = min(quota, max(int(pictureDrainTime.Seconds()*float64(member.uplinkRate)/(capacity.utilization.pictureFrameBytes+1)), minPictureQuota))
	}
	return quota
}

// getBurstUtilization returns the utilization at which the largest frame drains in frameDrainTime.
func (capacity *uploadCapacity) getBurstUtilization() float64 {
	mainRate := capacity.topology.getCost(capacity.topology.layout.GetLevelStripes(stripe.FullLevel) &^ capacity.topology.layout.GetLevelStripes(stripe.ThumbnailLevel))
	return min(max(frameDrainTime.Seconds()*float64(mainRate)/(capacity.utilization.frameBytes+1), minUtilization), defaultUtilization)
}

func (capacity *uploadCapacity) updateUtilization() {
	state := &capacity.utilization
	demand, _ := capacity.getBalance(stripe.FullLevel)
	state.isShort = capacity.topology.getAvoidableServerLoad() > max(shortageShare*demand, float64(capacity.topology.getFullCost())) || capacity.isMeshLimited()
	capacity.updateCeiling()
	state.isExhausted = state.isShort && state.current >= state.ceiling-utilizationGain
	if !state.isShort {
		state.boost = max(state.boost-boostDecay, 0)
	} else if !state.isExhausted {
		state.boost = min(state.boost+boostStep, 1)
	}
	target := min(max((supplyHeadroom+state.boost)*capacity.getNeededUtilization(stripe.FullLevel), (1+state.boost)*capacity.getBurstUtilization()), state.ceiling)
	if capacity.isUploadScarce() {
		target = min(max(capacity.getNeededUtilization(stripe.PictureLevel)/scarceUtilization, defaultUtilization), scarceUtilization)
	}
	state.current += (target - state.current) * utilizationGain
	capacity.updateOpenCeiling()
}

func (capacity *uploadCapacity) updateCeiling() {
	switch state := &capacity.utilization; {
	case capacity.uploadLevel == stripe.FullLevel && capacity.budget.limits.Efficiency < lowEfficiency && capacity.budget.isHalfBooked() && state.current > scarceUtilization:
		state.ceiling = max(min(state.ceiling-ceilingStep, state.current), scarceUtilization)
	case capacity.budget.limits.Efficiency > goodEfficiency:
		state.ceiling = min(state.ceiling+ceilingStep/4, maxUtilization)
	}
}

// isMeshLimited reports whether many members that any relay could supply lack a level, and the server cannot give it to them.
func (capacity *uploadCapacity) isMeshLimited() bool {
	limitedCount := 0
	for _, counts := range capacity.topology.limitedCounts[:wire.Symmetric] {
		for _, count := range counts {
			limitedCount += count
		}
	}
	return float64(limitedCount) > tolerableLimitedShare*float64(len(capacity.topology.members)) && !capacity.growth.hasBacklog() && capacity.budget.isHalfBooked()
}

func (capacity *uploadCapacity) decayFrameSizes() {
	capacity.utilization.frameBytes *= frameDecay
	capacity.utilization.pictureFrameBytes *= frameDecay
}
