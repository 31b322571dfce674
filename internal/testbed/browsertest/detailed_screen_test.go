package browsertest

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSmallChangesOfADetailedScreenArriveWithoutPauses(t *testing.T) {
	bug := knownbug.ExpectIntermittentFailure(t, "E13", "^the picture paused")
	const maxPauseMs = 1500
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	attendee, attendeeLink, err := cluster.StartAttendee(t.Context(), "viewer", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(attendee.Stop)
	speaker, speakerLink, err := cluster.StartSpeaker(t.Context(), "Slides", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(speaker.Stop)
	browser := startBrowser(t)
	viewer, publisher := browser.openPage(attendeeLink), browser.openPage(speakerLink, getDeviceScript("#c828a0", 1000), slidesScript)
	publisher.click("#join")
	publisher.click("#share")
	publisher.execute(`let count = 0; setInterval(() => Object.assign(window.slides.context, { fillStyle: count++ % 2 ? "#fff" : "#000" }).fillRect(0, 0, 32, 32), 200)`)
	viewer.waitForTrue(`document.querySelector("#stage video")?.videoWidth === 1920`)
	viewer.execute(`window.frameTimes = [performance.now()];
		const video = document.querySelector("#stage video");
		const noteFrame = () => frameTimes.push(performance.now()) && video.requestVideoFrameCallback(noteFrame);
		video.requestVideoFrameCallback(noteFrame)`)
	time.Sleep(8 * time.Second) // This includes a key frame.
	pauseMs := getValue[float64](viewer, "Math.max(...frameTimes.map((time, index) => (frameTimes[index + 1] ?? performance.now()) - time))")
	if pauseMs > maxPauseMs {
		bug.Errorf("the picture paused for %.0f ms, expected at most %d", pauseMs, maxPauseMs)
	}
}
