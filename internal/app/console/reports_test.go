package console_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func listReportFiles(t *testing.T, node *consoletest.Node, meeting string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.Directory, meeting+"+*"))
	testutil.CheckNoError(t, err)
	return paths
}

// hasListedAllFiles reports whether node offers each report file of consoletest.Meeting in its directory.
// A new file is visible there before the directory is synchronized, and node lists it only after that.
func hasListedAllFiles(t *testing.T, node *consoletest.Node) bool {
	t.Helper()
	return len(node.Console.ListReportKeys(consoletest.Meeting)) == len(listReportFiles(t, node, consoletest.Meeting))
}

// readSequences returns the version of each part of period that node has stored.
func readSequences(node *consoletest.Node, period statistics.Period) map[statistics.PartID]uint64 {
	sequences := map[statistics.PartID]uint64{}
	for _, header := range statistics.OpenStore(node.Directory, slog.New(slog.DiscardHandler)).GetInventory().Headers {
		if header.Period == period {
			sequences[header.PartID] = header.Sequence
		}
	}
	return sequences
}

func TestEarlierMeetingKeepsItsActionsAndSurvivesEmptyDisksInTurn(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	nodes, earlier := deployment.Nodes, statistics.Period{Meeting: consoletest.Meeting}
	client := deployment.GetClient(0, auth.Claims{Subject: "operator", Role: auth.Operator})
	_, err := nodes[0].Server.SubmitAction("producer", control.Action{Kind: control.SetBanner, Text: "Welcome"})
	testutil.CheckNoError(t, err)
	waitForAudience(t, client)
	expectedBytes := removeAttendees(t, client, 0, nodes...)
	deployment.StartNextMeeting("next")
	fetchEarlier := func() *statistics.Report {
		report, err := client.FetchReport(t.Context(), earlier)
		testutil.CheckNoError(t, err)
		return report
	}

	asia := nodes[2:]
	for _, node := range asia {
		// A copy from before the restart lacks the last seconds, so the number of files does not show that a part is safe.
		testutil.WaitUntil(t, "both servers of asia hold the last version of both parts", func() bool {
			sequences := readSequences(asia[0], earlier)
			return len(sequences) == 2 && maps.Equal(sequences, readSequences(asia[1], earlier)) && hasListedAllFiles(t, asia[0]) && hasListedAllFiles(t, asia[1])
		})
		node.Stop()
		node.Directory = t.TempDir()
		node.Start()
	}
	report := fetchEarlier()
	if report.Total.DeliveredBytes != expectedBytes || len(report.Warnings) > 0 || len(report.Log) != 1 || report.Log[0].Text != "Welcome" {
		t.Errorf("report has %d bytes, warnings %q and log %+v, expected %d, none and the banner",
			report.Total.DeliveredBytes, report.Warnings, report.Log, expectedBytes)
	}

	for _, node := range asia {
		node.Stop()
	}
	for _, node := range asia {
		for _, path := range listReportFiles(t, node, earlier.Meeting) {
			testutil.CheckNoError(t, os.Truncate(path, 100))
		}
		node.Start()
	}
	warnings := strings.Join(fetchEarlier().Warnings, " ")
	if !strings.Contains(warnings, "Region asia is missing") || !strings.Contains(warnings, "is damaged") {
		t.Errorf("after damage to every copy, warnings are %q, expected the region and the damage", warnings)
	}
}

func TestSearchPutsTheExactMatchFirstAndTellsWhatItOmits(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	client := deployment.GetClient(0, producer)
	deployment.Nodes[1].Stop()
	deployment.Nodes[3].Console.AddPage(auth.Claims{Subject: "li@example.com"}, "")
	for index := range 20 {
		deployment.Nodes[3].Console.AddPage(auth.Claims{Subject: fmt.Sprintf("a%dli@example.com", index)}, "")
	}
	for _, query := range []string{"li@", "LI@example.com"} {
		testutil.WaitUntil(t, "the search for "+query+" is cut off after its best match", func() bool {
			target := client.ServerURL + "/api/console/participants?query=" + query
			response, err := httpapi.SendRequest(t.Context(), client.HTTPClient, http.MethodGet, target, client.Token, nil)
			testutil.CheckNoError(t, err)
			defer response.Body.Close()
			var matches []struct{ Subject string }
			testutil.CheckNoError(t, json.NewDecoder(response.Body).Decode(&matches))
			headers := []string{response.Header.Get("Has-More-Matches"), response.Header.Get("Unanswered-Servers")}
			return len(matches) == 20 && matches[0].Subject == "li@example.com" && slices.Equal(headers, []string{"true", "1"})
		})
	}
}

func TestRemovalReportsAConnectedSubjectWithCapitalLetters(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	client := deployment.GetClient(0, producer)
	deployment.Nodes[3].Console.AddPage(auth.Claims{Subject: "E5678"}, "")
	testutil.WaitUntil(t, "the search finds the page", func() bool {
		var matches []struct{ Subject string }
		testutil.CheckNoError(t, client.Call(t.Context(), http.MethodGet, "console/participants?query=E5678", nil, &matches))
		return len(matches) == 1
	})
	for subject, expected := range map[string]bool{"E5678": true, "E9999": false} {
		outcome, err := client.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: subject})
		testutil.CheckNoError(t, err)
		if *outcome.WasConnected != expected {
			t.Errorf("was_connected of %s is %t, expected %t", subject, *outcome.WasConnected, expected)
		}
		if outcome.IsBlock == expected {
			t.Errorf("is_block of the entry for %s is %t, expected %t", subject, outcome.IsBlock, !expected)
		}
	}
}
