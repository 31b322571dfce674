package console_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func waitForLiveState(t *testing.T, client console.Client, description string, isSatisfied func(console.LiveState) bool) (state console.LiveState) {
	t.Helper()
	testutil.WaitUntil(t, description, func() bool {
		var err error
		state, err = client.FetchLiveState(t.Context())
		testutil.CheckNoError(t, err)
		return isSatisfied(state)
	})
	return state
}

func waitForAudience(t *testing.T, client console.Client) {
	t.Helper()
	waitForLiveState(t, client, "the whole audience is present", func(state console.LiveState) bool { return int(state.Total.AttendeeCount) == smallSpec.AttendeeCount })
}

func fetchReport(t *testing.T, client console.Client) *statistics.Report {
	t.Helper()
	report, err := client.FetchReport(t.Context(), statistics.Period{})
	testutil.CheckNoError(t, err)
	return report
}

func TestLiveStateSumsTheServersThatAnswer(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	client := deployment.GetClient(0, producer)
	const fullRate = 400 * 8 * consoletest.DeliveredBytes
	state := waitForLiveState(t, client, "every window is full", func(state console.LiveState) bool { return state.Total.DeliveredRate == fullRate })
	if total := state.Total; total.AttendeeCount != 400 || *total.EgressShare != 0.06 || total.CapRate != fullRate/4 || *total.AudioOnTime != 1 || *total.VideoOnTime != 0.995 {
		t.Errorf("total is %+v, expected 400 attendees, 6%% egress under a cap of 25%%, all audio and 99.5%% of video", total)
	}
	if sites := state.Regions[1].Sites; len(sites) != 2 || sites[1].Name != "asia office 001" || sites[1].AttendeeCount != 100 {
		t.Errorf("sites of asia are %+v, expected two with 100 attendees each", sites)
	}

	deployment.Nodes[1].Stop()
	deployment.Nodes[2].Freeze()
	deployment.Nodes[3].Server.SetHealth(recording.DiskFailing)
	waitForLiveState(t, client, "two servers are unreachable and one disk fails", func(state console.LiveState) bool {
		europe, asia := state.Regions[0].Servers, state.Regions[1].Servers
		return state.Total.AttendeeCount == 200 && europe[1].State == "unreachable" && asia[0].State == "unreachable" && asia[1].Recording.Health == "disk full or failing"
	})
	deployment.Nodes[1].Start()
	waitForLiveState(t, client, "the restarted server counts again", func(state console.LiveState) bool {
		if state.Total.DeliveredRate > fullRate {
			t.Fatalf("delivered rate is %v, expected at most %v", state.Total.DeliveredRate, fullRate)
		}
		return state.Total.AttendeeCount == 300
	})
}

// removeAttendees returns the bytes that the current runs of nodes have delivered, once the report has them.
func removeAttendees(t *testing.T, client console.Client, earlierBytes uint64, nodes ...*consoletest.Node) uint64 {
	t.Helper()
	for _, node := range nodes {
		earlierBytes += node.Server.RemoveAttendees()
	}
	testutil.WaitUntil(t, "the report has exactly the delivered bytes", func() bool { return fetchReport(t, client).Total.DeliveredBytes == earlierBytes })
	return earlierBytes
}

func TestReportSurvivesRestartsAndALostDisk(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	client, nodes := deployment.GetClient(0, producer), deployment.Nodes
	waitForAudience(t, client)
	expectedBytes := removeAttendees(t, client, 0, nodes...)
	for _, node := range nodes {
		node.Stop()
		node.Start()
	}
	waitForAudience(t, client)
	expectedBytes = removeAttendees(t, client, expectedBytes, nodes...)
	checkReport := func(description string, expectedWarningCount int) {
		t.Helper()
		report := fetchReport(t, client)
		if report.Total.DeliveredBytes != expectedBytes || report.Total.PersonCount != 400 || len(report.Attendees) != 400 || len(report.Warnings) != expectedWarningCount {
			t.Errorf("%s, total is %+v with warnings %q, expected %d bytes, 400 people and %d warnings", description, report.Total, report.Warnings, expectedBytes, expectedWarningCount)
		}
	}
	checkReport("after a restart of all servers", 0)

	hasAllParts := func(node *consoletest.Node) bool {
		var deliveredBytes uint64
		store := statistics.OpenStore(node.Directory, slog.New(slog.DiscardHandler))
		for _, header := range store.GetInventory().Headers {
			if part, err := store.LoadPart(header.PartID, statistics.Projection{}); err == nil {
				deliveredBytes += statistics.BuildReport(part.Period, []*statistics.Part{part}, 0).Total.DeliveredBytes
			}
		}
		return deliveredBytes == fetchReport(t, client).Rows[0].DeliveredBytes && hasListedAllFiles(t, node)
	}
	testutil.WaitUntil(t, "both servers of asia hold all its parts", func() bool { return hasAllParts(nodes[2]) && hasAllParts(nodes[3]) })
	nodes[3].Stop()
	checkReport("with one server down", 1)

	nodes[3].Directory = t.TempDir()
	nodes[3].Start()
	expectedBytes = removeAttendees(t, client, expectedBytes, nodes[3])
	checkReport("after a restart with an empty disk", 0)

	names, err := filepath.Glob(filepath.Join(nodes[0].Directory, "*.report"))
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "europe-2 holds the parts of both runs of both servers", func() bool {
		copies, _ := filepath.Glob(filepath.Join(nodes[1].Directory, "*.report"))
		return len(copies) == 4 && hasListedAllFiles(t, nodes[1])
	})
	for _, name := range names {
		testutil.CheckNoError(t, os.WriteFile(name, []byte("{"), 0o600))
	}
	checkReport("with damaged files on the serving server", 0)
}

func TestSearchFindsParticipantsOfAllServers(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	client := deployment.GetClient(0, producer)
	waitForAudience(t, client)
	for query, expectedCount := range map[string]int{"PERSON-00399": 1, "Ann+%3CPerson-00399@Example.com%3E": 1, "person+39": 11, "": 20, "nobody": 0} {
		var matches []struct{ Subject, Region string }
		testutil.CheckNoError(t, client.Call(t.Context(), http.MethodGet, "console/participants?query="+query, nil, &matches))
		if len(matches) != expectedCount || expectedCount == 1 && matches[0].Region != "asia" {
			t.Errorf("matches of %q are %+v, expected %d", query, matches, expectedCount)
		}
	}
}

func TestTimelineSelectsASite(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	client := deployment.GetClient(0, producer)
	for query, expected := range map[string]float64{"": 400, "region=asia": 200, "region=asia&site=asia office 001": 100} {
		testutil.WaitUntil(t, "the timeline of "+query+" has the audience as its peak", func() bool {
			var points []statistics.Point
			testutil.CheckNoError(t, client.Call(t.Context(), http.MethodGet, "console/timeline?"+strings.ReplaceAll(query, " ", "+"), nil, &points))
			return len(points) > 0 && slices.MaxFunc(points, func(left, right statistics.Point) int { return int(left.AttendeeCount - right.AttendeeCount) }).AttendeeCount == expected
		})
	}
}
