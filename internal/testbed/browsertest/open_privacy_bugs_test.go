package browsertest

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Another origin has its own locks, as another browser does.
func TestSpeakerPageOfAnotherAddressHidesCuesWhileTheFirstSharesAScreen(t *testing.T) {
	runInParallel(t)
	relay, browser := startDirectRelay(t), startBrowser(t)
	presenter := browser.openPage(relay.getSpeakerLink(), getDeviceScript(annCamera.color.String(), 0))
	second := browser.openPage(strings.Replace(relay.getSpeakerLink(), "127.0.0.1", "localhost", 1), getDeviceScript(annCamera.color.String(), 0))
	presenter.pressButton("#share")
	presenter.waitForText("#preview-stage", "Your screen")
	relay.update(func() { relay.speakerStatus.Cues = []speakerwire.Cue{{ID: 1, Text: "2 minutes"}} })
	presenter.waitForText("#privacy-note", "You have a cue")
	// A page shows neither until it has queried the locks of other tabs.
	second.waitForTrue(`document.title.includes("Cue") && ["#cues", "#privacy-panel"].some((selector) => document.querySelector(selector).checkVisibility())`)
	if bug := knownbug.ExpectFailure(t, "n-cue1", "^the second page shows"); getValue[bool](second, `document.querySelector("#cues").checkVisibility()`) {
		bug.Error("the second page shows the cue during the screen share, expected it hidden")
	}
}

// A busy main thread prolongs the time from the end of the sleep to the page's next timer.
func TestSpeakerPageSendsNothingBetweenASleepAndItsNextTimer(t *testing.T) {
	runInParallel(t)
	// maxEarlierFrameCount covers the frames from before the sleep that arrive after it.
	const maxEarlierFrameCount = 10
	relay := startDirectRelay(t)
	var frameCount atomic.Int64
	relay.update(func() { relay.observeAudio = func(media.Frame) { frameCount.Add(1) } })
	publisher := startBrowser(t).openPage(relay.getSpeakerLink(), getDeviceScript(screenColor.String(), 1000))
	publisher.waitForText("#phase", "Not joined")
	publisher.click("#join")
	testutil.WaitUntil(t, "the page sends audio", func() bool { return frameCount.Load() > 0 })
	relay.sleepDuration.Store(int64(50 * time.Second))
	frameCount.Store(0)
	publisher.execute(`const readClock = Date.now; Date.now = () => readClock() + 50_000;
		for (const endTime = performance.now() + 1000; performance.now() < endTime; );`)
	publisher.waitForText("#warnings", "this computer was asleep")
	if bug := knownbug.ExpectIntermittentFailure(t, "J-11", `^the page has sent \d+ audio frames after the sleep`); frameCount.Load() > maxEarlierFrameCount {
		bug.Errorf("the page has sent %d audio frames after the sleep, expected at most %d", frameCount.Load(), maxEarlierFrameCount)
	}
}
