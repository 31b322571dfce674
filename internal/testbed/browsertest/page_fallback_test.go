package browsertest

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/signin/roster"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// maxResumeDuration is the promised 3 s, and as much again for a busy machine. The timeouts that it must beat are 10 s.
const maxResumeDuration = 6 * time.Second

// checkSoundResumes waits until isSwitched is true and sound plays, and limits the time since startTime.
func (page *page) checkSoundResumes(startTime time.Time, isSwitched string) {
	page.t.Helper()
	page.waitForTrue(isSwitched)
	page.waitForSound()
	duration := time.Since(startTime)
	page.t.Logf("the page had played 300 ms of sound after %v", duration)
	if duration > maxResumeDuration {
		page.t.Errorf("expected sound within %v", maxResumeDuration)
	}
}

// startFilteredCluster starts a server behind a proxy that refuses the requests for which isRefused returns true.
func startFilteredCluster(t *testing.T, isRefused func(request *http.Request) bool) *localcluster.Cluster {
	t.Helper()
	return startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		server := &files.Deployment.Regions[0].Servers[0]
		upstream, err := url.Parse(server.URL)
		testutil.CheckNoError(t, err)
		forwarder := httputil.NewSingleHostReverseProxy(upstream)
		forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isRefused(request) {
				http.Error(writer, "the proxy refuses this request", http.StatusForbidden)
				return
			}
			forwarder.ServeHTTP(writer, request)
		}))
		t.Cleanup(proxy.Close)
		files.Servers[0].Listen.HTTP, server.URL, files.Agent.Servers = upstream.Host, proxy.URL, []string{proxy.URL}
	}})
}

func TestPageRepeatsEachDownloadThatFails(t *testing.T) {
	t.Parallel()
	var hasFailed sync.Map
	fileNames := []string{"peer_worker.js", "video_worker.js", "audio_mixer.js", "wasm_exec.js", "peer.wasm"}
	cluster := startFilteredCluster(t, func(request *http.Request) bool {
		name := path.Base(request.URL.Path)
		_, isRepeated := hasFailed.LoadOrStore(name, true)
		return !isRepeated && slices.Contains(fileNames, name)
	})
	expected := startClipSpeaker(t, cluster)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForText("#source", "Receiving from a server in europe")
	viewer.waitForPicture("#stage", expected)
	viewer.waitForSound()
	for _, name := range fileNames {
		if _, isRequested := hasFailed.Load(name); !isRequested {
			t.Errorf("the page did not request %s, expected a request that fails", name)
		}
	}
}

func TestPageWithoutWebSocketPlaysByWHEPUntilItCanJoin(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	isBlocked.Store(true)
	cluster := startFilteredCluster(t, func(request *http.Request) bool { return request.Header.Get("Upgrade") != "" && isBlocked.Load() })
	expected := startClipSpeaker(t, cluster)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForText("#source", "Playing from a server in europe. This page cannot open a WebSocket")
	viewer.waitForPicture("#stage", expected)
	viewer.waitForSound()

	isBlocked.Store(false)
	viewer.waitForText("#source", "Receiving from a server in europe")
	viewer.waitForTrue(`[...document.querySelectorAll("audio")].every((audio) => !audio.srcObject.active)`)
	viewer.waitForPicture("#stage", expected)
	viewer.waitForSound()
}

func TestBlockedMediaPortIsNamedOrNotNeeded(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	startClipSpeaker(t, cluster)
	// The answer names a port of this test that never replies.
	silent, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.CheckNoError(t, err)
	defer silent.Close()
	port := silent.LocalAddr().(*net.UDPAddr).Port
	blockPort := fmt.Sprintf(`
		const {setRemoteDescription} = RTCPeerConnection.prototype;
		RTCPeerConnection.prototype.setRemoteDescription = function ({type, sdp}) {
			sdp = sdp.replace(/^a=candidate.*/gm, "a=candidate:1 1 udp 1 127.0.0.1 %d typ host").replace(/^a=ice-pwd:.*/gm, "$&x");
			return setRemoteDescription.call(this, {type, sdp});
		};`, port)
	browser := startBrowser(t)
	direct := browser.openPage(issueLink(t, cluster, viewerClaims), blockPort, withoutWebCodecs)
	direct.click("#join")
	peer := browser.openPage(issueLink(t, cluster, viewerClaims), blockPort)
	peer.click("#join")
	peer.waitForSound()
	peer.closePage()
	direct.waitForText("#slate", fmt.Sprintf("The media connection to port %d failed", port))
	direct.checkTrue(`!document.querySelector("#source").textContent.includes("Playing")`)
}

func TestPageGoesOnWithoutItsAgentAndNamesAVersionMismatch(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	expected := startClipSpeaker(t, cluster)
	agent, link, err := cluster.StartAttendee(t.Context(), "attendee", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	// The page learns the version of its own origin from /api/meeting.
	raiseVersion := `
		const {json} = Response.prototype;
		Response.prototype.json = async function () {
			const body = await json.call(this);
			return this.url.endsWith("/api/meeting") ? {...body, protocol_version: body.protocol_version + 1} : body;
		};`
	mismatch := "The agent on this computer has protocol version %d, and the servers have version %d."
	browser := startBrowser(t)
	lobby := browser.openPage(issueLink(t, cluster, viewerClaims)+getPortParameter("agent", agent.URL), raiseVersion)
	lobby.clickUntil("#use-agent", "#use-agent", `document.querySelector("#agent-note").textContent.includes("version")`)
	lobby.waitForText("#agent-note", fmt.Sprintf(mismatch, session.ProtocolVersion, session.ProtocolVersion+1))
	lobby.closePage()

	viewer := browser.openPage(link, raiseVersion)
	viewer.waitForSound()
	stopTime := time.Now()
	go agent.Stop()
	viewer.checkSoundResumes(stopTime, `document.querySelector("#source").textContent.includes("Playing from a server in europe")`)
	viewer.waitForPicture("#stage", expected)
	viewer.waitForText("#source", fmt.Sprintf(mismatch, session.ProtocolVersion+1, session.ProtocolVersion))

	agentConfig := cluster.GetAgentConfig()
	testutil.CheckNoError(t, agentConfig.ListenHTTP.UnmarshalText([]byte(strings.TrimPrefix(agent.URL, "http://"))))
	restarted, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(restarted.Stop)
	viewer.waitForText("#source", "Receiving from a server")
	viewer.waitForSound()
}

func TestLinkOfASharedHostNameWorksWhileAnyServerDoes(t *testing.T) {
	runInParallel(t)
	// Browsers resolve every name under localhost to both loopback addresses. One server listens on each.
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("needs IPv6 on loopback: %v", err)
	}
	testutil.CheckNoError(t, listener.Close())
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2, EditCluster: func(files *config.Cluster) {
		servers := files.Deployment.Regions[0].Servers
		servers[1].URL = strings.Replace(servers[0].URL, "127.0.0.1", "[::1]", 1)
		files.Deployment.LinkURL = strings.Replace(servers[0].URL, "127.0.0.1", "meet.localhost", 1)
		for index, server := range servers {
			files.Servers[index].Listen.HTTP, files.Agent.Servers[index] = strings.TrimPrefix(server.URL, "http://"), server.URL
		}
	}})
	startClipSpeaker(t, cluster)
	issuer := roster.Issuer{Deployment: cluster.Deployment, AuthorityKey: cluster.AuthorityKey}
	claims := viewerClaims
	claims.Meeting, claims.Expiry = cluster.Deployment.Meeting, time.Now().Add(time.Hour)
	invitations, err := issuer.IssueLinks([]auth.Claims{claims})
	testutil.CheckNoError(t, err)
	viewer := startBrowser(t).openPage(invitations[0].Link)
	viewer.click("#join")
	viewer.waitForSound()

	// The link would otherwise name the first server.
	cluster.Processes[0].Kill()
	viewer.run(reloadDocument())
	viewer.waitForText("#source", "Receiving from a server")
	viewer.waitForSound()
}
