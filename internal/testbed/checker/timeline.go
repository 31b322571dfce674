package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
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
			ControlBytes: sums[controlBytes], TCPBytes: sums[tcpBytes], SessionlessBytes: sums[sessionlessBytes], StatusBytes: sums[statusBytes],
			PrimaryAudioBytes: sums[primaryAudioBytes],
			AudioOwedCount:    sums[audioOwed], MainOwedCount: sums[mainOwed], ThumbnailOwedCount: sums[thumbnailOwed],
			CollateralAudioLoss: getRatio(sums[unstalledAudioMissed], sums[unstalledAudioOwed]), UnstalledAudioOwedCount: sums[unstalledAudioOwed],
		}
		if audience.region != scenario.Any && second >= audience.meeting.firstSecond {
			points[second].DueCounts = audience.getDueCounts(audience.region, second)
		}
	}
	return points
}

func listRecoveryHorizons(runPlan *plan.Plan) []Period {
	horizons := make([]Period, len(runPlan.Events))
	for index, event := range runPlan.Events {
		origin := event.Start
		if event.Action == scenario.ActionPartition || event.Action == scenario.ActionRestartSpeaker {
			origin = min(event.End, runPlan.End)
		}
		horizons[index] = Period{origin, min(origin+recoveryHorizon, runPlan.End)}
		for _, other := range runPlan.Events {
			if other.Start > origin {
				horizons[index].End = min(horizons[index].End, other.Start)
			}
		}
	}
	return horizons
}

// isInFlightAtEvent reports whether an event starts between the slot at index and its deadline.
func (meeting *Meeting) isInFlightAtEvent(kind media.Kind, index int) bool {
	captureTime := time.Duration(index) * meeting.intervals[kind]
	next, _ := slices.BinarySearch(meeting.eventStarts, captureTime+1)
	return next < len(meeting.eventStarts) && meeting.eventStarts[next] <= captureTime+PlayDeadline
}

func (evaluation *evaluation) measureRecoveries(audiences []*audience) []EventResult {
	events := evaluation.meeting.config.Plan.Events
	results := make([]EventResult, len(events))
	for index, event := range events {
		horizon := evaluation.meeting.recoveryHorizons[index]
		recoveredAt := horizon.Start
		for _, selected := range audiences {
			recoveredAt = max(recoveredAt, selected.findLastBadSecond(event.Start, horizon))
		}
		results[index] = EventResult{Action: string(event.Action), AtSeconds: event.At.Seconds(), RecoverySeconds: (recoveredAt - horizon.Start).Seconds()}
		results[index].IsUnrecovered = recoveredAt > horizon.Start && recoveredAt == horizon.End
	}
	for _, record := range evaluation.summary.Attendees {
		for index, loss := range record.EventAudioLosses {
			result := &results[index]
			result.LongestAudioGap, result.MaxAudioLoss = max(result.LongestAudioGap, loss.LongestGap.Milliseconds()), max(result.MaxAudioLoss, loss.Total.Milliseconds())
		}
	}
	return results
}

// getInFlightAtEvent returns the audio and main video counters of what was captured before an event and due after its start.
func (sums *counters) getInFlightAtEvent() (inFlight counters) {
	copy(inFlight[audioOwed:], sums[audioOwedAtEvent:mainOnTimeAtEvent+1])
	return inFlight
}

func (sums *counters) subtractCounters(other *counters) {
	for index, count := range other {
		sums[index] -= count
	}
}

// findLastBadSecond returns the end of the last second in horizon that is bad compared with the time
// before eventStart, or 0. Without a baseline it compares with everything on time.
func (audience *audience) findLastBadSecond(eventStart time.Duration, horizon Period) (end time.Duration) {
	meeting := audience.meeting
	eventSecond := meeting.getSecond(eventStart)
	baseline := audience.sums.sumSeconds(max(eventSecond-baselineSeconds, 0), eventSecond)
	// What was in flight at this event is its loss, and must not lower the baseline.
	var inFlight counters
	if eventSecond > 0 {
		inFlight = audience.sums.Seconds[eventSecond-1].getInFlightAtEvent()
		baseline.subtractCounters(&inFlight)
	}
	isBelowBaseline := func(sums *counters, onTime, owed int, share Figure) bool {
		mean := getRatio(baseline[onTime], baseline[owed])
		if mean.IsMissing() {
			mean = 1
		}
		return getRatio(sums[onTime], sums[owed]) < share*mean
	}
	isBad := func(sums *counters) bool {
		return isBelowBaseline(sums, audioOnTime, audioOwed, badAudioShare) || isBelowBaseline(sums, mainOnTime, mainOwed, badMainShare)
	}
	for second := meeting.getSecond(horizon.Start); second < meeting.endSecond && meeting.getSecondPeriod(second).Start < horizon.End; second++ {
		sums := audience.sums.Seconds[second]
		if meeting.getSecondPeriod(second).Start >= eventStart {
			// What was in flight when the next event started says nothing about this one.
			nextInFlight := sums.getInFlightAtEvent()
			sums.subtractCounters(&nextInFlight)
		}
		if isBad(&sums) || second == eventSecond && isBad(&inFlight) {
			end = min(meeting.getSecondPeriod(second).End, horizon.End)
		}
	}
	return end
}
