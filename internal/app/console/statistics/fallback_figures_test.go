package statistics_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// A server samples the attendees of its guest cells with its own. A fix must add their region to this fixture.
func TestAttendeeInAFallbackRegionCountsOnlyInTheirOwn(t *testing.T) {
	ann, eve := cell.Attendee{Subject: "ann"}, cell.Attendee{Subject: "eve"}
	home, host := newRun("europe-1", startSecond), newRun("america-1", startSecond)
	host.Recorder = statistics.NewRecorder(period, nil, "america", "america-1")
	home.addSeconds(20, ann)
	host.addSeconds(20, eve)
	host.addSeconds(40, eve, ann)
	rows := buildReport(home, host).Rows
	index := slices.IndexFunc(rows, func(row statistics.Row) bool { return row.Region == "america" && row.Site == nil })
	if index < 0 {
		t.Fatalf("the rows are %+v, expected one for america", rows)
	}
	if bug := knownbug.ExpectFailure(t, "n-report1", "^PersonCount of america is 2,"); rows[index].PersonCount != 1 {
		bug.Errorf("PersonCount of america is %d, expected 1", rows[index].PersonCount)
	}
}
