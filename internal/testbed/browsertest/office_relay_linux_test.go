package browsertest

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const dropMDNSRules = `table ip office {
	chain mdns { type filter hook input priority filter; udp dport 5353 drop; }
}`

func TestOfficeRelaySuppliesPagesWithoutMDNSAndReturnsAfterACrash(t *testing.T) {
	runInParallel(t)
	if !enterNamespace(t) {
		return
	}
	office := startInternet(t, 0).addRouter(routerSpec{delay: time.Millisecond, uplinkMbps: 100, isSymmetricNAT: true})
	meeting := startCoreMeeting(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: moveServers(serverAddress)})
	link := issueLink(t, meeting.cluster, auth.Claims{Subject: "berlin", Role: auth.Relay})
	arguments := slices.Concat(office.addLaptop().getCommandPrefix(t), []string{getProgram(t), "relay", link})
	startRelay := func() *exec.Cmd {
		relay := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		relay.Stderr = t.Output()
		testutil.CheckNoError(t, relay.Start())
		t.Cleanup(func() { _ = relay.Wait() }) // It has been killed.
		return relay
	}
	relay, laptop := startRelay(), office.addLaptop()
	laptop.runProgram(t, dropMDNSRules, "nft", "-f", "-")
	meeting.browser = laptop.startBrowser(t, withoutCapturePermission)
	// Neither page uploads, so their only peer is the relay.
	pages := []*page{meeting.openCore(meeting.issueToken("first"), -1), meeting.openCore(meeting.issueToken("second"), -1)}
	for _, receiver := range pages {
		receiver.waitForFramesFromPeers()
	}
	testutil.CheckNoError(t, relay.Process.Kill())
	startRelay()
	for _, receiver := range pages {
		receiver.waitForFrames()
		receiver.waitForFramesFromPeers()
	}
}
