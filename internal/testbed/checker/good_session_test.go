package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

func TestGoodSessionNeedsFirstAudioAudioAndPicture(t *testing.T) {
	const faultTime = warmup + 2*time.Second
	isVideoIn := func(frame *sentFrame, start, length time.Duration) bool {
		return frame.isCapturedIn(media.MainVideo, start, length) || frame.isCapturedIn(media.ThumbnailVideo, start, length)
	}
	for _, test := range []struct {
		name          string
		isDropped     func(frame *sentFrame) bool
		expectedShare float64
	}{
		{"first audio after 1 s", func(frame *sentFrame) bool { return frame.isCapturedIn(media.Audio, 0, time.Second) }, 1},
		{"first audio after 2 s", func(frame *sentFrame) bool { return frame.isCapturedIn(media.Audio, 0, 2*time.Second) }, 0},
		{"audio gap of 200 ms", func(frame *sentFrame) bool { return frame.isCapturedIn(media.Audio, faultTime, 200*time.Millisecond) }, 1},
		{"audio gap of 220 ms", func(frame *sentFrame) bool { return frame.isCapturedIn(media.Audio, faultTime, 220*time.Millisecond) }, 0},
		{"no picture for 1 s", func(frame *sentFrame) bool { return isVideoIn(frame, faultTime, time.Second) }, 0},
	} {
		h := newHistory(t, newPlan(), false)
		h.addViewer().dropFrames(test.isDropped)
		checkFigure(t, "good_session_share with "+test.name, h.evaluateRun().Total.GoodSessionShare, test.expectedShare, 0)
	}
}

func TestWorstSiteOfGoodSessionsHasTwentyAttendees(t *testing.T) {
	h := newHistory(t, newPlan(), false)
	var hostIndex int32
	for _, group := range []struct{ site, count, badCount int }{{plan.NoSite, 21, 21}, {0, 19, 19}, {1, 20, 5}, {2, 20, 1}} {
		for index := range group.count {
			hostIndex++
			h.addViewerTo(h.shard, checker.Host{Index: hostIndex}, group.site).dropFrames(func(frame *sentFrame) bool {
				return index < group.badCount && frame.isCapturedIn(media.Audio, warmup, time.Second)
			})
		}
	}
	total := h.evaluateRun().Total
	checkFigure(t, "good_session_share", total.GoodSessionShare, 34.0/80, 0)
	checkFigure(t, "worst_site_good_session_share", total.WorstSiteGoodSessionShare, 0.75, 0)
}

// Each attendee misses the 5 frames of 100 ms twice. A stall of 100 ms overlaps the capture or deadline of 32 frames.
func TestCollateralAudioLossLeavesOutTheAttendeesOwnStalls(t *testing.T) {
	const stallStart, lossLength = warmup + 2*time.Second, 100 * time.Millisecond
	stallProcess := func(length time.Duration) func(*history, *viewer) {
		return func(h *history, stalled *viewer) {
			h.scheduleTask(stallStart, func() { stalled.SetProcessStalled(true) })
			h.scheduleTask(stallStart+length, func() { stalled.SetProcessStalled(false) })
		}
	}
	for _, test := range []struct {
		name         string
		addStall     func(h *history, stalled *viewer)
		expectedLoss float64
	}{
		{"no stall", func(*history, *viewer) {}, 10.0 / owedAudio},
		{"process stall of 20 ms", stallProcess(20 * time.Millisecond), 10.0 / owedAudio},
		{"process stall of 100 ms", stallProcess(lossLength), 5.0 / (owedAudio - 32)},
		{"link stall of 100 ms", func(_ *history, stalled *viewer) {
			pending := []checker.Period{{Start: stallStart, End: stallStart + lossLength}}
			stalled.TakeLinkStalls = func(now time.Duration) (started []checker.Period) {
				if now >= stallStart {
					started, pending = pending, nil
				}
				return started
			}
		}, 5.0 / (owedAudio - 32)},
	} {
		h := newHistory(t, newPlan(), false)
		stalled := h.addViewer()
		stalled.dropFrames(func(frame *sentFrame) bool {
			return frame.isCapturedIn(media.Audio, stallStart-400*time.Millisecond, lossLength) || frame.isCapturedIn(media.Audio, stallStart+time.Second, lossLength)
		})
		test.addStall(h, stalled)
		total := h.evaluateRun().Total
		checkFigure(t, "collateral_audio_loss with "+test.name, total.CollateralAudioLoss, test.expectedLoss, 0)
		checkFigure(t, "audio_on_time with "+test.name, total.AudioOnTime, 1-10.0/owedAudio, 0)
	}
}
