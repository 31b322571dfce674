package checker_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

// The summary lacks the shard of the speakers and the servers.
func TestPartialSummaryHasOnlyTheViolationsThatItsShardsSaw(t *testing.T) {
	for _, expected := range [][]checker.Violation{nil, {checker.Order}} {
		h := newHistory(t, newPlan(), false)
		shard := h.addShard(false)
		attendee := h.addViewerTo(shard, checker.Host{}, plan.NoSite)
		attendee.handleFrame = func(frame *sentFrame) {
			attendee.playIfShown(frame)
			if expected != nil && isFaultyAudio(frame) {
				attendee.playFrame(frame)
			}
		}
		h.runToEnd()
		summary := checker.NewSummary()
		summary.Merge(shard.Finish())
		checkViolations(t, h.meeting.EvaluatePartial(summary), expected...)
	}
}
