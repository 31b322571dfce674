package browsertest

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	annClaims = auth.Claims{Subject: "ann", Name: "Ann", Role: auth.Speaker, Speaker: 1}
	// laptopNetworkCommands add an interface with a default route.
	laptopNetworkCommands = getLANCommands("address add 192.0.2.7/24 dev lan", "route add default dev lan")
)

func TestSpeakerPageLeavesWhenItsProgramIsStopped(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	participant, err := daemon.ResolveParticipant(t.Context(), cluster.GetAgentConfig(), issueLink(t, cluster, annClaims))
	testutil.CheckNoError(t, err)
	agent, err := daemon.StartSpeakerAgent(t.Context(), participant, daemon.SpeakerOptions{DataDirectory: t.TempDir()}, quietLogger)
	testutil.CheckNoError(t, err)
	stopAgent := sync.OnceFunc(agent.Stop)
	t.Cleanup(stopAgent)
	publisher := startBrowser(t).openPage(fmt.Sprint(agent.URL, "/#token=", participant.Token), getDeviceScript(screenColor.String(), 1000))
	publisher.click("#join")
	publisher.waitForText("#phase", "Live")
	stopAgent()
	publisher.waitForText("#phase", "Offline")
	publisher.checkStaysTrue(`document.querySelector("#join").innerText === "Join the meeting"`)
}

func TestHostedSpeakerOutlastsARestartAndMakesWayForAnother(t *testing.T) {
	runInParallel(t)
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	testutil.RunIPCommands(t, laptopNetworkCommands...)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	agentConfig, options := cluster.GetAgentConfig(), daemon.AttendeeOptions{SpeakerDataDirectory: t.TempDir()}
	agentConfig.ListenHTTP = netip.MustParseAddrPort("127.0.0.1:7390")
	startAgent := func() (stopAgent func()) {
		agent, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, options, quietLogger)
		testutil.CheckNoError(t, err)
		stopAgent = sync.OnceFunc(agent.Stop)
		t.Cleanup(stopAgent)
		return stopAgent
	}
	openLink := func(claims auth.Claims) *page {
		opened := browser.openPage(issueLink(t, cluster, claims), getDeviceScript(screenColor.String(), 1000))
		opened.clickUntil("#open-speaker", "#open-speaker", `["7390", "7391"].includes(location.port)`)
		return opened
	}
	stopAgent := startAgent()
	first := openLink(annClaims)
	first.waitForText("#phase", "Not joined")
	first.click("#join")
	first.waitForText("#phase", "Live")
	stopAgent()
	first.waitForText("#phase", "Offline")
	startAgent()
	first.waitForText("#phase", "Live")
	first.waitForText("#warnings", "the recording lacks")

	second := openLink(auth.Claims{Subject: "bo", Name: "Bo", Role: auth.Speaker, Speaker: 2})
	second.waitForText("#slate", "Another speaker's page")
	first.closePage()
	second.waitForText("#phase", "Not joined")
}

func TestSpeakerPageJoinsAgainOnlyAfterAShortInterruption(t *testing.T) {
	runInParallel(t)
	// The page's clock advances only while requests fail, by interruptionMs.
	const interruptionScript = `let clockTime = Date.now(), failureCount = 0, interruptionMs = 0, publishing;
		Date.now = () => clockTime;
		const startTime = clockTime, readPageTime = performance.now.bind(performance);
		performance.now = () => readPageTime() + clockTime - startTime;
		const sendRequest = fetch, {addTransceiver} = RTCPeerConnection.prototype;
		RTCPeerConnection.prototype.addTransceiver = function (track, options) {
			if (options?.direction === "sendonly") publishing = this;
			return addTransceiver.call(this, track, options);
		};
		window.fetch = async (url, options) => {
			if (url !== "/api/state" || failureCount-- <= 0) return sendRequest(url, options);
			clockTime += interruptionMs;
			throw new TypeError("Failed to fetch");
		};
		window.interruptSession = (durationMs) => {
			[failureCount, interruptionMs] = [1, durationMs];
			publishing.close();
			publishing.dispatchEvent(new Event("connectionstatechange"));
		};
		window.isPublishing = () => publishing?.connectionState === "connected";`
	publisher := startBrowser(t).openPage(startDirectRelay(t).getSpeakerLink(), getDeviceScript(screenColor.String(), 1000), interruptionScript)
	publisher.waitForText("#phase", "Not joined")
	publisher.click("#join")
	publisher.waitForTrue("isPublishing()")
	publisher.execute("interruptSession(29_000)")
	publisher.waitForText("#warnings", "the recording lacks")
	publisher.execute("interruptSession(31_000)")
	publisher.waitForText("#warnings", "You left the meeting")
	publisher.checkStaysTrue(`!isPublishing() && document.querySelector("#join").innerText === "Join the meeting"`)
}

func TestSpeakerPageKeepsItsSessionWithoutANetwork(t *testing.T) {
	runInParallel(t)
	checkSessionWithoutNetwork(t, t, "")
}

// Without userAgentData the page publishes over UDP, as in every browser other than Chromium.
func TestSpeakerPageOverUDPKeepsItsSessionWithoutANetwork(t *testing.T) {
	runInParallel(t)
	checkSessionWithoutNetwork(t, t, "delete Navigator.prototype.userAgentData;")
}

func TestSpeakerPageWithoutEncodedTransformKeepsItsSessionWithoutANetwork(t *testing.T) {
	runInParallel(t)
	checkSessionWithoutNetwork(t, t, "delete Navigator.prototype.userAgentData; delete window.RTCRtpScriptTransform;")
}

// checkSessionWithoutNetwork removes the only interface of a publishing page that has run setupScript.
func checkSessionWithoutNetwork(t *testing.T, reporter testing.TB, setupScript string) {
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	testutil.RunIPCommands(t, laptopNetworkCommands...)
	relay := startDirectRelay(t)
	var frameCount atomic.Int64
	relay.update(func() { relay.observeAudio = func(media.Frame) { frameCount.Add(1) } })
	publisher := startBrowser(t).openPage(relay.getSpeakerLink(), setupScript+getDeviceScript(screenColor.String(), 1000))
	publisher.waitForText("#phase", "Not joined")
	publisher.execute("devices.isTalking = true")
	publisher.click("#join")
	var expected string
	waitForAudio := func() (sessionID string) {
		expectedCount := frameCount.Load() + 100
		testutil.WaitUntil(t, "the program has received 2 s of audio, or the session has ended", func() bool {
			return frameCount.Load() >= expectedCount || expected != "" && relay.speakerSite.Ingest.GetStatus().SessionID != expected
		})
		return relay.speakerSite.Ingest.GetStatus().SessionID
	}
	expected = waitForAudio()
	testutil.RunIPCommands(t, "link delete lan")
	if actual := waitForAudio(); actual != expected {
		reporter.Errorf("the session is %q, expected audio to go on in %q", actual, expected)
	}
}

func TestSpeakerPageLeavesAfterALongSleepThatItsSessionSurvives(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	publisher := startBrowser(t).openPage(relay.getSpeakerLink(), getDeviceScript(screenColor.String(), 1000))
	publisher.waitForText("#phase", "Not joined")
	publisher.click("#join")
	publisher.waitForText("#phase", "Live")
	relay.sleepDuration.Store(int64(50 * time.Second))
	publisher.execute("const readClock = Date.now; Date.now = () => readClock() + 50_000")
	publisher.waitForText("#warnings", "this computer was asleep")
	publisher.waitForText("#phase", "Not joined")
}
