package textlog

import (
	"os"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestStoreIsStaleUntilItHasTheRecordsOfAllSiblings(t *testing.T) {
	for _, meeting := range []string{testMeeting, "next"} {
		runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
			checkStale := func(step string, expected bool) {
				t.Helper()
				time.Sleep(settleDuration)
				if actual := cluster.getServer("a").IsStale(testMeeting); actual != expected {
					t.Errorf("IsStale is %t %s in meeting %s, expected %t", actual, step, meeting, expected)
				}
			}
			checkStale("without any record", false)
			cluster.stopServer("c")
			testutil.CheckNoError(t, cluster.saveRecord("b", "vote"))
			cluster.stopServer("a")
			testutil.CheckNoError(t, os.Remove(cluster.getPath("a")))
			cluster.changeState(func() { cluster.isBlocked = func(from, to string) bool { return from == "b" || to == "b" } })
			cluster.startServer("a", meeting)
			cluster.startServer("c", meeting)
			checkStale("without a reply of b", true)
			cluster.changeState(func() { cluster.isBlocked = func(from, _ string) bool { return from == "b" } })
			checkStale("without the record of b", true)
			cluster.changeState(func() { cluster.isBlocked = nil })
			checkStale("after the refill", false)
			cluster.stopServer("b")
			checkStale("after b has stopped", false)
		})
	}
}

func TestSubmissionsHaveALateDecisionAndNoSeal(t *testing.T) {
	runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
		testutil.CheckNoError(t, cluster.saveRecord("a", "question"))
		time.Sleep(settleDuration)
		data, err := os.ReadFile(cluster.getPath("c"))
		testutil.CheckNoError(t, err)
		unsealed, err := SummarizeFile(data, "")
		testutil.CheckNoError(t, err)
		cluster.setClosure(endedClosure, serverNames...)
		cluster.checkSealedServers(endedClosure.Generation, serverNames...)
		server := cluster.getServer("a")
		if submissions := server.GetSubmissions(); !unsealed.IncludesVector(submissions[testMeeting]) {
			t.Errorf("the submissions are %v, expected only the question", submissions)
		}
		_, err = server.GetCurrentLog().AppendRecord([]byte("decision"), Immediate)
		testutil.CheckNoError(t, err)
		if submissions := server.GetSubmissions(); unsealed.IncludesVector(submissions[testMeeting]) {
			t.Errorf("the submissions are %v, expected also the decision", submissions)
		}
	})
}
