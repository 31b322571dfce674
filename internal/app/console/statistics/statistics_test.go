package statistics_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/testbed/testutil"
)

const startSecond = 1_800_000_001

var (
	period        = statistics.Period{Meeting: "q1"}
	discardLogger = slog.New(slog.DiscardHandler)
)

// run feeds a Recorder. Each second, each attendee plays 1,000 bytes and 9 of 10 audio chunks, and costs 100 bytes.
type run struct {
	*statistics.Recorder
	second, tick int64
	pages        []cell.Attendee
	isLive       bool
	health       recording.Health
	counters     cell.Statistics
}

func newRun(server string, second int64) *run {
	recorder := statistics.NewRecorder(period, []string{"europe"}, "europe", server)
	return &run{Recorder: recorder, second: second, isLive: true, health: recording.Healthy}
}

func (server *run) addSeconds(count int, attendees ...cell.Attendee) {
	for range count {
		sites := server.counters.Sites
		for _, attendee := range attendees {
			index := slices.IndexFunc(sites, func(site cell.SiteStatistics) bool { return site.Name == attendee.Site })
			if index < 0 {
				index, sites = len(sites), append(sites, cell.SiteStatistics{Name: attendee.Site})
			}
			site := &sites[index]
			site.DeliveredBytes, site.EgressBytes = site.DeliveredBytes+1000, site.EgressBytes+90
			site.Playout.Add(owed.Counts{AudioOwedChunks: 10, AudioOnTimeChunks: 9})
			server.counters.EgressBytes += 100
		}
		server.counters.Sites = sites
		server.counters.OwedToEach.AudioOwedChunks += 10
		server.AddSample(statistics.Sample{
			Second: server.second, Tick: server.tick, Cells: []cell.Statistics{server.counters}, Attendees: attendees, Pages: server.pages,
			IsLive: server.isLive, Recording: server.health,
		})
		server.second, server.tick = server.second+1, server.tick+1
	}
}

func buildReport(runs ...*run) *statistics.Report {
	var parts []*statistics.Part
	for _, server := range runs {
		parts = append(parts, server.GetPart(statistics.Projection{}))
	}
	return statistics.BuildReport(period, parts, 0.25)
}

func readCSV(t *testing.T, report *statistics.Report, name string) [][]string {
	t.Helper()
	var output bytes.Buffer
	testutil.CheckNoError(t, statistics.GetCSVWriters()[name](report, &output))
	records, err := csv.NewReader(&output).ReadAll()
	testutil.CheckNoError(t, err)
	return records
}

func TestReportCountsOnlyLiveTimeAndEachPersonOnce(t *testing.T) {
	stayer, leaver := cell.Attendee{Subject: "stayer", Site: "Oslo"}, cell.Attendee{Subject: "leaver", Sharing: cell.UDPBlocked}
	first := newRun("europe-1", startSecond)
	first.isLive = false
	first.addSeconds(50, stayer, leaver, cell.Attendee{Subject: "early"})
	first.isLive = true
	first.addSeconds(10, stayer, leaver)
	first.addSeconds(10, stayer)
	second := newRun("europe-2", first.second)
	second.health, stayer.IsSupplying = recording.DiskSlow, true
	second.addSeconds(5, stayer)
	second.isLive = false
	second.addSeconds(5, stayer)

	report := buildReport(first, second)
	expected := [][]string{
		{"total", "", "", "2", "2", "35000", "3500", "0.1", "0.9", "", "", "0", "europe-2: disk slow for 5 s", "0", "1", "0", "0", "0", "0", "0", "0", "1", "0", "", "", "", ""},
		{"region", "europe", "", "2", "2", "35000", "3500", "0.1", "0.9", "", "", "0", "europe-2: disk slow for 5 s", "0", "1", "0", "0", "0", "0", "0", "0", "1", "0", "", "", "", ""},
		{"site", "europe", "", "1", "1", "10000", "900", "0.09", "0.9", "", "", "0", "", "0", "1", "0", "0", "0", "0", "0", "0", "0", "0", "", "", "", ""},
		{"site", "europe", "Oslo", "1", "1", "25000", "2250", "0.09", "0.9", "", "", "0", "", "0", "0", "0", "0", "0", "0", "0", "0", "1", "0", "", "", "", ""},
	}
	if actual := readCSV(t, report, "sites.csv")[1:]; !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("sites.csv is\n%q, expected\n%q", actual, expected)
	}
	if actual := report.End.Sub(report.Start).Seconds(); actual != 25 {
		t.Errorf("duration is %v s, expected 25", actual)
	}
	if actual := report.Attendees[1]; actual.Seconds != 25 || actual.SupplyingSeconds != 5 {
		t.Errorf("attendee is %+v, expected 25 s on two servers, 5 of them supplying", actual)
	}
}

func TestEgressWithoutAnAudienceStartsNoReport(t *testing.T) {
	server := newRun("europe-1", startSecond)
	server.counters.EgressBytes = 540
	server.addSeconds(2)
	if header := server.GetHeader(); header.FirstSecond != 0 || len(buildReport(server).Rows) > 0 {
		t.Errorf("header is %+v, expected a part without samples", header)
	}
}

func TestReportGivesTheLongestReasonForNotSharing(t *testing.T) {
	server := newRun("europe-1", startSecond)
	var attendees []cell.Attendee
	for sharing := range cell.Sharing(cell.SharingCount) {
		attendees = append(attendees, cell.Attendee{Subject: fmt.Sprint(int(sharing)), Sharing: sharing})
	}
	server.addSeconds(1, cell.Attendee{Subject: "0", Sharing: cell.UserDeclined}, cell.Attendee{Subject: "1"})
	server.addSeconds(2, attendees...)
	for index, record := range readCSV(t, buildReport(server), "attendees.csv")[1:] {
		if expected := strings.Replace(cell.Sharing(index).String(), "can_share", "not_needed", 1); record[6] != expected || record[7] == "" {
			t.Errorf("record is %q, expected the reason %s and its explanation", record, expected)
		}
	}
}

func TestNamesStayTextInCSV(t *testing.T) {
	server := newRun("europe-1", startSecond)
	server.addSeconds(1, cell.Attendee{Subject: "@SUM(1)", Name: `=HYPERLINK("x"), Jr.`, Site: "+1;2"})
	report := buildReport(server)
	if actual, expected := readCSV(t, report, "attendees.csv")[1][1:4], []string{"'+1;2", "'@SUM(1)", `'=HYPERLINK("x"), Jr.`}; !slices.Equal(actual, expected) {
		t.Errorf("cells are %q, expected %q", actual, expected)
	}
	if actual := readCSV(t, report, "sites.csv")[3][2]; actual != "'+1;2" {
		t.Errorf("site is %q, expected it to be escaped", actual)
	}
}

func TestLongTimelineStaysBoundedAndExact(t *testing.T) {
	const seconds = 3*3600 + 7
	long, short := newRun("europe-1", startSecond), newRun("europe-2", startSecond+seconds)
	long.addSeconds(seconds, cell.Attendee{Subject: "a"})
	short.addSeconds(100, cell.Attendee{Subject: "a"})
	report := buildReport(long, short)
	if len(report.Timeline) > 365 || report.Total.DeliveredBytes != 1000*(seconds+100) {
		t.Errorf("report has %d points and %d bytes, expected at most 365 and %d", len(report.Timeline), report.Total.DeliveredBytes, 1000*(seconds+100))
	}
	for _, point := range report.Timeline {
		if point.AttendeeCount != 1 || point.EgressRate != 800 || point.CapRate != 16_002_000 {
			t.Fatalf("point is %+v, expected 1 attendee, 800 bit/s and the floor as the cap", point)
		}
	}
}
