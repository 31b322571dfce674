package statistics_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/owed"
)

var (
	wholeSecond          = owed.Counts{AudioOwedChunks: 50, AudioOnTimeChunks: 50, PictureOwedMilliseconds: 1000, PictureOnTimeMilliseconds: 1000}
	secondWithoutAudio   = owed.Counts{AudioOwedChunks: 50, PictureOwedMilliseconds: 1000, PictureOnTimeMilliseconds: 1000}
	secondWithoutPicture = owed.Counts{AudioOwedChunks: 50, AudioOnTimeChunks: 50, PictureOwedMilliseconds: 1000}
)

func newDevice(subject, site string, firstReport clock.Instant) *cell.Attendee {
	return &cell.Attendee{Subject: subject, Site: site, Delivery: cell.Delivery{FirstReport: firstReport}}
}

func (server *run) addReports(count int, counts owed.Counts, devices ...*cell.Attendee) {
	for range count {
		var attendees []cell.Attendee
		for _, device := range devices {
			device.Delivery.Add(counts)
			attendees = append(attendees, *device)
		}
		server.addSeconds(1, attendees...)
	}
}

func TestSessionIsGoodWithAPromptStartAnd99PercentOfAudioAndPicture(t *testing.T) {
	for name, testCase := range map[string]struct {
		// The device reports counts missedCount times, after wholeCount of 200 seconds.
		wholeCount, missedCount int
		counts                  owed.Counts
		expectedShare           float64
	}{
		"1% of the audio":     {10, 2, secondWithoutAudio, 1},
		"1.5% of the audio":   {10, 3, secondWithoutAudio, 0},
		"1% of the picture":   {10, 2, secondWithoutPicture, 1},
		"1.5% of the picture": {10, 3, secondWithoutPicture, 0},
		"late first audio":    {0, 1, secondWithoutAudio, 0},
		"late first picture":  {0, 1, secondWithoutPicture, 1},
	} {
		server, device := newRun("europe-1", startSecond), newDevice("ann", "", 1)
		server.addReports(testCase.wholeCount, wholeSecond, device)
		server.addReports(testCase.missedCount, testCase.counts, device)
		server.addReports(200-testCase.wholeCount-testCase.missedCount, wholeSecond, device)
		if actual := *buildReport(server).Total.GoodSessionShare; actual != testCase.expectedShare {
			t.Errorf("%s: GoodSessionShare is %v, expected %v", name, actual, testCase.expectedShare)
		}
	}
}

func TestSessionSpansServersAndGapsInTheReports(t *testing.T) {
	first, second := newRun("europe-1", startSecond), newRun("europe-2", startSecond+30)
	before, after := newDevice("ann", "", 1), newDevice("ann", "", 2)
	first.isLive = false
	first.addReports(5, secondWithoutAudio, before)
	first.isLive = true
	first.addReports(10, wholeSecond, before)
	first.addSeconds(5)
	first.addReports(10, wholeSecond, before)
	second.addReports(1, secondWithoutAudio, after)
	second.addReports(79, wholeSecond, after)
	for _, runs := range [][]*run{{first, second}, {second, first}} {
		if actual := *buildReport(runs...).Total.GoodSessionShare; actual != 1 {
			t.Errorf("GoodSessionShare is %v, expected 1, since the failover cost 1 of 100 s and was no start", actual)
		}
	}
	second.addReports(1, secondWithoutAudio, after)
	if actual := *buildReport(first, second).Total.GoodSessionShare; actual != 0 {
		t.Errorf("GoodSessionShare is %v, expected 0 after the loss of 2 of 101 s", actual)
	}
}

func TestEachSiteHasItsShareOfGoodSessions(t *testing.T) {
	server := newRun("europe-1", startSecond)
	devices := []*cell.Attendee{newDevice("ann", "berlin", 1), newDevice("bob", "paris", 1), newDevice("cy", "paris", 1), newDevice("dee", "paris", 1)}
	server.pages = []cell.Attendee{{Subject: "never-served", Site: "paris", Sharing: cell.NoAgent}}
	server.addReports(10, wholeSecond, devices...)
	server.addSeconds(1, cell.Attendee{Subject: "owed-nothing", Site: "rome"})
	records := readCSV(t, buildReport(server), "sites.csv")
	var actual []string
	for _, record := range records[1:] {
		actual = append(actual, record[2]+"="+record[slices.Index(records[0], "good_session_share")])
	}
	if expected := []string{"=0.8", "=0.8", "berlin=1", "paris=0.75", "rome="}; !slices.Equal(actual, expected) {
		t.Errorf("shares are %q, expected %q", actual, expected)
	}
}
