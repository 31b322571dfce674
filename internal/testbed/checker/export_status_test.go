package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/checker"
)

// Speaker 1 is offline in its second period on air, and resends that period after the export.
func TestCompleteExportWithoutAWholePeriodIsAViolation(t *testing.T) {
	const endTime, exportTime = warmup + measuredTime, warmup + measuredTime + time.Second
	for _, isOffline := range []bool{false, true} {
		h := newCommandHistory(t)
		h.addCommand(control.EndMeeting, checker.Host{}, endTime)
		h.isMarked = func(frame *sentFrame) bool { return !isOnAir(frame) || frame.captureTime >= endTime }
		saveFrame := h.saveFrame
		h.saveFrame = func(frame *sentFrame) {
			if isOffline && frame.Stream.Speaker == 1 && frame.captureTime >= onAirTime {
				h.scheduleTask(exportTime, func() { h.acknowledgeFrame(frame, 0, 1); h.recordFrame(frame) })
			} else {
				saveFrame(frame)
			}
		}
		h.export.Time, h.export.IsComplete = exportTime, true
		if count := h.evaluateCommands().Violations[checker.WrongExportStatus.String()]; (count > 0) != isOffline {
			t.Errorf("the count of %v is %d, expected a violation: %t", checker.WrongExportStatus, count, isOffline)
		}
	}
}
