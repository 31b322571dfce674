package tracker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

const (
	// The lag target of audio and the last picture grows by a multiple of itself as their seeds
	// go from deepeningShare to saturationShare of the allowance.
	deepeningShare  = 0.08
	saturationShare = 0.22
	maxDeepening    = 0.6
	// A seed of audio costs the cap's share of 11 members' audio. So in a large meeting with little else, that lag target grows
	// further as the seeds go from affordableSeedShare to maxSeedShare of the members.
	affordableSeedShare, maxSeedShare = 0.035, 0.06
	// That of other video grows as the whole plan goes from busyShare to fullShare.
	fullShare = 0.7
)

// getLagLimit returns the lag target of a tree. Where uplinks are so weak that the seeds of audio and
// the last picture take much of the allowance, those trees grow deeper instead of adding seeds. The other
// trees do so when the server has no room for more seeds.
func (placement *placement) getLagLimit(owner *tree) time.Duration {
	if owner.index == stripe.SecondBase {
		return 0 // Only seeds supply it: a relay forwards no chunk before its manifest.
	}
	if owner.class > stripe.PictureLevel {
		return placement.deepenLagTarget(getPressure(placement.topology.getServerLoad()/max(placement.budget.getAdmissionAllowance(), 1), busyShare, fullShare))
	}
	seedLoad := placement.budget.getSeedShare(owner.class) * placement.budget.allowance
	pressure := getPressure(seedLoad/max(placement.budget.getAdmissionAllowance(), 1), deepeningShare, saturationShare)
	if owner.class == stripe.AudioLevel {
		// Audio seeds earn almost nothing, so they yield to those of the picture.
		pressure = max(2*pressure, getPressure(placement.budget.getSeedShare(stripe.PictureLevel), deepeningShare, saturationShare))
	}
	if owner.index == stripe.Base && placement.budget.wasMeetingLimited && placement.capacity.uploadLevel == stripe.PictureLevel {
		seedShare := float64(len(owner.sets[seedSet])) / float64(len(placement.topology.members)+1)
		pressure += getPressure(seedShare, affordableSeedShare, maxSeedShare)
	}
	return placement.deepenLagTarget(pressure)
}

func (placement *placement) deepenLagTarget(pressure float64) time.Duration {
	return time.Duration(float64(placement.topology.settings.LagTarget) * (1 + maxDeepening*pressure))
}

// getPressure rises from 0 at lowShare to 1 at highShare.
func getPressure(share, lowShare, highShare float64) float64 {
	return min(max((share-lowShare)/(highShare-lowShare), 0), 1)
}
