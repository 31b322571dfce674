package browsertest

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// enterNamespace is testutil.EnterNetworkNamespace with this package's flags and program.
func enterNamespace(t *testing.T) (isInside bool) {
	t.Helper()
	getProgram(t)
	flags := []string{"-build-directory", *buildDirectory}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") || set.Name == "test.artifacts" || set.Name == "test.outputdir" {
			flags = append(flags, "-"+set.Name+"="+set.Value.String())
		}
	})
	if isInside = testutil.EnterNetworkNamespace(t, flags...); isInside {
		namespaceOptions = append(namespaceOptions, runAsUser(t))
	}
	return isInside
}

// enterLAN gives the test a network of its own with a default route, on which Chromium gathers candidates and sends mDNS.
func enterLAN(t *testing.T) (isInside bool) {
	t.Helper()
	if !enterNamespace(t) {
		return false
	}
	testutil.RunIPCommands(t, getLANCommands("address add 192.168.7.7/24 dev lan", "route add default via 192.168.7.1")...)
	return true
}

// moveServers returns an edit that takes the servers off loopback, so that they see addresses that attendees can send to.
func moveServers(ip netip.Addr) func(*config.Cluster) {
	return func(files *config.Cluster) {
		for index := range files.Deployment.Regions[0].Servers {
			server := &files.Deployment.Regions[0].Servers[index]
			server.IngestAddress = netip.AddrPortFrom(ip, server.IngestAddress.Port())
			server.CellAddresses[0] = netip.AddrPortFrom(ip, server.CellAddresses[0].Port())
			server.URL = "http://" + server.IngestAddress.String()
			files.Agent.Servers[index] = server.URL
		}
	}
}

// waitForFramesFromPeers waits until nine tenths of the bytes of one waitForFrames have come from other attendees.
func (page *page) waitForFramesFromPeers() {
	page.t.Helper()
	page.waitForTrue("window.core?.peer_bytes > 0")
	waitUntil(page.t, func() error {
		page.waitForFrames()
		counts := getValue[[2]int](page, "[core.peer_bytes - earlier.peer_bytes, core.server_bytes - earlier.server_bytes]")
		if counts[0] < 9*counts[1] {
			return fmt.Errorf("the page received %d bytes from peers and %d from servers, expected 90%% from peers", counts[0], counts[1])
		}
		return nil
	})
}

func TestPagePullsFromAnotherPageAndOutlivesIt(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	meeting := startCoreMeeting(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	supplier := meeting.openCore(meeting.issueToken("first"), 0)
	supplier.waitForFrames()
	supplier.waitForTrue("core.has_udp")
	receiver := meeting.openCore(meeting.issueToken("phone"), -1)
	receiver.waitForFramesFromPeers()
	supplier.waitForTrue("core.consumer_count === 1 && core.uploaded_bytes > 0")

	supplier.closePage()
	receiver.execute("window.beforeLoss = core")
	receiver.waitForFrames()
	receiver.waitForTrue("core.server_bytes > beforeLoss.server_bytes && core.uploaded_bytes === 0")
	meeting.openCore(meeting.issueToken("second"), 0).waitForTrue("window.core?.state === 'joined' && core.has_udp")
}

func TestPagesAndAgentsSupplyEachOther(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	// A page and an agent are in different sites, and connect by the ports that STUN reports.
	meeting := startCoreMeeting(t, localcluster.Config{
		RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: moveServers(netip.MustParseAddr("192.168.7.7")),
	})
	startAgent := func(subject string, uploadLimit config.UploadLimit) *daemon.Attendee {
		agentConfig := meeting.cluster.Agent
		agentConfig.UploadLimit = uploadLimit
		participant, err := daemon.ResolveParticipant(t.Context(), agentConfig, meeting.issueToken(subject))
		testutil.CheckNoError(t, err)
		agent, err := daemon.StartAttendee(participant, quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		return agent
	}
	supplier := startAgent("relay", 0)
	relaying := meeting.openCore(meeting.issueToken("page"), -1)
	relaying.waitForFramesFromPeers()

	supplier.Stop()
	relaying.execute("worker.postMessage('share')")
	receiver := startAgent("receiver", -1)
	waitUntil(t, func() error {
		before := receiver.GetStatus()
		relaying.waitForFrames()
		after := receiver.GetStatus()
		peerBytes, serverBytes := after.BytesFromPeers-before.BytesFromPeers, after.BytesFromServers-before.BytesFromServers
		if peerBytes <= 9*serverBytes || after.PlayedFrameCounts[media.MainVideo] == before.PlayedFrameCounts[media.MainVideo] {
			return fmt.Errorf("the agent went from %+v to %+v, expected it to play main video with 90%% of its bytes from the page", before, after)
		}
		return nil
	})
}

func TestPageOpensAThousandAssociationsInTurn(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	mux := http.NewServeMux()
	web.MountAssets(mux)
	mux.Handle("GET /", http.FileServer(http.Dir("testdata")))
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	failedCount := getValue[int](startBrowser(t, withoutCapturePermission).openPage(site.URL+"/core.html"), `(async () => {
		const port = (await import("/assets/peer_links.js")).hostPeerLinks();
		let failedCount = 0;
		for (let id = 1; id <= 1000; id++) {
			port.postMessage({id, isOfferer: true, stunServers: []});
			const {sdp} = await new Promise((resolve) => port.onmessage = ({data}) => data.id === id && !data.channel && resolve(data));
			if (!sdp) failedCount++;
			port.postMessage({id});
		}
		return failedCount;
	})()`)
	if failedCount > 0 {
		t.Errorf("%d of 1000 associations failed, expected none", failedCount)
	}
}
