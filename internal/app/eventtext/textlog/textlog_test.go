package textlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	testMeeting = "all-hands"
	// settleDuration lets any server pass on all that it holds.
	settleDuration = 4 * roundInterval
)

var serverNames = []string{"a", "b", "c"}

type testServer struct {
	*Store
	stop func()
}

// testCluster runs stores on real files and simulated time.
type testCluster struct {
	t         *testing.T
	directory string
	urgency   Urgency
	// lacksPolicies is true while the servers wait for the control log.
	lacksPolicies atomic.Bool

	mutex     sync.Mutex
	servers   map[string]testServer
	isBlocked func(from, to string) bool
	policy    Policy
	// closures has each server's result of GetClosure. The stores seal only if it is not nil.
	closures map[string]Closure
}

func runCluster(t *testing.T, run func(t *testing.T, cluster *testCluster)) {
	t.Helper()
	for urgency := range urgencyCount {
		t.Run(fmt.Sprint("urgency=", urgency), func(t *testing.T) { runClusterWithUrgency(t, urgency, run) })
	}
}

func runClusterWithUrgency(t *testing.T, urgency Urgency, run func(t *testing.T, cluster *testCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{t: t, urgency: urgency, directory: t.TempDir(), servers: map[string]testServer{}, policy: Policy{RedactRecord: bytes.Clone}}
		for _, name := range serverNames {
			cluster.startServer(name, testMeeting)
		}
		defer func() {
			for _, name := range serverNames {
				cluster.stopServer(name)
			}
			time.Sleep(time.Second)
		}()
		run(t, cluster)
	})
}

func (cluster *testCluster) changeState(change func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	change()
}

func (cluster *testCluster) getServer(name string) (server testServer) {
	cluster.changeState(func() { server = cluster.servers[name] })
	return server
}

func (cluster *testCluster) startServer(name, meeting string) {
	var sealing *SealConfig
	if cluster.closures != nil {
		sealing = &SealConfig{
			ListEarlierMeetings: func() []string {
				return slices.DeleteFunc([]string{testMeeting}, func(other string) bool { return other == meeting })
			},
			GetClosure: func(string) (closure Closure) {
				cluster.changeState(func() { closure = cluster.closures[name] })
				return closure
			},
		}
	}
	store := NewStore(Config{
		Sealing:       sealing,
		DataDirectory: filepath.Join(cluster.directory, name), Meeting: meeting, Logger: slog.New(slog.DiscardHandler),
		Peers: slices.DeleteFunc(slices.Clone(serverNames), func(other string) bool { return other == name }),
		SendPush: func(ctx context.Context, peer string, push Push) (PushReply, error) {
			target, isBlocked := cluster.getServer(peer), false
			cluster.changeState(func() { isBlocked = cluster.isBlocked != nil && cluster.isBlocked(name, peer) })
			if encoded, _ := json.Marshal(push); target.Store == nil || isBlocked || len(encoded) > 64<<10 {
				return PushReply{}, errors.New("the push failed")
			}
			return target.HandlePush(ctx, push)
		},
		GetPolicies: func() func(string) Policy {
			if cluster.lacksPolicies.Load() {
				return nil
			}
			return func(string) (policy Policy) {
				cluster.changeState(func() { policy = cluster.policy })
				return policy
			}
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { store.Run(ctx) })
	cluster.changeState(func() { cluster.servers[name] = testServer{store, func() { cancel(); running.Wait() }} })
}

func (cluster *testCluster) stopServer(name string) {
	if server := cluster.getServer(name); server.Store != nil {
		cluster.changeState(func() { delete(cluster.servers, name) })
		server.stop()
	}
}

func (cluster *testCluster) getPath(name string) string {
	return filepath.Join(cluster.directory, name, GetFilePath(testMeeting))
}

func (cluster *testCluster) saveRecord(name, payload string) error {
	log := cluster.getServer(name).GetCurrentLog()
	index, err := log.AppendRecord([]byte(payload), cluster.urgency)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), settleDuration)
	defer cancel()
	return log.WaitUntilSaved(ctx, index)
}

// checkFiles waits for the replication, and compares each server's file with expected.
func (cluster *testCluster) checkFiles(expected ...string) {
	cluster.t.Helper()
	time.Sleep(settleDuration)
	synctest.Wait()
	slices.Sort(expected)
	for _, name := range serverNames {
		var actual []string
		if data, err := os.ReadFile(cluster.getPath(name)); err == nil {
			testutil.CheckNoError(cluster.t, new(Union).AddFile(data, func(payload []byte) { actual = append(actual, string(payload)) }))
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			cluster.t.Fatalf("server %s has %d records %.10q, expected %d records %.10q", name, len(actual), actual, len(expected), expected)
		}
	}
}

func TestRecordIsConfirmedOnlyOnTwoDisksAndOutlivesItsServer(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.changeState(func() { cluster.isBlocked = func(from, _ string) bool { return from == "a" } })
		testutil.CheckError(t, cluster.saveRecord("a", "isolated"), "deadline")
		cluster.changeState(func() { cluster.isBlocked = func(from, to string) bool { return from == "a" && to == "c" } })
		testutil.CheckNoError(t, cluster.saveRecord("a", "confirmed"))
		cluster.stopServer("a")
		testutil.CheckNoError(t, os.Remove(cluster.getPath("a")))
		cluster.startServer("a", testMeeting)
		cluster.checkFiles("isolated", "confirmed")
	})
}

func TestFailingDisksConfirmNothingAndCatchUpLater(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range []string{"a", "b"} {
			testutil.CheckNoError(t, os.WriteFile(filepath.Join(cluster.directory, name), nil, 0o600))
		}
		testutil.CheckError(t, cluster.saveRecord("c", "vote"), "deadline")
		for _, name := range []string{"a", "b"} {
			testutil.CheckNoError(t, os.Remove(filepath.Join(cluster.directory, name)))
		}
		cluster.checkFiles("vote")
	})
}

func TestConfirmedRecordsSurviveRandomDamageOfOneDiskAtATime(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		var expected []string
		random := rand.New(rand.NewPCG(1, 2))
		for range 20 {
			for range 3 {
				expected = append(expected, fmt.Sprint(len(expected), strings.Repeat(" ", random.IntN(3000))))
				testutil.CheckNoError(t, cluster.saveRecord(serverNames[random.IntN(len(serverNames))], expected[len(expected)-1]))
			}
			name := serverNames[random.IntN(len(serverNames))]
			cluster.stopServer(name)
			data, err := os.ReadFile(cluster.getPath(name))
			testutil.CheckNoError(t, err)
			data[random.IntN(len(data))]++
			testutil.CheckNoError(t, os.WriteFile(cluster.getPath(name), data[:len(data)-random.IntN(2)*random.IntN(len(data))], 0o600))
			cluster.startServer(name, testMeeting)
			cluster.checkFiles(expected...)
		}
	})
}

func TestRestartedServerIsNotCaughtUpWithoutTheMissedRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.stopServer("c")
		testutil.CheckNoError(t, cluster.saveRecord("a", "missed"))
		cluster.startServer("c", testMeeting)
		log, count := cluster.getServer("c").GetCurrentLog(), 0
		for !log.IsCaughtUp() {
			time.Sleep(batchInterval)
		}
		if log.ReadRecords(&Cursor{}, func() {}, func([]byte) { count++ }); count != 1 {
			t.Errorf("the log has %d records when it is caught up, expected 1", count)
		}
	})
}

func TestRestartedServerCatchesUpWhileAnUnreachableOneGoesOnWriting(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.changeState(func() { cluster.isBlocked = func(from, to string) bool { return from != "b" && to != "b" } })
		cluster.stopServer("c")
		for index := range 50 {
			if index == 10 {
				cluster.startServer("c", testMeeting)
			}
			testutil.CheckNoError(t, cluster.saveRecord("a", "caption"))
			time.Sleep(400 * time.Millisecond)
		}
		if !cluster.getServer("c").GetCurrentLog().IsCaughtUp() {
			t.Error("the log is not caught up 16 s after its start, expected it to be")
		}
	})
}

func TestServerWithAnOldLogIsNotCaughtUpAfterARestartOfAllServers(t *testing.T) {
	for name, delay := range map[string]time.Duration{"others start soon": time.Second, "others start late": 7 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *testCluster) {
				testutil.CheckNoError(t, cluster.saveRecord("a", "opening"))
				cluster.checkFiles("opening")
				cluster.stopServer("c")
				testutil.CheckNoError(t, cluster.saveRecord("a", "closing"))
				cluster.stopServer("a")
				cluster.stopServer("b")
				testutil.CheckNoError(t, os.Remove(cluster.getPath("b")))
				cluster.lacksPolicies.Store(true)
				cluster.startServer("b", testMeeting)
				cluster.startServer("c", testMeeting)
				time.Sleep(delay)
				cluster.startServer("a", testMeeting)
				cluster.lacksPolicies.Store(false)
				for !cluster.getServer("c").GetCurrentLog().IsCaughtUp() {
					time.Sleep(batchInterval)
				}
				if actual := cluster.readRecords("c"); len(actual) != 2 {
					t.Errorf("the log has %q when it is caught up, expected both records", actual)
				}
			})
		})
	}
}

func TestEarlierMeetingIsRefilledRedactedAndDeleted(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		testutil.CheckNoError(t, cluster.saveRecord("a", "from eve"))
		cluster.checkFiles("from eve")
		for _, name := range serverNames {
			cluster.stopServer(name)
			cluster.startServer(name, "next")
		}
		time.Sleep(settleDuration)
		testutil.CheckNoError(t, os.Remove(cluster.getPath("b")))
		cluster.checkFiles("from eve")
		cluster.changeState(func() {
			cluster.policy = Policy{Version: 1, RedactRecord: func(payload []byte) []byte { return bytes.ReplaceAll(payload, []byte("eve"), []byte("?")) }}
		})
		cluster.checkFiles("from ?")
		cluster.changeState(func() { cluster.policy.IsDeleted = true })
		cluster.checkFiles()
	})
}
