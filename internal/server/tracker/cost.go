package tracker

import (
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// costDecay is how much of a stripe's cost remains after a second at a lower rate. It is slow because
	// a still screen or a pause ends without notice.
	costDecay = 0.98
	minCost   = 4_000
	// calibrationSeconds of media fill the meter's window. Its rates then replace the initial costs.
	calibrationSeconds = 5
	// Requested key frames raise the rate of the meter's window by a factor of up to maxKeyFrameInflation.
	maxKeyFrameInflation = 1.5
)

// getInitialCost returns the wire rate of the stripe at index until media is measured. Headers add a fifteenth to the payload
// of middle and main video. The other classes have the rates that publishers are asked for.
func getInitialCost(index int, layout stripe.Layout, speaker settings.Speaker) int {
	switch layout.GetClass(index) {
	case stripe.ThumbnailLevel:
		return 82_000 / int(layout.ThumbnailCount)
	case stripe.MiddleLevel:
		return speaker.MiddleBitrate / 8 * 16 / 15 / int(layout.MiddleCount)
	case stripe.FullLevel:
		return speaker.Bitrate / 8 * 16 / 15 / int(layout.MainCount)
	default:
		return 20_500
	}
}

// updateCosts follows a rise only as far as the previous window shows it too, or key frames cannot explain it. Cells request those
// when they regain credit, and a cost that included them would take children from every full relay in all regions.
func (topology *topology) updateCosts(meter *stripe.Meter) {
	topology.measuredSeconds++
	for index := range topology.trees {
		owner := &topology.trees[index]
		measured, previous := meter.GetRate(stripe.GetMask(index)), &owner.measuredRates[topology.measuredSeconds%stripe.MeterSeconds]
		measured, *previous = min(measured, max(*previous, owner.cost, int(float64(measured)/maxKeyFrameInflation))), measured
		switch {
		case topology.measuredSeconds == calibrationSeconds:
			owner.cost = max(measured, minCost)
		case measured > owner.cost:
			owner.cost += (measured - owner.cost) / 3
		default:
			owner.cost = max(int(float64(owner.cost)*costDecay), measured, minCost)
		}
	}
}

func (topology *topology) getServerAudioCount() int {
	return len(topology.trees[stripe.Base].root.children)
}

func (topology *topology) getCost(stripes stripe.Mask) int {
	total := 0
	for index := range stripes.IterateIndices() {
		total += topology.trees[index].cost
	}
	return total
}

func (topology *topology) getServerLoad() float64 {
	load := 0
	for index := range topology.trees {
		load += topology.trees[index].cost * len(topology.trees[index].root.children)
	}
	return float64(max(load-topology.excerptSavings.totalRate, 0))
}

func (topology *topology) getFullCost() int {
	return topology.getCost(topology.layout.GetLevelStripes(stripe.FullLevel))
}

// getAvoidableServerLoad returns the bytes per second that the server sends to leaves which any relay could supply.
func (topology *topology) getAvoidableServerLoad() float64 {
	load := 0
	for index := range topology.trees {
		for _, child := range topology.trees[index].root.children {
			if child.quota == 0 && child.member.profile.Reachability <= wire.Cone {
				load += topology.trees[index].cost
			}
		}
	}
	return float64(load)
}
