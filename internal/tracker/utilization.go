package tracker

import (
	"time"

	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// An uplink is booked so that it passes the largest frame on within frameDrainTime, but to between
	// minUtilization and defaultUtilization of its rate. Only a lack of supply raises that, up to maxUtilization.
	frameDrainTime     = 90 * time.Millisecond
	minUtilization     = 0.05
	defaultUtilization = 0.4
	maxUtilization     = 0.82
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
	current float64
	// boost is the headroom that shortages have added to supplyHeadroom.
	boost float64
	// isExhausted is true during a shortage that more utilization cannot end.
	isShort, isExhausted bool
	// frameBytes is the size of the largest recent main frame.
	frameBytes float64
}

// NoteMainFrame records the size of a main video frame.
func (tracker *Tracker) NoteMainFrame(byteCount int) {
	tracker.utilization.frameBytes = max(tracker.utilization.frameBytes, float64(byteCount))
}

// getBurstUtilization returns the utilization at which the largest frame drains in frameDrainTime.
func (tracker *Tracker) getBurstUtilization() float64 {
	mainRate := tracker.GetCost(tracker.layout.GetLevelStripes(stripe.FullLevel) &^ tracker.layout.GetLevelStripes(stripe.ThumbnailLevel))
	return min(max(frameDrainTime.Seconds()*float64(mainRate)/(tracker.utilization.frameBytes+1), minUtilization), defaultUtilization)
}

func (tracker *Tracker) getFullCost() int {
	return tracker.GetCost(tracker.layout.GetLevelStripes(stripe.FullLevel))
}

func (tracker *Tracker) updateUtilization() {
	state, demand := &tracker.utilization, float64(len(tracker.members)*tracker.getFullCost())
	state.isShort = tracker.getAvoidableServerLoad() > max(shortageShare*demand, float64(tracker.getFullCost()))
	state.isExhausted = state.isShort && state.current >= maxUtilization-utilizationGain
	if !state.isShort {
		state.boost = max(state.boost-boostDecay, 0)
	} else if !state.isExhausted {
		state.boost = min(state.boost+boostStep, 1)
	}
	target := min(max((supplyHeadroom+state.boost)*demand/float64(tracker.totalUplink+1), (1+state.boost)*tracker.getBurstUtilization()), maxUtilization)
	state.current += (target - state.current) * utilizationGain
}

// getAvoidableServerLoad returns the bytes per second that the server sends to leaves which any relay could supply.
func (tracker *Tracker) getAvoidableServerLoad() float64 {
	load := 0
	for index := range tracker.trees {
		for _, child := range tracker.trees[index].root.children {
			if child.quota == 0 && child.member.profile.Reachability <= wire.Cone {
				load += tracker.trees[index].cost
			}
		}
	}
	return float64(load)
}
