package browsertest

import (
	"syscall"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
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
	bug := knownbug.ExpectIntermittentFailure(t, "Z4", "^a link between the pages was closed")
	receiver.waitForFramesFromPeers()
	receiver.execute(`window.linked = connections.filter(({connectionState}) => connectionState === "connected")`)
	receiver.checkTrue("linked.length > 0")
	checkLinkAfterReturn := func() {
		t.Helper()
		receiver.waitForFramesFromPeers()
		if !getValue[bool](receiver, `linked.every(({connectionState}) => connectionState === "connected")`) {
			bug.Error("a link between the pages was closed, expected it to last through the servers' return")
		}
	}
	checkLinkOutlasts := func(signal syscall.Signal) {
		t.Helper()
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
	checkLinkAfterReturn()
	checkLinkOutlasts(syscall.SIGKILL)
	for _, process := range cluster.Processes {
		process.Kill()
	}
	testutil.CheckNoError(t, cluster.StartProcesses(t.Context()))
	checkLinkAfterReturn()
}
