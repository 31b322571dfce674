package statistics_test

import (
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/server/cell"
)

func TestAttendeeInAFallbackRegionCountsOnlyInTheirOwn(t *testing.T) {
	ann, eve := cell.Attendee{Subject: "ann"}, cell.Attendee{Subject: "eve"}
	home, host := newRun("europe-1", startSecond), newRun("america-1", startSecond)
	host.Recorder = statistics.NewRecorder(period, nil, "america", "america-1")
	guests := newRun("america-1", startSecond)
	guests.Recorder = host.NewGuestRecorder("europe")
	home.addSeconds(20, ann)
	host.addSeconds(60, eve)
	guests.addSeconds(20)
	guests.addSeconds(40, ann)
	report := buildReport(home, host, guests)
	if expected := "used the servers of america, for 40 s on average, and the figures of europe include them."; len(report.Warnings) != 1 || !strings.HasSuffix(report.Warnings[0], expected) {
		t.Errorf("the warnings are %q, expected one that ends with %q", report.Warnings, expected)
	}
	if actual := report.Attendees; len(actual) != 2 || actual[1].Region != "europe" || actual[1].Seconds != 60 {
		t.Errorf("the attendees are %+v, expected eve, and ann for 60 s in europe", actual)
	}
	rows := report.Rows
	index := slices.IndexFunc(rows, func(row statistics.Row) bool { return row.Region == "america" && row.Site == nil })
	if index < 0 {
		t.Fatalf("the rows are %+v, expected one for america", rows)
	}
	if rows[index].PersonCount != 1 {
		t.Errorf("PersonCount of america is %d, expected 1", rows[index].PersonCount)
	}
}
