package statistics_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/testutil"
)

func loadReport(store *statistics.Store) *statistics.Report {
	var parts []*statistics.Part
	for _, header := range store.GetInventory().Headers {
		if part, err := store.LoadPart(header.PartID, statistics.Projection{}); err == nil {
			parts = append(parts, part)
		}
	}
	return statistics.BuildReport(period, parts, 0.25)
}

func TestStoreKeepsTheLatestVersion(t *testing.T) {
	directory, server := filepath.Join(t.TempDir(), "reports"), newRun("europe-1", startSecond)
	server.addSeconds(1, cell.Attendee{Subject: "a"})
	older := server.GetPart(statistics.Projection{})
	server.addSeconds(1, cell.Attendee{Subject: "a"})
	testutil.CheckNoError(t, statistics.OpenStore(directory, discardLogger).SavePart(server.GetPart(statistics.Projection{})))
	store := statistics.OpenStore(directory, discardLogger)
	testutil.CheckNoError(t, store.SavePart(older))
	if actual := loadReport(store).Total.DeliveredBytes; actual != 2000 {
		t.Errorf("delivered bytes are %d, expected 2000", actual)
	}
}

func TestChangedDigitIsFoundAndACopyReplacesIt(t *testing.T) {
	directory, server := t.TempDir(), newRun("europe-1", startSecond)
	server.addSeconds(1, cell.Attendee{Subject: "a"})
	store, part := statistics.OpenStore(directory, discardLogger), server.GetPart(statistics.Projection{})
	testutil.CheckNoError(t, store.SavePart(part))
	path := filepath.Join(directory, string(part.GetFileKey())+".report")
	contents, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(path, bytes.Replace(contents, []byte(",1000,"), []byte(",3000,"), 1), 0o600))
	store.VerifyNextFile()
	for _, checked := range []*statistics.Store{store, statistics.OpenStore(directory, discardLogger)} {
		if inventory := checked.GetInventory(); len(inventory.Headers) > 0 || len(inventory.Damaged) != 1 {
			t.Errorf("inventory is %+v, expected one damaged file", inventory)
		}
	}
	testutil.CheckNoError(t, store.SavePart(part))
	if actual := loadReport(store).Total.DeliveredBytes; actual != 1000 || len(store.GetInventory().Damaged) > 0 {
		t.Errorf("delivered bytes are %d with inventory %+v, expected 1000 and no damage", actual, store.GetInventory())
	}
}

func readStoredPart(tb testing.TB) (name string, contents []byte) {
	tb.Helper()
	paths, err := filepath.Glob("testdata/version1/*")
	if err == nil {
		contents, err = os.ReadFile(paths[0])
	}
	testutil.CheckNoError(tb, err)
	return filepath.Base(paths[0]), contents
}

func TestVersion1OpensWholeAndSurvivesACopy(t *testing.T) {
	original, copied := statistics.OpenStore("testdata/version1", discardLogger), statistics.OpenStore(t.TempDir(), discardLogger)
	part, err := original.LoadPart(original.GetInventory().Headers[0].PartID, statistics.Projection{})
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, copied.SavePart(part))
	expected := []string{
		"total", "", "", "2", "2", "6000", "600", "0.1", "0.9", "", "0", "0", "europe-1: disk slow for 3 s",
		"0", "0", "0", "0", "0", "1", "0", "0", "1",
	}
	for _, store := range []*statistics.Store{original, copied} {
		report := loadReport(store)
		actual := readCSV(t, report, "sites.csv")[1]
		if !slices.Equal(actual[:len(expected)], expected) || !strings.Contains(actual[len(expected)+1], "lacks the producers' actions") {
			t.Errorf("total is %q, expected %q and a warning about the actions", actual, expected)
		}
		if len(report.Attendees) != 2 || report.Attendees[0].Seconds != 3 || report.Attendees[1].SupplyingSeconds != 3 {
			t.Errorf("attendees are %+v, expected two with 3 s each", report.Attendees)
		}
	}
}

func TestReportOfTheReleasedServerOpensWhole(t *testing.T) {
	const directory = "../../../testbed/systemtest/testdata/version1/deployment/servers/europe-1/data/reports"
	report := loadReport(statistics.OpenStore(directory, discardLogger))
	expectedTotal := []string{"total", "", "", "1", "1", "9736", "41744", "4.287592", "1", "1", "0", "0", "", "1"}
	if actual := readCSV(t, report, "sites.csv")[1][:len(expectedTotal)]; !slices.Equal(actual, expectedTotal) {
		t.Errorf("total is %q, expected %q", actual, expectedTotal)
	}
	expectedAttendee := []string{"europe", "", "attendee@example.com", "Test attendee", "4", "0", "not_needed"}
	if actual := readCSV(t, report, "attendees.csv")[1][:len(expectedAttendee)]; !slices.Equal(actual, expectedAttendee) {
		t.Errorf("attendee is %q, expected %q", actual, expectedAttendee)
	}
}

func TestStoreNamesAnUnknownVersion(t *testing.T) {
	name, contents := readStoredPart(t)
	directory, log := t.TempDir(), &bytes.Buffer{}
	contents = bytes.Replace(contents, []byte(`"version":1`), []byte(`"version":3`), 1)
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
	headers := statistics.OpenStore(directory, slog.New(slog.NewTextHandler(log, nil))).GetInventory().Headers
	if len(headers) > 0 || !strings.Contains(log.String(), "version is 3, expected 2") {
		t.Errorf("headers are %v and the log is %q, expected none and the version", headers, log)
	}
}

func FuzzStoredPart(f *testing.F) {
	name, contents := readStoredPart(f)
	f.Add(contents)
	f.Add([]byte(strings.NewReplacer(`"version":1`, `"version":2`, `"name"`, `"spans":[[0,2]],"name"`).Replace(string(contents))))
	f.Fuzz(func(t *testing.T, data []byte) {
		directory := t.TempDir()
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
		report := loadReport(statistics.OpenStore(directory, discardLogger))
		expectedCount := max(len(report.Attendees), min(len(report.Warnings), 1))
		if records := readCSV(t, report, "attendees.csv"); len(records) != 1+expectedCount {
			t.Errorf("attendees.csv has %d records, expected a header and %d", len(records), expectedCount)
		}
	})
}

func TestFileOfAnInterruptedSaveIsRemoved(t *testing.T) {
	directory := t.TempDir()
	store := statistics.OpenStore(directory, discardLogger)
	for name, removeFile := range map[string]func(){
		"a deletion": func() { testutil.CheckNoError(t, store.RemovePeriod(period)) },
		"a check":    store.VerifyNextFile,
	} {
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, ".replace-"+period.Meeting+"+00.report"), []byte("ann@example.com"), 0o600))
		removeFile()
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("after %s the directory has %v with the error %v, expected no file", name, entries, err)
		}
	}
}
