package browsertest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/pagepeer/pageconfig"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// withoutCapturePermission keeps the local address hidden, as it is for attendees.
var withoutCapturePermission = chromedp.Flag("use-fake-ui-for-media-stream", false)

// coreMeeting is a meeting whose pages run the attendee core without playback. Their origin is that of no server.
type coreMeeting struct {
	t       *testing.T
	cluster *localcluster.Cluster
	// browser is that of the next page. If it is nil, openCore starts one.
	browser *browser
	pageURL string
}

func startCoreMeeting(t *testing.T, clusterConfig localcluster.Config) *coreMeeting {
	t.Helper()
	meeting := &coreMeeting{t: t, cluster: startCluster(t, clusterConfig)}
	compressed, err := os.ReadFile(filepath.Join(*buildDirectory, "peer.wasm.br"))
	testutil.CheckNoError(t, err)
	mux := http.NewServeMux()
	web.MountAssets(mux)
	mux.Handle("GET /", http.FileServer(http.Dir("testdata")))
	mux.HandleFunc("GET /peer.wasm", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/wasm")
		_, _ = io.Copy(writer, brotli.NewReader(bytes.NewReader(compressed))) // The page reports a failure.
	})
	mux.Handle("GET /wasm_exec.js", http.FileServer(http.Dir(*buildDirectory)))
	listener, err := net.Listen("tcp", net.JoinHostPort(meeting.cluster.Deployment.Regions[0].Servers[0].IngestAddress.Addr().String(), "0"))
	testutil.CheckNoError(t, err)
	site := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux, ReadHeaderTimeout: waitTimeout}}
	site.Start()
	t.Cleanup(site.Close)
	meeting.pageURL = site.URL + "/core.html"
	startClipSpeaker(t, meeting.cluster)
	return meeting
}

func (meeting *coreMeeting) issueToken(subject string) string {
	meeting.t.Helper()
	token, err := meeting.cluster.IssueToken(auth.Claims{Subject: subject, Role: auth.Attendee})
	testutil.CheckNoError(meeting.t, err)
	return token
}

// openCore opens a page whose global variable core holds the last PeerStatus and the frame counts.
func (meeting *coreMeeting) openCore(token string, uploadLimit int, scripts ...string) *page {
	t, current := meeting.t, meeting.cluster.Deployment
	t.Helper()
	config, err := json.Marshal(pageconfig.Config{Regions: current.Regions, Settings: current.Settings})
	testutil.CheckNoError(t, err)
	if meeting.browser == nil {
		meeting.browser = startBrowser(t, withoutCapturePermission)
	}
	opened := meeting.browser.openPage(meeting.pageURL, scripts...)
	opened.execute(fmt.Sprintf("startCore({config: %q, token: %q, uploadLimit: %d})", config, token, uploadLimit))
	t.Cleanup(func() {
		if state, err := evaluate[string](opened, "JSON.stringify(window.core)"); err == nil {
			t.Logf("core state: %s", state)
		}
	})
	return opened
}

// waitForFrames waits for another 2 s of audio and a second of main video.
func (page *page) waitForFrames() {
	page.t.Helper()
	page.waitForTrue("window.core?.state === 'joined'")
	page.execute("window.earlier = core")
	page.waitForTrue("core.audio >= earlier.audio + 100 && core.main >= earlier.main + 15")
}

func TestCoreWithoutWebRTCPlaysByWebSocketAndLeaves(t *testing.T) {
	runInParallel(t)
	const withoutWebRTC = "delete window.RTCPeerConnection"
	meeting := startCoreMeeting(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	attending := meeting.openCore(meeting.issueToken("attendee"), 0, withoutWebRTC)
	attending.waitForFrames()
	attending.waitForTrue("core.view.phase === 'live' && core.server_bytes > 0 && core.peer_bytes === 0")
	attending.execute("worker.postMessage('leave')")
	attending.waitForTrue("core.state === 'left'")

	refused := meeting.openCore("mr1_invalid", 0, withoutWebRTC)
	refused.waitForTrue("window.core?.state === 'refused' && core.refusal.includes('token')")
}
