package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
)

// GetTurnIndex returns the index of the latest turn that has started at elapsed.
func (plan *Plan) GetTurnIndex(elapsed time.Duration) int {
	return max(sort.Search(len(plan.Turns), func(index int) bool { return plan.Turns[index].Start > elapsed })-1, 0)
}

// GetActiveSpeaker returns the index of the speaker whose turn it is at elapsed.
func (plan *Plan) GetActiveSpeaker(elapsed time.Duration) int {
	return plan.Turns[plan.GetTurnIndex(elapsed)].Speaker
}

// IsTalking reports whether the speaker at index speaker talks at elapsed.
func (plan *Plan) IsTalking(speaker int, elapsed time.Duration) bool {
	for index := plan.GetTurnIndex(elapsed); index >= 0 && plan.Turns[index].End > elapsed; index-- {
		if turn := &plan.Turns[index]; (turn.Speaker == speaker || plan.Speakers[speaker].IsInterpreter()) && turn.Start <= elapsed {
			return true
		}
	}
	return false
}

func (plan *Plan) drawTurns() {
	random := plan.newRandom(turnStream, 0)
	starts := plan.drawTurnStarts(random)
	weights := make([]float64, len(plan.Speakers))
	for rank, speaker := range random.Perm(len(weights)) {
		weights[speaker] = math.Pow(float64(rank+1), -plan.Scenario.SpeakerSwitch.ZipfExponent)
	}
	remoteSpeakers := plan.findRemoteSpeakers()
	firstMeasuredIndex, _ := slices.BinarySearch(starts, plan.Scenario.Warmup+1)
	remoteIndex := firstMeasuredIndex + 1
	previous := -1
	for index, start := range starts {
		eligible := slices.Clone(weights)
		for speaker := range eligible {
			isRemote := slices.Contains(remoteSpeakers, speaker)
			// The only remote speaker cannot take two consecutive turns.
			isReserved := index == remoteIndex-1 && isRemote && len(remoteSpeakers) == 1
			if speaker == previous || isReserved || index == remoteIndex && !isRemote {
				eligible[speaker] = 0
			}
		}
		speaker, isDrawn := drawWeightedIndex(random, eligible)
		if !isDrawn {
			speaker = max(previous, 0)
		}
		if index > 0 {
			plan.Turns[index-1].End = start + plan.Scenario.SpeakerSwitch.Overlap
		}
		plan.Turns = append(plan.Turns, Turn{Speaker: speaker, Start: start, End: Never})
		previous = speaker
	}
}

// drawTurnStarts returns increasing start times. An extra switch ends the current turn early.
func (plan *Plan) drawTurnStarts(random *rand.Rand) []time.Duration {
	var extraStarts []time.Duration
	for _, event := range plan.Events {
		if event.Action == scenario.ActionSwitchSpeaker {
			for index := range event.Count {
				extraStarts = append(extraStarts, event.Start+time.Duration(index)*event.Interval)
			}
		}
	}
	slices.Sort(extraStarts)
	var starts []time.Duration
	for start := time.Duration(0); start < plan.End; {
		starts = append(starts, start)
		for len(extraStarts) > 0 && extraStarts[0] <= start {
			extraStarts = extraStarts[1:]
		}
		start += time.Duration((0.5 + random.Float64()) * float64(plan.Scenario.SpeakerSwitch.MeanInterval))
		if len(extraStarts) > 0 {
			start = min(start, extraStarts[0])
		}
	}
	return starts
}

// findRemoteSpeakers returns the speakers whose regions have the longest backbone link.
func (plan *Plan) findRemoteSpeakers() []int {
	var speakers []int
	var longestDelay time.Duration
	for index, speaker := range plan.Speakers {
		var delay time.Duration
		for region, link := range plan.Scenario.Backbone[speaker.Region] {
			if region != speaker.Region {
				delay = max(delay, link.Delay)
			}
		}
		if delay > longestDelay {
			speakers, longestDelay = nil, delay
		}
		if delay == longestDelay {
			speakers = append(speakers, index)
		}
	}
	return speakers
}
