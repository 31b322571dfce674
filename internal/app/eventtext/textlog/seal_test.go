package textlog

import (
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

var endedClosure = Closure{IsClosed: true, Generation: segment.EndedGeneration}

func runSealingCluster(t *testing.T, run func(t *testing.T, cluster *testCluster)) {
	t.Helper()
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.closures = map[string]Closure{}
		cluster.restartServers(testMeeting)
		run(t, cluster)
	})
}

func (cluster *testCluster) restartServers(meeting string) {
	for _, name := range serverNames {
		cluster.stopServer(name)
		cluster.startServer(name, meeting)
	}
}

func (cluster *testCluster) setClosure(closure Closure, names ...string) {
	for _, name := range names {
		cluster.changeState(func() { cluster.closures[name] = closure })
	}
}

// checkSealedServers waits for the replication, and compares the servers whose files are proved whole in generation with expected.
func (cluster *testCluster) checkSealedServers(generation uint32, expected ...string) {
	cluster.t.Helper()
	time.Sleep(settleDuration)
	synctest.Wait()
	actual := slices.DeleteFunc(slices.Clone(serverNames), func(name string) bool {
		data, _ := os.ReadFile(cluster.getPath(name)) // An absent file proves nothing.
		summary, err := SummarizeFile(data, "")
		return err != nil || summary.MissingCount > 0 || !summary.HasSeal(generation)
	})
	if !slices.Equal(actual, expected) {
		cluster.t.Fatalf("the files of %q are proved whole, expected those of %q", actual, expected)
	}
}

func TestServerThatLacksRecordsHasNoSeal(t *testing.T) {
	runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.changeState(func() { cluster.isBlocked = func(_, to string) bool { return to == "c" } })
		testutil.CheckNoError(t, cluster.saveRecord("a", "vote"))
		cluster.checkSealedServers(0)
		cluster.setClosure(endedClosure, serverNames...)
		cluster.checkSealedServers(segment.EndedGeneration, "a", "b")
		cluster.changeState(func() { cluster.isBlocked = nil })
		cluster.checkSealedServers(segment.EndedGeneration, serverNames...)
		cluster.checkFiles("vote")
	})
}

func TestStaleServerSealsOnlyWithAllItsSiblings(t *testing.T) {
	runSealingCluster(t, func(_ *testing.T, cluster *testCluster) {
		cluster.stopServer("a")
		cluster.setClosure(endedClosure, "a", "b")
		cluster.setClosure(Closure{IsClosed: true, Generation: segment.EndedGeneration, IsStale: true}, "c")
		cluster.checkSealedServers(0)
		cluster.startServer("a", testMeeting)
		cluster.checkSealedServers(segment.EndedGeneration, serverNames...)
	})
}

func TestClosedServersConfirmNoLateRecord(t *testing.T) {
	runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.setClosure(endedClosure, "a", "b")
		cluster.checkSealedServers(segment.EndedGeneration, serverNames...)
		testutil.CheckError(t, cluster.saveRecord("c", "late vote"), "deadline")
		log := cluster.getServer("a").GetCurrentLog()
		index, err := log.AppendRecord([]byte("decision"), Immediate)
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, log.WaitUntilAmended(t.Context(), index))
	})
}

func TestEarlierMeetingIsSealedInEachGenerationAndWithManyOrigins(t *testing.T) {
	runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
		var push Push
		for origin := range Origin(2*maxSealOriginCount + 1) {
			push.Meeting, push.Entries = testMeeting, append(push.Entries, encodeEntry(entry{origin: ^origin, payload: []byte("vote")}))
		}
		_, err := cluster.getServer("a").HandlePush(t.Context(), push)
		testutil.CheckNoError(t, err)
		cluster.restartServers("next")
		for generation := range uint32(2) {
			cluster.checkSealedServers(generation)
			cluster.setClosure(Closure{IsClosed: true, Generation: generation}, serverNames...)
			cluster.checkSealedServers(generation, serverNames...)
		}
		data, err := os.ReadFile(cluster.getPath("b"))
		testutil.CheckNoError(t, err)
		for _, encoded := range push.Entries {
			summary, _ := SummarizeFile([]byte(strings.Replace(string(data), string(encoded), string(make([]byte, len(encoded))), 1)), "")
			if summary.MissingCount != 1 {
				t.Fatalf("%d records are missing without %x, expected 1", summary.MissingCount, encoded)
			}
		}
	})
}

func TestQuorumSurvivesTheLossOfOneDiskInEachRegion(t *testing.T) {
	regions := map[string]string{"eu-1": "eu", "eu-2": "eu", "eu-3": "eu", "us-1": "us", "us-2": "us", "ap-1": "ap"}
	for _, test := range []struct {
		own, holders string
		isExpected   bool
	}{
		{"eu-1", "eu-1 us-1", false}, {"eu-1", "eu-1 us-1 ap-1", false}, {"eu-1", "eu-1 eu-3", true}, {"eu-1", "us-1 us-2", true},
		{"ap-1", "ap-1", false}, {"ap-1", "ap-1 us-1", true}, {"ap-1", "eu-1 us-1", false},
	} {
		config := Config{Region: regions[test.own], PeerRegions: regions}
		for name := range regions {
			if name != test.own {
				config.Peers = append(config.Peers, name)
			}
		}
		isHolder := func(name string) bool { return strings.Contains(test.holders, name) }
		if actual := config.hasQuorum(isHolder(test.own), isHolder); actual != test.isExpected {
			t.Errorf("%s confirms with %s: %t, expected %t", test.own, test.holders, actual, test.isExpected)
		}
	}
}

func TestSealedLogThatAllServersLostIsNotSealedAgain(t *testing.T) {
	runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
		testutil.CheckNoError(t, cluster.saveRecord("a", "vote"))
		cluster.setClosure(endedClosure, serverNames...)
		cluster.checkSealedServers(segment.EndedGeneration, serverNames...)
		for _, name := range serverNames {
			cluster.stopServer(name)
			testutil.CheckNoError(t, os.Remove(cluster.getPath(name)))
		}
		cluster.restartServers(testMeeting)
		cluster.checkSealedServers(0)
	})
}

func TestCorruptedSealProvesNothingAndIsRepaired(t *testing.T) {
	runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
		testutil.CheckNoError(t, cluster.saveRecord("a", "vote"))
		cluster.setClosure(endedClosure, serverNames...)
		cluster.checkSealedServers(segment.EndedGeneration, serverNames...)
		data, err := os.ReadFile(cluster.getPath("a"))
		testutil.CheckNoError(t, err)
		malformed, err := RedactFile(data, func(_ [12]byte, payload []byte) []byte { return payload[:len(payload)-1] })
		testutil.CheckNoError(t, err)
		corrupted := []byte(strings.ReplaceAll(string(data), `"held"`, `"hold"`))
		for name, contents := range map[string][]byte{"a wrong checksum": corrupted, "invalid JSON": malformed} {
			if summary, err := SummarizeFile(contents, ""); err != nil || summary.HasSeal(0) {
				t.Errorf("a file whose seals have %s gives %+v with the error %v, expected no seal", name, summary, err)
			}
		}
		cluster.stopServer("a")
		testutil.CheckNoError(t, os.WriteFile(cluster.getPath("a"), corrupted, 0o600))
		cluster.checkSealedServers(segment.EndedGeneration, "b", "c")
		cluster.startServer("a", testMeeting)
		cluster.checkSealedServers(segment.EndedGeneration, serverNames...)
		cluster.checkFiles("vote")
	})
}
