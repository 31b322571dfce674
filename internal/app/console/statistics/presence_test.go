package statistics_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/server/cell"
)

var ann, bob = cell.Attendee{Subject: "ann", IsSupplying: true}, cell.Attendee{Subject: "bob"}

// checkAnnAndBob expects both to have been present once in each second of a meeting of expectedSeconds.
func checkAnnAndBob(t *testing.T, expectedSeconds uint32, runs ...*run) {
	t.Helper()
	report := buildReport(runs...)
	if seconds := report.End.Sub(report.Start).Seconds(); seconds != float64(expectedSeconds) {
		t.Errorf("duration is %v s, expected %d", seconds, expectedSeconds)
	}
	for _, row := range append(report.Rows, report.Total) {
		if row.PersonCount != 2 || row.PeakCount != 2 || row.AttendeeCount != 2 {
			t.Errorf("row has %d people, a peak of %d and a mean of %v, expected 2 each", row.PersonCount, row.PeakCount, row.AttendeeCount)
		}
	}
	for _, row := range report.Attendees {
		if row.Seconds != expectedSeconds || row.SupplyingSeconds > expectedSeconds {
			t.Errorf("attendee is %+v, expected %d s present", row, expectedSeconds)
		}
	}
	var parts []*statistics.Part
	var people statistics.People
	for _, server := range runs {
		windows := server.GetWindows()
		parts, people = append(parts, server.GetPart(statistics.Projection{IsTimelineOnly: true})), append(people, windows.GetPeople()...)
	}
	for _, point := range append(statistics.BuildTimeline(parts, statistics.Scope{}, 0.25), report.Timeline...) {
		if point.AttendeeCount != 2 {
			t.Errorf("audience at %v is %v, expected 2", point.Time, point.AttendeeCount)
		}
	}
	if counts := people.CountBySharing(); counts != [cell.SharingCount]int{cell.CanShare: 2} {
		t.Errorf("live audience by sharing is %v, expected 2 who can share", counts)
	}
}

func TestSeveralDevicesOfOnePersonCountOnce(t *testing.T) {
	first, second, browser := newRun("europe-1", startSecond), newRun("europe-2", startSecond+5), cell.Attendee{Subject: "ann", Sharing: cell.NoAgent}
	first.addSeconds(20, browser, ann, ann, bob)
	second.addSeconds(15, browser)
	checkAnnAndBob(t, 20, first, second)
}

func TestPeopleCountOnceDuringAFailover(t *testing.T) {
	first, second := newRun("europe-1", startSecond), newRun("europe-2", startSecond+10)
	first.addSeconds(14, ann, bob)
	second.addSeconds(10, ann, bob)
	checkAnnAndBob(t, 20, first, second)
}

func TestStepOfTheCalendarClockChangesNoFigure(t *testing.T) {
	for _, stepSeconds := range []int64{-15, 3600} {
		first, second := newRun("europe-1", startSecond), newRun("europe-2", startSecond)
		first.addSeconds(20, ann, bob)
		second.addSeconds(20)
		first.second, second.second = first.second+stepSeconds, second.second+stepSeconds
		first.addSeconds(10, ann)
		second.addSeconds(10, bob)
		checkAnnAndBob(t, 30, first, second)
	}
}

func TestPageThatNoCellFeedsIsPresentAndMissesWhatIsOwed(t *testing.T) {
	server := newRun("europe-1", startSecond)
	server.pages, server.isLive = []cell.Attendee{{Subject: "bob", Sharing: cell.NoAgent}, {Subject: "carl", Sharing: cell.NoAgent}}, false
	server.addSeconds(30)
	if windows := server.GetWindows(); windows.GetPeople().CountBySharing()[cell.NoAgent] != 2 {
		t.Errorf("live audience before the start is %v, expected 2 without the agent", windows.GetPeople().CountBySharing())
	}
	server.isLive = true
	server.addSeconds(14, bob)
	server.counters.Sites[0].Sent.AudioOwedChunks, server.counters.Sites[0].Sent.AudioOnTimeChunks = 300, 300
	server.addSeconds(1, bob)
	// Bob plays 9 of 10 chunks in 15 s. Carl misses 10 in each second after his first 5, and other WHEP viewers were sent 300.
	if total := buildReport(server).Total; total.PeakCount != 2 || *total.AudioOnTime != 135.0/150 || *total.WHEPAudioSent != 300.0/400 {
		t.Errorf("total has a peak of %d, %v of its audio on time and %v sent, expected 2, 0.9 and 0.75", total.PeakCount, *total.AudioOnTime, *total.WHEPAudioSent)
	}
}

func TestCountsStoredWithoutTheWHEPCountsKeepTheirFigures(t *testing.T) {
	var counts statistics.Counts
	if err := json.Unmarshal([]byte("[5,0,1000,100,0,200,150,4000,2000,4000]"), &counts); err != nil {
		t.Fatal(err)
	}
	if figures := counts.GetFigures(1); *figures.AudioOnTime != 0.75 || *figures.VideoOnTime != 0.5 || figures.WHEPAudioSent != nil {
		t.Errorf("figures are %+v, expected 0.75 of the audio and 0.5 of the video on time, and no WHEP share", figures)
	}
}

func TestBothFilesNameAMissingRegion(t *testing.T) {
	server := newRun("europe-1", startSecond)
	server.Recorder = statistics.NewRecorder(period, []string{"asia", "europe", "oceania"}, "europe", "europe-1")
	server.addSeconds(2, ann)
	withoutAudience := newRun("oceania-1", startSecond)
	withoutAudience.Recorder = statistics.NewRecorder(period, nil, "oceania", "oceania-1")
	withoutAudience.addSeconds(2)
	for name := range statistics.GetCSVWriters() {
		records := readCSV(t, buildReport(server, withoutAudience), name)
		warnings := records[1][slices.Index(records[0], "warnings")]
		if !strings.Contains(warnings, "asia") || strings.Contains(warnings, "oceania") {
			t.Errorf("%s starts with %q, expected a warning about asia alone", name, records[:2])
		}
	}
}
