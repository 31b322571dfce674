package attendee

import (
	"time"

	"example.com/meshrelay/internal/protocol/wire"
)

// reportSchedule selects the reports of delivery that are sent. The position of a sample depends on no delivery, so the samples of
// a cell estimate its sum without bias, also in the seconds in which sampling starts and ends.
type reportSchedule struct {
	// position counts the intervals since the last one that is due for a sample. It starts at a random value.
	position int
	// isSampling is true if the last interval needed only a sample.
	isSampling bool
}

// closeInterval returns whether to send the report of the interval that has ended. The first with canSample announces the pause.
func (schedule *reportSchedule) closeInterval(canSample bool) (isSent bool) {
	schedule.position = (schedule.position + 1) % wire.SampleStride
	isSent = !canSample || !schedule.isSampling || schedule.position == 0
	schedule.isSampling = canSample
	return isSent
}

// describeReport sets the Pause and IsSample of report. hasDelivery is false for an extra one.
func (schedule *reportSchedule) describeReport(report *wire.Report, hasDelivery bool) {
	if schedule.isSampling {
		report.Pause = time.Duration(max(wire.SampleStride-1-schedule.position, 1)) * wire.ReportInterval
		report.IsSample = hasDelivery && schedule.position == 0
	}
}
