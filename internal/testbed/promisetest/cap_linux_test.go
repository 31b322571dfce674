package promisetest_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

// The cap is over seven times the floor. A tenth of the attendees take their video from the servers by TCP, and probes
// ask for more than the rest of the budget. A fault lowers the egress for seconds, so the only one comes last.
// `make test` runs this test alone.
func TestEgressNearTheRatioKeepsTheCap(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -promises")
	}
	if !testutil.EnterNetworkNamespace(t, "-promises") {
		return
	}
	run := startCluster(t, nil)
	run.record.workload = workload{attendeeCounts: [...]int{260, 0}, probeBurstCounts: [...]int{128, 0}, reachesRatio: true}
	run.record.hasProbers = true
	run.startClients(t.TempDir())
	sleepUntil(36)
	run.killServers(0)
	run.startServers(0)
	sleepUntil(42)
	run.record.duration = readTime()
	for _, attendee := range run.attendees {
		attendee.host.Close()
	}
	for _, prober := range run.probers {
		prober.Close()
	}
	for _, speaker := range run.speakers[:speakerCount] {
		speaker.killProgram()
	}

	check := newChecker(&run.record)
	check.checkEgress(0, run.record.attendees)
	check.reportResults(t)
	if t.Failed() {
		t.Log("timeline of region 0: " + check.formatTimeline(0))
	}
}
