package report_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/report"
)

const markupName = "<b>west</b>"

func newResult() *checker.Result {
	figures := checker.Figures{
		EgressShare: 0.08, AudioOnTime: 0.9995, MainOnTime: 0.999, ThumbnailOnTime: 0.999, PictureOnTime: 1, SavedShare: 1,
		MergeP99: checker.Figure(math.NaN()), EgressByCause: &checker.EgressCauses{Seeds: 0.08},
	}
	weak := figures
	weak.MainOnTime = 0.9
	result := &checker.Result{
		Violations: map[string]int64{"order": 0}, Total: figures, RegionNames: []string{"east", markupName},
		Regions: map[string]checker.Figures{"east": figures, markupName: weak}, ClassNames: []string{"home"}, Classes: map[string]checker.Figures{"home": figures},
		Events: []checker.EventResult{{Action: "leave", AtSeconds: 2, RecoverySeconds: 4}},
	}
	for second := range 5 {
		point := checker.TimelinePoint{Second: second, Region: markupName, MainOnTime: 0.98, AudioOnTime: checker.Figure(math.NaN())}
		result.Timeline, result.TotalTimeline = append(result.Timeline, point), append(result.TotalTimeline, point)
	}
	return result
}

func TestWriteFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	written := report.New(report.Run{Mode: report.ModeSimulation, Scenario: "own", Scale: 1, Settings: []string{"playout.delay=400ms"}}, newResult())
	if err := written.WriteFiles(directory); err != nil {
		t.Fatal(err)
	}
	encoded, _ := os.ReadFile(filepath.Join(directory, "report.json"))
	var keys map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &keys); err != nil {
		t.Fatal(err)
	}
	for key := range strings.FieldsSeq("mode scenario scale seed commit settings valid violations total regions classes events timeline") {
		if keys[key] == nil {
			t.Errorf("report.json lacks the key %q", key)
		}
	}
	read, err := report.ReadFile(filepath.Join(directory, "report.json"))
	if err != nil || read.SettingsByKey["playout.delay"] != "400ms" || !read.Total.MergeP99.IsMissing() || read.Total.EgressShare != 0.08 {
		t.Errorf("ReadFile returned %+v and error %v, expected the written report", read, err)
	}
	page, _ := os.ReadFile(filepath.Join(directory, "report.html"))
	if text := string(page); strings.Contains(text, markupName) || !strings.Contains(text, "&lt;b&gt;west") || strings.Contains(text, "NaN") {
		t.Errorf("report.html is %s, expected the region's name as text and no NaN", page)
	}
}

func TestGetError(t *testing.T) {
	for expected, change := range map[string]func(result *checker.Result){
		"":                      func(result *checker.Result) { result.EmulatorLagP99 = 10 },
		"ran 11 ms late":        func(result *checker.Result) { result.EmulatorLagP99 = 11 },
		"late_audio count is 2": func(result *checker.Result) { result.Violations["late_audio"] = 2 },
	} {
		result := newResult()
		change(result)
		created := report.New(report.Run{Scenario: "rescue-storm"}, result)
		if err := created.GetError(); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("GetError() = %v, expected %q", err, expected)
		}
		var summary bytes.Buffer
		if err := created.WriteSummary(&summary); err != nil || !strings.Contains(summary.String(), expected) || !strings.Contains(summary.String(), "8.00%") {
			t.Errorf("summary is %s with error %v, expected %q and the egress share", &summary, err, expected)
		}
	}
}

func TestTargets(t *testing.T) {
	testCases := []struct {
		scenario       string
		scale          float64
		expectedMissed string
	}{
		{"own", 1, ""},
		{"home-day", 1, "egress_share of total, main_on_time of region " + markupName},
		{"home-day", 0.05, "egress_share of total, main_on_time of region " + markupName},
		{"stale-maps", 0.05, "main_on_time of region " + markupName},
		{"rescue-storm", 1, "egress_share of total, main_on_time of region " + markupName + ", recovery_s of leave at 2 s, merge_p99_ms of total"},
		{"few-agents", 1, ""},
	}
	for _, testCase := range testCases {
		var missed []string
		for _, target := range report.New(report.Run{Scenario: testCase.scenario, Scale: testCase.scale}, newResult()).Targets {
			if !target.IsMet {
				missed = append(missed, target.Key+" of "+target.Scope)
			}
		}
		if actual := strings.Join(missed, ", "); actual != testCase.expectedMissed {
			t.Errorf("%s at scale %g misses %q, expected %q", testCase.scenario, testCase.scale, actual, testCase.expectedMissed)
		}
	}
}

func TestTargetsFromASecondOnWeighEachSecondByWhatWasOwed(t *testing.T) {
	for owedCount, expectedMet := range map[int64]bool{9: true, 11: false} {
		result := newResult()
		result.TotalTimeline = []checker.TimelinePoint{
			{Second: 12, AudioOnTime: 0, AudioOwedCount: 5000}, {Second: 13, AudioOnTime: 0, AudioOwedCount: owedCount},
			{Second: 14, AudioOnTime: 1, AudioOwedCount: 10_000},
		}
		if audio := report.New(report.Run{Scenario: "uplink-outage", Scale: 1}, result).Targets[1]; audio.IsMet != expectedMet {
			t.Errorf("with %d frames missed in second 13 the target is %+v, expected met to be %t", owedCount, audio, expectedMet)
		}
	}
}

func TestRegionOutageRequiresAudioInEachSecondOfTheReturn(t *testing.T) {
	for badSecond, expectedMet := range map[int]bool{64: true, 65: false} {
		result := newResult()
		result.TotalTimeline = []checker.TimelinePoint{{Second: badSecond, AudioOnTime: 0.99, AudioOwedCount: 100}, {Second: 66, AudioOnTime: 1, AudioOwedCount: 100_000}}
		isMet := true
		for _, target := range report.New(report.Run{Scenario: "region-outage", Scale: 1}, result).Targets {
			isMet = isMet && (target.IsMet || target.Key != "audio_on_time")
		}
		if isMet != expectedMet {
			t.Errorf("with 99%% of the audio in second %d the targets of audio are met: %t, expected %t", badSecond, isMet, expectedMet)
		}
	}
}

func TestTargetsOfAPauseHoldForEachSecondOfItsRegion(t *testing.T) {
	for _, test := range []struct {
		region     string
		badSecond  int
		isExpected bool
	}{{"india", 18, true}, {"india", 19, false}, {"europe", 19, true}} {
		result := newResult()
		result.Timeline = []checker.TimelinePoint{
			{Region: test.region, Second: test.badSecond, AudioOnTime: 0.89, AudioOwedCount: 100},
			{Region: "india", Second: 20, AudioOnTime: 1, AudioOwedCount: 100_000},
		}
		if audio := report.New(report.Run{Scenario: "pause-during-move", Scale: 1}, result).Targets[0]; audio.IsMet != test.isExpected {
			t.Errorf("with 89%% of the audio in second %d of %s the target is %+v, expected met to be %t", test.badSecond, test.region, audio, test.isExpected)
		}
	}
}

func TestWriteOverlay(t *testing.T) {
	source := report.New(report.Run{}, newResult())
	series := []report.Series{source.GetSeries("before", ""), source.GetSeries(markupName, markupName)}
	var encoded bytes.Buffer
	if err := report.WriteOverlay(&encoded, []string{"main_on_time", "egress_share"}, series, source.Events); err != nil {
		t.Fatal(err)
	}
	var image struct {
		Titles []string `xml:"g>path>title"`
	}
	expected := strings.Repeat("leave at 2 s,before,"+markupName+",", 2)
	if err := xml.Unmarshal(encoded.Bytes(), &image); err != nil || strings.Join(image.Titles, ",")+"," != expected {
		t.Errorf("the image has the lines %q and error %v, expected %q", image.Titles, err, expected)
	}
	if err := report.WriteOverlay(&encoded, []string{"speed"}, series, nil); err == nil || !strings.Contains(err.Error(), "audio_on_time") {
		t.Errorf("an unknown key returned %v, expected the list of keys", err)
	}
}
