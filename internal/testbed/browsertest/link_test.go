package browsertest

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// noAgentParameter names a port that browsers refuse, so a test never finds a real agent of this machine.
const noAgentParameter, noSpeakerParameter = "&agent=9", "&speaker=9"

// startPublicCluster starts HTTPS servers, and a browser that trusts them and treats them as public.
func startPublicCluster(t *testing.T, regionNames ...string) (*localcluster.Cluster, *browser) {
	t.Helper()
	certificateFile, keyFile, certificate := testutil.WriteCertificate(t)
	files := config.TLS{CertificateFile: certificateFile, KeyFile: keyFile}
	var overrides []string
	cluster := startCluster(t, localcluster.Config{RegionNames: regionNames, ServersPerRegion: 2, EditCluster: func(cluster *config.Cluster) {
		cluster.Agent.CAFile = files.CertificateFile
		for index := range cluster.Servers {
			server := cluster.Deployment.GetServer(cluster.Servers[index].ID)
			server.URL = "https://" + server.IngestAddress.String()
			cluster.Servers[index].TLS, cluster.Agent.Servers[index] = files, server.URL
			overrides = append(overrides, server.IngestAddress.String()+"=public")
		}
	}})
	keyHash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return cluster, startBrowser(t,
		chromedp.Flag("ip-address-space-overrides", strings.Join(overrides, ",")),
		chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
}

// clickUntil clicks button until the expression isDone is true. On a busy machine the agent's answer can
// miss the page's timeout, which leaves retryButton.
func (page *page) clickUntil(button, retryButton, isDone string) {
	page.t.Helper()
	page.click(button)
	waitUntil(page.t, func() error {
		time.Sleep(time.Second)
		if isTrue, _ := evaluate[bool](page, "Boolean("+isDone+")"); isTrue {
			return nil
		}
		_, _ = chromedp.Run(page.ctx, chromedp.Evaluate[any](fmt.Sprintf("((button) => button?.checkVisibility() && button.click())(document.querySelector(%q))", retryButton), withUserGesture))
		return fmt.Errorf("%s is false, expected true", isDone)
	})
}

func (page *page) joinThroughAgent(button, retryButton, agentURL string) {
	page.t.Helper()
	page.clickUntil(button, retryButton, fmt.Sprintf("location.origin === %q", agentURL))
}

// getPortParameter returns the link parameter name with the port of agentURL.
func getPortParameter(name, agentURL string) string {
	return "&" + name + "=" + agentURL[strings.LastIndex(agentURL, ":")+1:]
}

func TestPublicLinkLeadsToTheAgents(t *testing.T) {
	runInParallel(t)
	cluster, browser := startPublicCluster(t, "europe", "america")
	expected := startClipSpeaker(t, cluster)
	agent, err := daemon.StartAttendeeAgent(t.Context(), cluster.GetAgentConfig(), daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)

	// The health page has no content security policy, so only the browser's loopback rule can stop this.
	control := browser.openPage(cluster.Deployment.Regions[0].Servers[0].URL + daemon.HealthPath)
	control.isPolicyErrorExpected.Store(true)
	if getValue[bool](control, fmt.Sprintf(`fetch(%q, {mode: "no-cors", signal: AbortSignal.timeout(2000)}).then(() => true, () => false)`, agent.URL)) {
		t.Fatal("the server's page can fetch from loopback, expected the browser to treat it as public")
	}

	viewer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee}) + getPortParameter("agent", agent.URL))
	viewer.waitForText("#join", "Join the meeting")
	viewer.saveScreenshot("link-lobby")
	viewer.joinThroughAgent("#use-agent", "#use-agent", agent.URL)
	viewer.waitForPicture("#stage", expected)
	viewer.waitForSound()

	speakerAgent, speakerLink, err := cluster.StartSpeaker(t.Context(), "Speaker B", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(speakerAgent.Stop)
	publisher := browser.openPage(strings.Replace(speakerLink, speakerAgent.URL, cluster.Deployment.Regions[0].Servers[0].URL, 1) + getPortParameter("speaker", speakerAgent.URL) + noAgentParameter)
	publisher.waitForText("#open-speaker", "Use the agent")
	publisher.saveScreenshot("link-speaker")
	publisher.joinThroughAgent("#open-speaker", "#open-speaker", speakerAgent.URL)
	publisher.waitForText("#phase", "Not joined")
}

func TestSpeakerLinkNeedsOnlyTheManagedAgent(t *testing.T) {
	runInParallel(t)
	cluster, browser := startPublicCluster(t, "europe")
	options := daemon.AttendeeOptions{SpeakerDataDirectory: t.TempDir(), SpeakerIdleTimeout: 10 * time.Second}
	agent, err := daemon.StartAttendeeAgent(t.Context(), cluster.GetAgentConfig(), options, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	link := issueLink(t, cluster, auth.Claims{Subject: "ann", Name: "Ann Lee", Role: auth.Speaker, Speaker: 1}) + noSpeakerParameter
	pageWithoutAgent := browser.openPage(link + noAgentParameter)
	pageWithoutAgent.click("#open-speaker")
	pageWithoutAgent.waitForText("#agent-note", "No meshrelay agent runs")
	pageWithoutAgent.waitForText("#copy-command", "Copy the command")
	pageWithoutAgent.closePage()

	expected := picture{name: "Ann Lee", width: deviceMainWidth, color: color{200, 40, 160}}
	publisher := browser.openPage(link+getPortParameter("agent", agent.URL), getDeviceScript(expected.color.String(), 1000))
	publisher.waitForText("#preview-stage", "Ann Lee (you)")
	publisher.clickUntil("#open-speaker", "#open-speaker", `document.querySelector("#whip-details")?.checkVisibility()`)
	publisher.execute("devices.isTalking = true")
	publisher.click("#join")
	publisher.waitForText("#saved", "Saved up to")
	viewer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee}))
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)
	viewer.waitForTone(1000)

	origin := getValue[string](publisher, "location.origin")
	publisher.click("#join")
	publisher.waitForText("#phase", "Not joined")
	publisher.closePage()
	testutil.WaitUntil(t, "the unused speaker has stopped", func() bool {
		response, err := http.Head(origin)
		return err != nil || response.Body.Close() != nil
	})

	failure := browser.openPage(cluster.Deployment.Regions[0].Servers[0].URL + "/sign-in")
	failure.waitForText(".slate", "this server has no sign-in")
	failure.saveScreenshot("sign-in-failure")
}

func TestBrowserWithoutWebCodecsPlaysFromAServerAndSurvivesItsDeath(t *testing.T) {
	runInParallel(t)
	cluster, browser := startPublicCluster(t, "europe", "america")
	expected := startClipSpeaker(t, cluster)
	viewer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee, Region: "america"}), withoutWebCodecs)
	viewer.click("#join")
	viewer.waitForText("#source", "Playing from a server in america. This browser lacks AudioDecoder.")
	viewer.waitForPicture("#stage", expected)
	viewer.waitForSound()
	viewer.saveScreenshot("link-direct")

	sessionURL := getValue[string](viewer, `performance.getEntriesByType("resource").map(({name}) => name.split("?")[0]).findLast((url) => url.endsWith("/whep"))`)
	for index, server := range cluster.Servers {
		if sessionURL == cluster.Deployment.GetServer(server.ID).URL+"/whep" {
			cluster.Processes[index].Kill()
		}
	}
	viewer.waitForTrue(fmt.Sprintf(`performance.getEntriesByType("resource").map(({name}) => name.split("?")[0]).some((url) => url.endsWith("/whep") && url !== %q)`, sessionURL))
	viewer.waitForSound()
	viewer.waitForPicture("#stage", expected)
}

func TestPhoneSelectsTheNearestRegionAndPlaysWithoutUDP(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america", "india"}, ServersPerRegion: 1})
	expected := startClipSpeaker(t, cluster)
	// Only america answers probes promptly, and answers lose their UDP candidates.
	script := fmt.Sprintf(`
		const {fetch} = window, {setRemoteDescription} = RTCPeerConnection.prototype;
		window.fetch = async (url, options) => {
			if (url.endsWith("/api/ping") && !url.startsWith(%q)) await new Promise((resolve) => setTimeout(resolve, 1000));
			return fetch(url, options);
		};
		RTCPeerConnection.prototype.setRemoteDescription = function ({type, sdp}) {
			return setRemoteDescription.call(this, {type, sdp: sdp.replace(/^a=candidate.* udp .*\r\n/gm, "")});
		};`, cluster.Deployment.Regions[1].Servers[0].URL)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee}), script, withoutWebCodecs)
	viewer.waitForText("#join", "Join the meeting")
	viewer.run(chromedp.EmulateViewport(375, 720, chromedp.EmulateMobile, chromedp.EmulateTouch), reloadDocument())
	viewer.pressButton("#join")
	viewer.waitForText("#source", "Playing from a server in america")
	viewer.waitForPicture("#stage", expected)
	viewer.waitForSound()
}
