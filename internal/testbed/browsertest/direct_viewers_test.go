package browsertest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newPeerConnection returns a client that uses only loopback.
func newPeerConnection(t *testing.T) *webrtc.PeerConnection {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetRemoteIPFilter(net.IP.IsLoopback)
	client, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// directAudience sends WHEP offers to a server on which one page already plays.
type directAudience struct {
	t            *testing.T
	cluster      *localcluster.Cluster
	browser      *browser
	viewer       *page
	metricsURL   string
	sessionCount int
}

func startDirectAudience(t *testing.T) *directAudience {
	var metricsAddress string
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		// The cell has this port only for UDP.
		metricsAddress = files.Deployment.Regions[0].Servers[0].CellAddresses[0].String()
		files.Servers[0].Listen.Metrics = metricsAddress
	}})
	expected := startClipSpeaker(t, cluster)
	audience := &directAudience{t: t, cluster: cluster, browser: startBrowser(t), metricsURL: "http://" + metricsAddress + "/metrics"}
	audience.viewer = audience.browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee}), withoutWebCodecs)
	audience.viewer.click("#join")
	audience.viewer.waitForPicture("#stage", expected)
	return audience
}

// addSession sends another attendee's offer, and returns false if the server is full. The client
// receives the answer only if shouldConnect.
func (audience *directAudience) addSession(shouldConnect bool) bool {
	t := audience.t
	audience.sessionCount++
	token, err := audience.cluster.IssueToken(auth.Claims{Subject: fmt.Sprint(audience.sessionCount), Role: auth.Attendee})
	testutil.CheckNoError(t, err)
	client := newPeerConnection(t)
	_, err = client.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
	testutil.CheckNoError(t, err)
	offer, err := client.CreateOffer(nil)
	testutil.CheckNoError(t, err)
	status, header, answer := postOffer(t, audience.cluster.Deployment.Regions[0].Servers[0].URL+"/whep", token, offer.SDP)
	if status == http.StatusServiceUnavailable && header.Get("Retry-After") != "" {
		return false
	}
	if status != http.StatusCreated || audience.sessionCount > 10_000 {
		t.Fatalf("session %d got %d %v %s, expected 201, or 503 with Retry-After", audience.sessionCount, status, header, answer)
	}
	if shouldConnect {
		testutil.CheckNoError(t, client.SetLocalDescription(offer))
		testutil.CheckNoError(t, client.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
		testutil.WaitUntil(t, "the handshake has ended", func() bool { return client.ConnectionState() >= webrtc.PeerConnectionStateConnected })
	}
	return true
}

func (audience *directAudience) getNotice() string {
	return getValue[string](audience.viewer, "document.querySelector('#notice').textContent")
}

func TestDirectViewersLoseQualityBeforeOneIsRefused(t *testing.T) {
	runInParallel(t)
	audience := startDirectAudience(t)
	waitUntil(t, func() error {
		for hasRoom := true; hasRoom; {
			hasRoom = audience.addSession(true)
		}
		if audience.getNotice() == "" {
			return fmt.Errorf("after %d sessions the first viewer has no notice, expected one of reduced quality", audience.sessionCount)
		}
		return nil
	})
	audience.viewer.waitForSound()
	audience.viewer.saveScreenshot("link-reduced")
}

func TestSessionsThatNeverConnectLeaveTheViewerItsQuality(t *testing.T) {
	t.Parallel()
	audience := startDirectAudience(t)
	for range 20 {
		audience.addSession(false)
		time.Sleep(100 * time.Millisecond)
	}
	for range 10 {
		if notice := audience.getNotice(); notice != "" {
			t.Fatalf("the connected viewer has the notice %q, expected none", notice)
		}
		time.Sleep(300 * time.Millisecond)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, audience.metricsURL, nil)
	testutil.CheckNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	testutil.CheckNoError(t, err)
	if match := regexp.MustCompile(`attendees\{.*"no_agent".*\} (\d+)`).FindStringSubmatch(string(metrics)); match == nil || match[1] != "1" {
		t.Errorf("the metric of direct viewers is %q, expected 1", match)
	}
}
