package browsertest

import (
	"syscall"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPagesKeepTheirLinkThroughAPauseAndARestartOfAllServers(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	const recordConnections = `window.connections = [];
		window.RTCPeerConnection = class extends RTCPeerConnection { constructor(...options) { super(...options); connections.push(this); } }`
	meeting := startCoreMeeting(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	cluster := meeting.cluster
	supplier := meeting.openCore(meeting.issueToken("first"), 0)
	supplier.waitForTrue("window.core?.has_udp && core.main > 0")
	receiver := meeting.openCore(meeting.issueToken("phone"), -1, recordConnections)
	// The link is checked during the outage. Afterwards a stall of the supplier's process can replace it, as at any time.
	checkLinkOutlasts := func(signal syscall.Signal) {
		t.Helper()
		receiver.waitForFramesFromPeers()
		for _, process := range cluster.Processes {
			testutil.CheckNoError(t, process.SendSignal(signal))
		}
		supplier.waitForTrue("core.state === 'connecting'")
		receiver.waitForTrue("core.state === 'connecting'")
		supplier.checkTrue("core.consumer_count === 1")
		receiver.checkTrue(`connections.some(({connectionState}) => connectionState === "connected")`)
	}

	checkLinkOutlasts(syscall.SIGSTOP)
	for _, process := range cluster.Processes {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGCONT))
	}
	checkLinkOutlasts(syscall.SIGKILL)
	for _, process := range cluster.Processes {
		process.Kill()
	}
	testutil.CheckNoError(t, cluster.StartProcesses(t.Context()))
	receiver.waitForFramesFromPeers()
}
