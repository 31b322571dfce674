package browsertest

import (
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/demo/localcluster"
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
	receiver.waitForFramesFromPeers()
	receiver.execute(`window.linked = connections.filter(({connectionState}) => connectionState === "connected")`)
	checkLink := func() {
		t.Helper()
		receiver.waitForFramesFromPeers()
		receiver.checkTrue(`linked.length > 0 && linked.every(({connectionState}) => connectionState === "connected")`)
	}
	waitForLossOfServers := func() {
		t.Helper()
		supplier.waitForTrue("core.state === 'connecting'")
		receiver.waitForTrue("core.state === 'connecting'")
	}

	for _, process := range cluster.Processes {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGSTOP))
	}
	waitForLossOfServers()
	for _, process := range cluster.Processes {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGCONT))
	}
	checkLink()

	for _, process := range cluster.Processes {
		process.Kill()
	}
	waitForLossOfServers()
	testutil.CheckNoError(t, cluster.StartProcesses(t.Context()))
	checkLink()
}
