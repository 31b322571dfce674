package statistics_test

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestReplayViewersAreMergedAcrossServersAndErased(t *testing.T) {
	type spans = []statistics.Span
	store, period := statistics.OpenStore(t.TempDir(), slog.New(slog.DiscardHandler)), statistics.Period{Meeting: "q1"}
	first, second := statistics.NewViewerLog("lab", "lab-1"), statistics.NewViewerLog("lab", "lab-2")
	saveLogs := func() {
		for _, log := range []*statistics.ViewerLog{first, second} {
			testutil.CheckNoError(t, log.SaveParts(store, func(period statistics.Period) bool { return period.Meeting == "deleted" }))
		}
	}
	first.AddViewing("q1", statistics.ViewerRecord{Subject: "ann", Name: "=Ann", Spans: spans{{0, 10}}})
	first.AddViewing("q1", statistics.ViewerRecord{Subject: "ann", Name: "=Ann", Spans: spans{{50, 60}, {0, 20}, {9, 3}}})
	second.AddViewing("q1", statistics.ViewerRecord{Subject: "ann", Name: "=Ann", Spans: spans{{0, 20}, {50, 70}}})
	second.AddViewing("q1", statistics.ViewerRecord{Subject: "idle", Spans: spans{{4, 4}}})
	second.AddViewing("deleted", statistics.ViewerRecord{Subject: "bob", Spans: spans{{0, 5}}})
	first.AddViewing("q1", statistics.ViewerRecord{Subject: "eve", Name: "Eve", Spans: spans{{0, 5}}})
	saveLogs()
	testutil.CheckNoError(t, store.ApplyErasures(control.Erasures{control.GetPseudonym("eve"): true}))
	second.AddViewing("q1", statistics.ViewerRecord{Subject: "eve", Name: "Eve", Spans: spans{{3, 7}}})
	saveLogs()

	var parts []*statistics.Part
	for _, header := range store.GetInventory().Headers {
		part, err := store.LoadPart(header.PartID, statistics.Projection{})
		testutil.CheckNoError(t, err)
		parts = append(parts, part)
	}
	report := statistics.BuildReport(period, parts, 0.25)
	expected := []statistics.ViewerRow{{Subject: "ann", Name: "=Ann", Seconds: 40}, {Subject: control.GetPseudonym("eve"), Seconds: 7}}
	if !slices.Equal(report.ReplayViewers, expected) || len(report.Warnings) > 0 {
		t.Errorf("the viewers are %+v with the warnings %q, expected %+v and none", report.ReplayViewers, report.Warnings, expected)
	}
	var file bytes.Buffer
	testutil.CheckNoError(t, statistics.GetCSVWriters()["replay-viewers.csv"](report, &file))
	if !strings.Contains(file.String(), "ann,'=Ann,40,") {
		t.Errorf("the CSV file is %q, expected Ann's name as text and her 40 s", &file)
	}
}
