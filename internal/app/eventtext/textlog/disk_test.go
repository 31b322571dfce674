package textlog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

func (cluster *testCluster) readRecords(name string) (payloads []string) {
	cluster.getServer(name).GetCurrentLog().ReadRecords(&Cursor{}, func() {}, func(payload []byte) { payloads = append(payloads, string(payload)) })
	slices.Sort(payloads)
	return payloads
}

func TestRunningServerRepairsAndCountsChangedBytes(t *testing.T) {
	for _, meeting := range []string{testMeeting, "next"} {
		runCluster(t, func(t *testing.T, cluster *testCluster) {
			testutil.CheckNoError(t, cluster.saveRecord("a", "first"))
			testutil.CheckNoError(t, cluster.saveRecord("a", "last"))
			cluster.checkFiles("first", "last")
			cluster.restartServers(meeting)
			time.Sleep(settleDuration)
			data, err := os.ReadFile(cluster.getPath("b"))
			testutil.CheckNoError(t, err)
			clear(data[len(data)-2:])
			testutil.CheckNoError(t, os.WriteFile(cluster.getPath("b"), data, 0o600))
			time.Sleep(minVerifyInterval)
			cluster.checkFiles("first", "last")
			for name, expected := range map[string]Health{"a": {}, "b": {DamagedFileCount: 1}} {
				if actual := cluster.getServer(name).GetHealth(); actual != expected {
					t.Errorf("server %s of meeting %s has %+v, expected %+v", name, meeting, actual, expected)
				}
			}
		})
	}
}

func TestServerWithAnUnreadableFileGetsAllRecordsAndKeepsTheFile(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.changeState(func() { cluster.isBlocked = func(from, _ string) bool { return from == "b" } })
		testutil.CheckError(t, cluster.saveRecord("b", "only on b"), "deadline")
		cluster.stopServer("b")
		path := cluster.getPath("b")
		testutil.CheckNoError(t, os.Rename(path, path+".saved"))
		testutil.CheckNoError(t, os.Symlink(filepath.Base(path), path)) // Opening a loop fails also for root.
		cluster.changeState(func() { cluster.isBlocked = nil })
		cluster.startServer("b", testMeeting)
		testutil.CheckNoError(t, cluster.saveRecord("a", "caption"))
		time.Sleep(settleDuration)
		if actual := cluster.readRecords("b"); !slices.Equal(actual, []string{"caption"}) || !cluster.getServer("b").GetHealth().IsFailing {
			t.Errorf("the server has %q and %+v, expected the caption and IsFailing", actual, cluster.getServer("b").GetHealth())
		}
		testutil.CheckNoError(t, os.Rename(path+".saved", path))
		cluster.checkFiles("only on b", "caption")
	})
}

func TestServerWhoseWritesFailGoesOnReceivingRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		testutil.CheckNoError(t, cluster.saveRecord("a", "1"))
		cluster.checkFiles("1")
		path := cluster.getPath("b")
		testutil.CheckNoError(t, os.Remove(path))
		testutil.CheckNoError(t, os.MkdirAll(filepath.Join(path, "obstacle"), 0o700))
		expected := []string{"1"}
		for _, payload := range []string{"2", "3", "4"} {
			testutil.CheckNoError(t, cluster.saveRecord("a", payload))
			time.Sleep(3 * diskTimeout)
			if expected = append(expected, payload); !slices.Equal(cluster.readRecords("b"), expected) {
				t.Errorf("the server has %q, expected %q", cluster.readRecords("b"), expected)
			}
		}
		testutil.CheckNoError(t, os.RemoveAll(path))
		cluster.checkFiles(expected...)
	})
}

func TestFileOfAnInterruptedRewriteIsRemoved(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		path := filepath.Join(filepath.Dir(cluster.getPath("a")), ".replace-1")
		testutil.CheckNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.CheckNoError(t, os.WriteFile(path, []byte("from eve"), 0o600))
		testutil.CheckNoError(t, cluster.getServer("a").ApplyPolicies())
		_, err := os.Stat(path)
		testutil.CheckError(t, err, "no such file")
	})
}
