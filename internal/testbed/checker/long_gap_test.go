package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

func TestAudioGapThatOutlastsTheHorizonOfItsEventHasItsFullLength(t *testing.T) {
	const gap = 18 * time.Second
	run := newPlan()
	run.Events = append(run.Events, plan.Event{Event: scenario.Event{Action: scenario.ActionLeave, At: time.Second}, Start: warmup + time.Second, End: plan.Never})
	h := newHistory(t, run, false)
	h.addViewer().dropFrames(func(frame *sentFrame) bool { return frame.isCapturedIn(media.Audio, warmup+time.Second, gap) })
	if event := h.evaluateRun().Events[0]; event.LongestAudioGap != gap.Milliseconds() || event.MaxAudioLoss != gap.Milliseconds() {
		t.Errorf("longest gap is %d ms and the loss %d ms, expected %d for both", event.LongestAudioGap, event.MaxAudioLoss, gap.Milliseconds())
	}
}
