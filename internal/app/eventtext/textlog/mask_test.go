package textlog

import (
	"bytes"
	"iter"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOnlyAWholeSealedLogIsMasked(t *testing.T) {
	runSealingCluster(t, func(t *testing.T, cluster *testCluster) {
		checkMasked := func(name string, expected bool) {
			t.Helper()
			time.Sleep(settleDuration)
			synctest.Wait()
			data, err := os.ReadFile(cluster.getPath(name))
			testutil.CheckNoError(t, err)
			if bytes.Contains(data, []byte("masked-id")) != expected || bytes.Contains(data, []byte("voter-id")) == expected {
				t.Errorf("the file of %s is %q, expected it to be masked: %t", name, data, expected)
			}
		}
		testutil.CheckNoError(t, cluster.saveRecord("c", "first voter-id"))
		cluster.changeState(func() {
			cluster.isBlocked = func(_, to string) bool { return to == "c" }
			cluster.policy.NewMask = func(iter.Seq2[[12]byte, []byte]) RecordMask {
				return func(_ [12]byte, payload []byte) []byte {
					return bytes.ReplaceAll(payload, []byte("voter-id"), []byte("masked-id"))
				}
			}
		})
		testutil.CheckNoError(t, cluster.saveRecord("a", "second voter-id"))
		checkMasked("a", false)
		cluster.setClosure(endedClosure, serverNames...)
		checkMasked("a", true)
		checkMasked("c", false)
		cluster.changeState(func() { cluster.isBlocked = nil })
		checkMasked("c", true)
	})
}
