package browsertest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	isPlayingLive = `document.querySelector("#phase").textContent === "Live"`
	getElapsedMs  = "(probe.status.rewind.position_ms - probe.status.rewind.start_ms)"
)

// killServerOf kills the server that tracks the attendee with subject.
func (meeting *rewindMeeting) killServerOf(subject string) {
	meeting.t.Helper()
	var matches []console.Participant
	testutil.CheckNoError(meeting.t, meeting.producer.Call(meeting.t.Context(), http.MethodGet, "console/participants?query="+subject, nil, &matches))
	if len(matches) != 1 || len(matches[0].Devices) != 1 {
		meeting.t.Fatalf("the search for %s found %+v, expected one device", subject, matches)
	}
	meeting.cluster.Processes[slices.IndexFunc(meeting.cluster.Servers, func(server config.ClusterServer) bool { return server.Name == matches[0].Devices[0].Server })].Kill()
}

func TestLatePageRewindsFromAnotherPageAndCatchesUpWhileItsServerIsKilled(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	// The highest note of the earlier speaker's sound. Without the time stretch it would be half as high again.
	const topFrequency, shiftedFrequency = 524, 786
	meeting := startRewindMeeting(t)
	supplier := meeting.joinPage(startBrowser(t), "punctual", "unlimited")
	supplier.waitForPicture("#stage", earlierPicture)
	supplier.execute(withoutDisplay)
	time.Sleep(12 * time.Second) // The supplier gets this part of the meeting.
	meeting.handOver(0)
	late := meeting.joinPage(startBrowser(t), "latecomer", "off")
	late.waitForPicture("#stage", laterPicture)
	late.waitForTrue(isFedByColleagues)

	late.pressSeekKey(kb.Home)
	late.waitForPicture("#stage", earlierPicture)
	late.waitForText("#rewind-behind", "behind live")
	late.countTone(topFrequency)
	late.countTone(shiftedFrequency)
	late.pressButton("#rewind-speed")
	late.checkSoundAndPicture(1.5)
	late.checkTrue(fmt.Sprintf("probe.toneBlockCounts[%d] > 10 && probe.toneBlockCounts[%d] === 0", topFrequency, shiftedFrequency))
	late.waitForPicture("#stage", laterPicture)
	if bytes := getValue[[2]float64](late, "[probe.status.rewind.peer_bytes, probe.status.rewind.server_bytes]"); bytes[0] <= bytes[1] {
		t.Errorf("the page rewound %.0f bytes from its peer and %.0f from servers, expected most from the peer", bytes[0], bytes[1])
	}

	// On a slow machine the page is too far behind to catch up within waitTimeout.
	for range getValue[int](late, "Math.max(Math.floor((probe.status.rewind.live_ms - probe.status.rewind.position_ms - 12000) / 10000), 0)") {
		late.pressSeekKey(kb.ArrowRight)
	}
	late.checkTrue("probe.status.rewind.is_active")
	late.execute(`setInterval(() => {
		const status = probe.status.rewind;
		if (status.is_active) window.lastBehindMs = status.live_ms - status.position_ms;
	}, 100)`)
	meeting.killServerOf("latecomer")
	late.waitForTrue(isPlayingLive)
	late.checkTrue("lastBehindMs < 6000 && !" + hasRequestedWHEP) // It has caught up, and not given up.
	late.waitForPicture("#stage", laterPicture)
	late.checkSoundAndPicture(1)
}

func TestRewoundPageHasPastCaptionsAndLanguageWithLivePollsAndOutlastsAReload(t *testing.T) {
	runInParallel(t)
	const interpreterFrequency = 698 // The highest note of clip 3.
	meeting, browser := startRewindMeeting(t), startBrowser(t)
	spanish, err := media.ParseLanguage("es")
	testutil.CheckNoError(t, err)
	interpreter, _, err := meeting.cluster.StartPublisher(t.Context(), meeting.cluster.AddInterpreter("Interpreter", 0, spanish), nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(interpreter.Stop)
	go clip.PlayAudioDuration(t.Context(), 3, 10*time.Second, native.ReadClock, func(frame media.Frame) error {
		if frame.Kind != media.Audio {
			return nil
		}
		return interpreter.PublishFrame(frame)
	})
	meeting.postCaption("Earlier words", 10*time.Second)
	room := browser.openPage(issueLink(t, meeting.cluster, viewerClaims) + "&display=room")
	room.waitForPicture("#stage", earlierPicture)
	room.checkTrue(`probe.status.rewind.is_available && document.querySelector("#rewind").hidden`)
	room.closePage()
	meeting.handOver(11 * time.Second)
	meeting.postCaption("Later words", 30*time.Second)
	viewer := meeting.joinPage(browser, "viewer", "")
	viewer.selectOption("#caption-language", "en")
	viewer.selectOption("#sound-language", "es")
	viewer.waitForPicture("#stage", laterPicture)
	viewer.waitForText("#captions", "Later words")
	viewer.saveScreenshot("rewind-live")

	viewer.pressSeekKey(kb.Home)
	viewer.waitForPicture("#stage", earlierPicture)
	viewer.waitForTone(interpreterFrequency)
	viewer.run(chromedp.KeyEvent("k"))
	viewer.waitForText("#phase", "Paused")
	viewer.waitForTrue(`document.querySelector("#captions").textContent === "Earlier words"`)
	pausedPosition := getValue[int64](viewer, "probe.status.rewind.position_ms")
	var poll struct{ ID string }
	testutil.CheckNoError(t, meeting.producer.Call(t.Context(), http.MethodPost, "console/polls", map[string]any{"text": "Which floor?", "options": []string{"1", "2"}}, &poll))
	testutil.CheckNoError(t, meeting.producer.Call(t.Context(), http.MethodPatch, "console/polls", map[string]any{"id": poll.ID, "state": "open"}, &eventtext.Receipt{}))
	meeting.submitCommand(control.Action{Kind: control.SetBanner, Text: "Please vote"})
	viewer.waitForText("#banner", "Please vote")
	viewer.click("#polls button:last-child")
	viewer.waitForText("#polls", "“2” is counted")
	viewer.execute("probe.soundBlockCount = 0")
	viewer.checkRewindLayouts()
	// A picture without frames would expire after 4 s.
	viewer.waitForTrue("probe.getTime() - Math.max(...rewind.frameTimes) > 5000")
	viewer.checkTrue(`probe.getTiles("#stage")[0]?.name === "Earlier" && probe.soundBlockCount === 0`)

	viewer.run(reloadDocument())
	viewer.waitForText("#phase", "Paused")
	// A seek starts at a segment, up to 3 s before its target.
	viewer.waitForTrue(fmt.Sprintf(`Math.abs(probe.status.rewind.position_ms - %d) <= 3100 && probe.getTiles("#stage")[0]?.name === "Earlier"`, pausedPosition))
	viewer.waitForTrue(`/^0:\d\d, \d:\d\d behind live$/.test(document.querySelector("#rewind-position").ariaValueText)`)
	viewer.pressLabeledButton("Play")
	viewer.waitForPicture("#stage", earlierPicture)
	viewer.waitForSound()
	viewer.pressButton("#rewind-live")
	viewer.waitForTrue(isPlayingLive)
	viewer.checkSeekBar()
	viewer.waitForPicture("#stage", laterPicture)
	viewer.run(reloadDocument())
	viewer.waitForPicture("#stage", laterPicture)
	viewer.checkTrue(isPlayingLive)
}

// checkSeekBar pauses a live page, seeks by mouse and by keyboard, and returns to live.
func (page *page) checkSeekBar() {
	page.t.Helper()
	page.run(chromedp.KeyEvent("k"))
	page.waitForText("#phase", "Paused")
	page.click("#rewind-position")
	middleMs := getValue[float64](page, "(probe.status.rewind.live_ms - probe.status.rewind.start_ms) / 2")
	page.waitForTrue(fmt.Sprintf("Math.abs(%s - %f) < 4000", getElapsedMs, middleMs))
	earlierMs := getValue[float64](page, getElapsedMs)
	page.pressSeekKey(kb.ArrowRight)
	page.waitForTrue(fmt.Sprintf("probe.status.rewind.is_paused && %s > %f + 1000", getElapsedMs, max(middleMs, earlierMs)))
	page.pressSeekKey(kb.End)
	page.waitForTrue(isPlayingLive)
}

// checkRewindLayouts fails unless each control is on the screen of a phone and of a laptop, and large enough for a finger.
func (page *page) checkRewindLayouts() {
	page.t.Helper()
	for _, size := range [][2]int64{{360, 740}, {667, 375}, {1280, 760}} {
		page.run(chromedp.EmulateViewport(size[0], size[1]))
		page.waitForTrue(`scrollTo(0, 0) || document.documentElement.scrollWidth <= innerWidth && [...document.querySelectorAll("#rewind :is(button, input)")].every((control) => {
			const {left, top, width, height} = control.getBoundingClientRect();
			return width >= 44 && height >= 32 && document.elementFromPoint(left + width / 2, top + height / 2)?.closest("button, input") === control;
		})`)
		page.saveScreenshot(fmt.Sprint("rewind-", size[0]))
	}
	page.run(chromedp.EmulateViewport(640, 400))
}

func TestCutAndOffSwitchAndRemovalStopARewindWithinTenSeconds(t *testing.T) {
	runInParallel(t)
	const maxStopMs = 10_000
	meeting, browser := startRewindMeeting(t), startBrowser(t)
	meeting.postCaption("Secret words", 30*time.Second)
	producer := browser.openPage(convertToConsoleLink(issueLink(t, meeting.cluster, producerClaims)), withoutDisplay)
	viewer := meeting.joinPage(startBrowser(t), "viewer", "unlimited")
	viewer.selectOption("#caption-language", "en")
	// Uncut, the earlier speaker would play for longer than maxStopMs after the cut.
	meeting.handOver(20 * time.Second)
	viewer.waitForPicture("#stage", laterPicture)
	producer.pressButton("#select-recent")
	producer.fillInput("cut-end", meeting.handoverTime.Add(time.Second).Format(time.TimeOnly))
	producer.pressButton("#cut-span")
	producer.waitForText("#confirmation", "cannot be undone")
	viewer.pressSeekKey(kb.Home)
	viewer.waitForPicture("#stage", earlierPicture)
	viewer.waitForText("#captions", "Secret words")
	checkStop := func(cause string, commandTime time.Time, condition, lastFrameTime string) {
		t.Helper()
		viewer.waitForTrue(condition)
		delayMs := getValue[float64](viewer, lastFrameTime) - float64(commandTime.UnixMilli())
		if t.Logf("the last frame was shown %.0f ms after the %s", delayMs, cause); delayMs > maxStopMs {
			t.Errorf("expected at most %d ms", maxStopMs)
		}
	}
	producer.confirmDialog()
	checkStop("cut", time.Now(), `probe.getTiles("#stage")[0]?.name === "Later" && !document.querySelector("#captions").textContent`, "Math.max(...rewind.frameTimes.slice(0, 2))")
	producer.waitForText("#cuts", "Cut: ")
	producer.waitForText("#log", "from rewind")
	producer.checkLayouts("rewind-console")
	viewer.execute("rewind.frameTimes.fill(0)")
	viewer.pressSeekKey(kb.Home)
	viewer.waitForText("#notice", "The producer has removed the part before this")
	viewer.waitForPicture("#stage", laterPicture)
	viewer.checkTrue("rewind.frameTimes[0] + rewind.frameTimes[1] === 0")
	viewer.saveScreenshot("rewind-cut")

	viewer.run(chromedp.KeyEvent("k"))
	viewer.waitForText("#phase", "Paused")
	producer.pressLabeledButton("Turn off rewind")
	checkStop("off switch", time.Now(), isPlayingLive+` && document.querySelector("#rewind").hidden`, "probe.getTime()")
	viewer.waitForText("#notice", "turned off rewind")
	producer.pressLabeledButton("Turn on rewind")
	viewer.pressButton("#rewind-back")
	viewer.waitForText("#phase", "Behind live")
	viewer.waitForPicture("#stage", laterPicture)

	removalTime := time.Now()
	meeting.submitCommand(control.Action{Kind: control.RevokeSubject, Text: "viewer"})
	checkStop("removal", removalTime, `document.querySelector("#slate").innerText.includes("cannot join") && probe.getTiles("#stage").length === 0`, "probe.getTime()")
	viewer.checkTrue(`document.querySelector("#rewind").hidden`)
}

func TestPageOffersWhatItMissedAndTheAgentsPageRewinds(t *testing.T) {
	runInParallel(t)
	meeting, browser := startRewindMeeting(t), startBrowser(t)
	viewer := meeting.joinPage(browser, "viewer", "")
	viewer.waitForPicture("#stage", earlierPicture)
	viewer.waitForSound()
	viewer.checkTrue(`document.querySelector("#missed").hidden`)
	handover := time.AfterFunc(6*time.Second, func() { meeting.handOver(0) })
	defer handover.Stop()
	browser.pauseProcesses(7 * time.Second)
	viewer.waitForText("#missed", "seconds of the meeting")
	viewer.waitForPicture("#stage", laterPicture)
	viewer.saveScreenshot("rewind-missed")
	viewer.pressButton("#watch-missed")
	viewer.waitForPicture("#stage", earlierPicture)
	viewer.checkTrue(`document.querySelector("#missed").hidden`)
	viewer.closePage()

	agent, link, err := meeting.cluster.StartAttendee(t.Context(), "agent", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	agentPage := browser.openPage(link, getRewindScript())
	agentPage.waitForPicture("#stage", laterPicture)
	agentPage.execute("rewind.watchPictures()")
	agentPage.pressSeekKey(kb.Home)
	agentPage.waitForPicture("#stage", earlierPicture)
	agentPage.pressButton("#rewind-speed")
	agentPage.checkSoundAndPicture(1.5)
	// A WHEP viewer shares the agent's playout.
	browser.openPage(link, withoutWebCodecs).waitForPicture("#stage", laterPicture)
	agentPage.waitForTrue(isPlayingLive + ` && document.querySelector("#rewind").hidden`)
}

func TestRewindKeepsItsPositionThroughARestartOfTheCoreAndAPauseOfAllServers(t *testing.T) {
	runInParallel(t)
	meeting := startRewindMeeting(t)
	viewer := meeting.joinPage(startBrowser(t), "viewer", "")
	sendSignal := func(signal syscall.Signal) {
		for _, process := range meeting.cluster.Processes {
			testutil.CheckNoError(t, process.SendSignal(signal))
		}
	}
	viewer.waitForPicture("#stage", earlierPicture)
	time.Sleep(20 * time.Second) // This outlasts the 8 s for which the page plays without a server.
	meeting.handOver(0)
	viewer.pressSeekKey(kb.Home)
	// A page that has joined before the first segment plays it from its own cache, without a byte from a server.
	viewer.waitForTrue(fmt.Sprintf("probe.status.rewind.is_active && probe.status.rewind.has_range && %[1]s > 100 && %[1]s < 8000", getElapsedMs))
	viewer.run(chromedp.KeyEvent("k"))
	viewer.waitForText("#phase", "Paused")
	viewer.execute("window.oldBytes = probe.status.server_bytes")
	pausedMs := getValue[float64](viewer, getElapsedMs)
	viewer.selectSharing("server-only")
	viewer.waitForTrue("probe.status.server_bytes < oldBytes")
	// A seek starts at a segment, up to 3 s before its target.
	viewer.waitForTrue(fmt.Sprintf("probe.status.rewind.is_paused && probe.status.rewind.has_range && %[1]s < 8000 && Math.abs(%[1]s - %[2]f) <= 3100", getElapsedMs, pausedMs))
	viewer.pressLabeledButton("Play")
	viewer.waitForPicture("#stage", earlierPicture)

	sendSignal(syscall.SIGSTOP)
	viewer.waitForText("#slate", "No server answers")
	viewer.checkTrue(`probe.getTiles("#stage").length === 0`)
	stoppedMs := getValue[int](viewer, getElapsedMs)
	sendSignal(syscall.SIGCONT)
	viewer.waitForTrue(fmt.Sprintf(`%s > %d + 1000 && document.querySelector("#phase").textContent === "Behind live"`, getElapsedMs, stoppedMs))
	viewer.waitForPicture("#stage", earlierPicture)
	viewer.checkTrue(`document.querySelector("#missed").hidden && !` + hasRequestedWHEP)

	// A paused page would not learn of a cut either.
	viewer.pressLabeledButton("Pause")
	viewer.waitForText("#phase", "Paused")
	sendSignal(syscall.SIGSTOP)
	viewer.waitForTrue(`probe.getTiles("#stage").length === 0`)
	sendSignal(syscall.SIGCONT)
}

func TestTimeStretchKeepsThePitchWithoutClicks(t *testing.T) {
	t.Parallel()
	tester := startBrowser(t).openPage(startDirectRelay(t).attendeeURL, getRewindScript())
	for _, frequency := range []float64{85, 220, 1000} {
		for _, blockMs := range []int{10, 20, 60} {
			actual := getValue[[4]float64](tester, fmt.Sprintf("rewind.stretchTone(%v, %d)", frequency, blockMs))
			if math.Abs(actual[0]-frequency) > 0.01*frequency+1 || actual[1] != 2000 || actual[2] > 1.1 || actual[3] < 0.95 {
				t.Errorf("3 s of %v Hz in blocks of %d ms give %v Hz for %v ms, with %.2f times the steps and %.2f of the amplitude, expected the same tone for 2000 ms",
					frequency, blockMs, actual[0], actual[1], actual[2], actual[3])
			}
		}
	}
}

// The simulator's tests show when the core reports each cause.
func TestRewindNamesTheCauseOfItsWaitAndOffersOnlyRealOutages(t *testing.T) {
	t.Parallel()
	actual := getValue[[]string](openIdlePage(t), `import("/assets/attendee_view.js").then(({AttendeeView}) => {
		let renderView, now = 1e12, mediaTime = now;
		[window.setInterval, Date.now] = [(handler) => (renderView = handler), () => now];
		const player = {isConnected: true, tiles: [{element: document.body, show() {}}], setVolume() {}, getSources: () => ({pictures: [], talkingIDs: []}), getMediaAgeMs: () => now - mediaTime};
		const source = {meeting: {phase: "live"}, interruption: "", player, rewind: {is_available: true}};
		new AttendeeView().selectSource(source);
		const readText = (id) => (document.getElementById(id).checkVisibility() ? document.getElementById(id).textContent : "");
		const offers = ["", "no server"].map((interruption) => {
			for (let step = 0; step < 8; step++) [source.interruption, now] = [interruption, now + 1000], renderView();
			[source.interruption, mediaTime] = ["", now];
			renderView();
			return readText("missed-text");
		});
		return [...offers, ...["egress_cap", "server"].map((cause) => {
			Object.assign(source.rewind, {is_active: true, wait_reason: cause});
			renderView();
			return readText("slate-detail").split(". ")[0];
		})];
	})`)
	if expected := []string{"", "You missed 8 seconds of the meeting.", "The servers have no capacity for this part now", "No server answers"}; !slices.Equal(actual, expected) {
		t.Errorf("the texts are %q, expected %q", actual, expected)
	}
}
