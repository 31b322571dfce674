package checker

import (
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	// baselineSeconds precede an event and define its normal quality.
	baselineSeconds = 10
	// recoveryHorizon is the time after an event in which bad seconds are attributed to it.
	recoveryHorizon = 15 * time.Second
	// A second is bad below these shares of the baseline.
	badAudioShare, badMainShare = 0.999, 0.99
)

func (meeting *Meeting) getSecondPeriod(second int) Period {
	start := meeting.origin + time.Duration(second)*time.Second
	return Period{start, min(start+time.Second, meeting.measured.End)}
}

func (audience *audience) buildTimeline(name string) []TimelinePoint {
	points := make([]TimelinePoint, audience.meeting.endSecond)
	for second := range points {
		sums := &audience.sums.Seconds[second]
		points[second] = TimelinePoint{
			Second: second - audience.meeting.firstSecond, Region: name,
			AttendeeCount:   audience.getPeakCount(audience.meeting.getSecondPeriod(second)),
			EgressShare:     getRatio(sums[egressBytes], sums[deliveredBytes]),
			AudioOnTime:     getRatio(sums[audioOnTime], sums[audioOwed]),
			MainOnTime:      getRatio(sums[mainOnTime], sums[mainOwed]),
			ThumbnailOnTime: getRatio(sums[thumbnailOnTime], sums[thumbnailOwed]),
			PictureOnTime:   getRatio(sums[pictureOnTime], sums[mainOwed]),
			SavedShare:      audience.getSavedShare(second, second+1),
			EgressBytes:     sums[egressBytes], DeliveredBytes: sums[deliveredBytes], UploadBytes: sums[uploadBytes],
			StarvingCount: sums[starvingAttendees], RefusalCount: sums[rescueRefusals], StaleRequests: sums[staleRequests],
		}
	}
	return points
}

func (meeting *Meeting) measureRecoveries(audiences []*audience) []EventResult {
	events := meeting.config.Plan.Events
	results := make([]EventResult, len(events))
	for index, event := range events {
		origin := event.Start
		if event.Action == scenario.ActionPartition || event.Action == scenario.ActionRestartSpeaker {
			origin = min(event.End, meeting.measured.End)
		}
		horizon := Period{origin, min(origin+recoveryHorizon, meeting.measured.End)}
		for _, other := range events {
			if other.Start > origin {
				horizon.End = min(horizon.End, other.Start)
			}
		}
		recoveredAt := origin
		for _, selected := range audiences {
			recoveredAt = max(recoveredAt, selected.findLastBadSecond(event.Start, horizon))
		}
		results[index] = EventResult{Action: string(event.Action), AtSeconds: event.At.Seconds(), RecoverySeconds: (recoveredAt - origin).Seconds()}
	}
	return results
}

// findLastBadSecond returns the end of the last second in horizon that is bad compared with the time
// before eventStart, or 0. Without a baseline it compares with everything on time.
func (audience *audience) findLastBadSecond(eventStart time.Duration, horizon Period) (end time.Duration) {
	meeting := audience.meeting
	eventSecond := meeting.getSecond(eventStart)
	baseline := audience.sums.sumSeconds(max(eventSecond-baselineSeconds, 0), eventSecond)
	isBelowBaseline := func(sums *counters, onTime, owed int, share Figure) bool {
		mean := getRatio(baseline[onTime], baseline[owed])
		if mean.IsMissing() {
			mean = 1
		}
		return getRatio(sums[onTime], sums[owed]) < share*mean
	}
	for second := meeting.getSecond(horizon.Start); second < meeting.endSecond && meeting.getSecondPeriod(second).Start < horizon.End; second++ {
		if sums := &audience.sums.Seconds[second]; isBelowBaseline(sums, audioOnTime, audioOwed, badAudioShare) || isBelowBaseline(sums, mainOnTime, mainOwed, badMainShare) {
			end = min(meeting.getSecondPeriod(second).End, horizon.End)
		}
	}
	return end
}
