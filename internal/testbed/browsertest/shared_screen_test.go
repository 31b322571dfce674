package browsertest

import (
	_ "embed"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

//go:embed testdata/slides.js
var slidesScript string

// mainSkipDetector is a media.Player that notes whether the live main video has omitted frames.
type mainSkipDetector struct{ hasSkip atomic.Bool }

func (detector *mainSkipDetector) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	if frame.Skip.Stream.Kind == media.MainVideo {
		detector.hasSkip.Store(true)
	}
}

func (*mainSkipDetector) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

func (*mainSkipDetector) SetReducedQuality(clock.Instant, bool) {}

func TestSharedTextStaysLegibleWhileItScrolls(t *testing.T) {
	runInParallel(t)
	// The error is about 4 for the right text at 1080p, 29 at half that width and 50 for other text.
	const isLegible = `probe.getTiles("#stage").length && slides.getError(document.querySelector("#stage video")) < 10`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	var detector mainSkipDetector
	attendee, attendeeLink, err := cluster.StartAttendee(t.Context(), "viewer", 0, daemon.AttendeeOptions{Player: &detector}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(attendee.Stop)
	speaker, speakerLink, err := cluster.StartSpeaker(t.Context(), "Slides", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(speaker.Stop)
	browser := startBrowser(t)
	viewer, publisher := browser.openPage(attendeeLink, slidesScript), browser.openPage(speakerLink, getDeviceScript("#c828a0", 1000), slidesScript)
	publisher.click("#join")
	publisher.click("#share")
	viewer.execute("slides.scrollTo(0)")
	viewer.waitForTrue(isLegible)

	hasStalled := testutil.WatchForStall(t)
	viewer.execute(`const [video, tile] = ["#stage video", "#stage .tile"].map((selector) => document.querySelector(selector));
		[window.widths, window.degradedMs] = [new Set(), 0];
		setInterval(() => {
			const width = tile.matches(".has-picture") ? video.videoWidth : 0;
			widths.add(width);
			if (width !== 1920) degradedMs += 50;
		}, 50)`)
	publisher.execute("let scrollTop = 0; window.timer = setInterval(() => slides.scrollTo((scrollTop += 137)), 66)")
	time.Sleep(6 * time.Second)
	publisher.execute("clearInterval(timer); slides.scrollTo(50000)")
	viewer.execute("slides.scrollTo(50000)")
	viewer.waitForTrue(isLegible)
	if widths := getValue[[]int](viewer, "[...widths]"); len(widths) > 1 && !hasStalled() {
		// The bug omits a late frame, and ends within 10 s. A thumbnail that replaces the main layer omits none.
		knownbug.ExpectIntermittentFailure(t, "n-screen9", `^the picture had the widths \[1920 (0|320)( (0|320))?\],.* for \d{1,4} ms, with a skip: true;`).
			Errorf("the picture had the widths %v, where 0 is no picture, for %d ms, with a skip: %t; expected only 1920",
				widths, getValue[int](viewer, "degradedMs"), detector.hasSkip.Load())
	}
}
