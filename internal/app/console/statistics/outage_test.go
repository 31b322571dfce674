package statistics_test

import (
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/server/cell"
)

func TestOutageOfAllServersIsAGapAndAWarning(t *testing.T) {
	ann := cell.Attendee{Subject: "ann"}
	before, after := newRun("europe-1", startSecond), newRun("europe-1", startSecond+60)
	before.addSeconds(20, ann)
	after.addSeconds(20, ann)
	report := buildReport(before, after)
	if len(report.Warnings) != 1 || !strings.Contains(report.Warnings[0], "No server of europe has figures for 40 s") {
		t.Errorf("warnings are %q, expected one that names 40 s", report.Warnings)
	}
	if !strings.Contains(strings.Join(report.Warnings, ""), "count that time as missed") {
		t.Errorf("warnings are %q, expected them to say that the shares include the outage", report.Warnings)
	}
	checkGap(t, report.Timeline, 1, 40)
}

// checkGap fails unless all points have attendeeCount, and one of them follows a gap of gapSeconds, rounded up to whole steps.
func checkGap(t *testing.T, points []statistics.Point, attendeeCount, gapSeconds float64) {
	t.Helper()
	const stepSeconds = 2
	var distances []float64
	for index, point := range points {
		if point.AttendeeCount != attendeeCount {
			t.Errorf("point %d has %v attendees, expected %v", index, point.AttendeeCount, attendeeCount)
		}
		if point.IsAfterGap {
			distances = append(distances, point.Time-points[index-1].Time)
		}
	}
	if len(distances) != 1 || distances[0] < gapSeconds || distances[0] > gapSeconds+3*stepSeconds {
		t.Errorf("the points around the gaps are %v s apart, expected one gap of %v s", distances, gapSeconds)
	}
}

func TestTimeFromAKilledServersLastFiguresToTheFailoverIsAGap(t *testing.T) {
	ann, bob := cell.Attendee{Subject: "ann"}, cell.Attendee{Subject: "bob"}
	killed, survivor := newRun("europe-1", startSecond), newRun("europe-2", startSecond)
	killed.addSeconds(20, ann)
	survivor.addSeconds(32, bob)
	survivor.addSeconds(20, ann, bob)
	report := buildReport(killed, survivor)
	checkGap(t, report.Timeline, 2, 12)
	if expected := "Server europe-1 has no figures for 12 s"; len(report.Warnings) != 1 || !strings.Contains(report.Warnings[0], expected) {
		t.Errorf("warnings are %q, expected one with %q", report.Warnings, expected)
	}
	projection := statistics.Projection{IsTimelineOnly: true}
	checkGap(t, statistics.BuildTimeline([]*statistics.Part{killed.GetPart(projection), survivor.GetPart(projection)}, statistics.Scope{Region: "europe"}, 0.25), 2, 12)
}

func TestDepartureFromARunningServerIsNoGap(t *testing.T) {
	ann, server := cell.Attendee{Subject: "ann"}, newRun("europe-1", startSecond)
	server.addSeconds(10, ann)
	server.addSeconds(10)
	server.addSeconds(10, ann)
	points := buildReport(server).Timeline
	if slices.ContainsFunc(points, func(point statistics.Point) bool { return point.IsAfterGap }) ||
		!slices.ContainsFunc(points, func(point statistics.Point) bool { return point.AttendeeCount == 0 }) {
		t.Errorf("the points are %+v, expected an audience of 0 and no gap", points)
	}
}

func TestAbsentAudienceAndFailoverAreNoOutage(t *testing.T) {
	ann := cell.Attendee{Subject: "ann"}
	first, second := newRun("europe-1", startSecond), newRun("europe-2", startSecond)
	first.addSeconds(20, ann)
	second.addSeconds(60)
	second.addSeconds(20, ann)
	if warnings := buildReport(first, second).Warnings; len(warnings) > 0 {
		t.Errorf("warnings are %q, expected none", warnings)
	}
}

func TestOutageWarningNamesTheRegionThatTheAttendeesUsed(t *testing.T) {
	ann, bob, eve := cell.Attendee{Subject: "ann"}, cell.Attendee{Subject: "bob"}, cell.Attendee{Subject: "eve"}
	const prefix = "No server of europe has figures for 40 s from 2027-01-15T08:00:21Z"
	const fallback = " used the servers of america, for 36 s on average, and the figures of america include them."
	const loss = " probably received nothing. The on-time shares count that time as missed for agents that reconnected."
	testCases := []struct {
		name     string
		guests   []cell.Attendee
		expected string
	}{
		{"all", []cell.Attendee{ann, bob}, prefix + ". 2 of its 2 attendees" + fallback},
		{"some", []cell.Attendee{ann}, prefix + ". 1 of its 2 attendees" + fallback + " The others" + loss},
		{"none", nil, prefix + ", so its attendees" + loss},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			before, after, host := newRun("europe-1", startSecond), newRun("europe-1", startSecond+60), newRun("america-1", startSecond)
			host.Recorder = statistics.NewRecorder(period, nil, "america", "america-1")
			before.addSeconds(20, ann, bob)
			after.addSeconds(20, ann, bob)
			// Neither the host's own attendee nor a presence outside the outage counts.
			host.addSeconds(10, eve, bob)
			host.addSeconds(14, eve)
			host.addSeconds(46, append(testCase.guests, eve)...)
			host.addSeconds(10, eve)
			if warnings := buildReport(before, after, host).Warnings; !slices.Equal(warnings, []string{testCase.expected}) {
				t.Errorf("warnings are %q, expected only %q", warnings, testCase.expected)
			}
		})
	}
}
