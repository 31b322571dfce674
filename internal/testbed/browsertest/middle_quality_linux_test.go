package browsertest

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// waitForWidth returns once the last frameCount frames of shownFrames are width wide.
func (attendee *pageAttendee) waitForWidth(reporter testing.TB, width, frameCount int) {
	attendee.t.Helper()
	startTime := time.Now()
	attendee.waitForTrueOrReport(reporter, fmt.Sprintf("shownFrames.length >= %d && shownFrames.slice(-%[1]d).every(({width}) => width === %d)", frameCount, width))
	attendee.t.Logf("%s has shown %d frames that are %d wide after %v", attendee.name, frameCount, width, time.Since(startTime).Round(100*time.Millisecond))
}

func TestFullHDSpeakerReachesANarrowDownlinkAtTheMiddleQuality(t *testing.T) {
	bug := knownbug.ExpectIntermittentFailure(t, "n-quality1", `width === 1920\) is false`)
	if !enterNamespace(t) {
		return
	}
	const fullWidth, middleWidth, thumbnailWidth, queueTime = 1920, 640, 320, 200 * time.Millisecond
	meeting := startPageServers(t, 2_500_000)
	token, err := meeting.cluster.IssueToken(meeting.cluster.AddSpeaker("Chair", pageSpeakerRegion))
	testutil.CheckNoError(t, err)
	chair := startBrowser(t).openPage(config.FormatLink(meeting.cluster.Deployment.Regions[pageSpeakerRegion].Servers[0].URL, token),
		timecodeScript, getDeviceScript("#c828a0", 0), "Object.assign(devices, {cameraScale: 3, hasNoise: true, frameIntervalMs: 66})")
	chair.click("#join")
	wide := meeting.addAttendee("wide", meeting.network.addRouter(routerSpec{delay: 5 * time.Millisecond, uplinkMbps: 50}), "unlimited", withoutDisplay)
	home := meeting.network.addRouter(routerSpec{delay: 15 * time.Millisecond, uplinkMbps: 1})
	narrow := meeting.addAttendee("narrow", home, "off", withoutDisplay)
	for _, attendee := range meeting.attendees {
		attendee.waitForTrue("probe.soundBlockCount > 0")
		attendee.execute(`window.shownFrames = timecode.listFrames(document.querySelector("#stage video"))`)
	}
	narrow.waitForWidth(bug, fullWidth, 5)
	for _, step := range []struct{ kbps, width, frameCount int }{{1500, middleWidth, 45}, {500, thumbnailWidth, 5}, {50_000, fullWidth, 5}} {
		home.limitDownlink(step.kbps, queueTime)
		narrow.waitForWidth(t, step.width, step.frameCount)
		wide.waitForWidth(bug, fullWidth, 5)
	}
	for _, attendee := range meeting.attendees {
		frames := getValue[[]struct {
			Number int `json:"number"`
			Width  int `json:"width"`
		}](attendee.page, "shownFrames")
		for index := 1; index < len(frames); index++ {
			if frames[index].Number < frames[index-1].Number { // The page encodes a picture again if its camera stalls.
				t.Errorf("%s showed the frame %+v after %+v, expected the order of capture", attendee.name, frames[index], frames[index-1])
			}
		}
	}
}
