package browsertest

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
)

func TestThumbnailOfKeyFramesChangesItsPictureWithItsName(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	relay.setView(control.View{Phase: control.Live, SpeakerNames: map[media.SpeakerID]string{2: "Speaker 2", 3: "Speaker 3"}})
	viewer := startBrowser(t).openPage(relay.getAttendeeLink())
	viewer.waitForText("#phase", "Live")
	var payloads [2][]byte
	for index := range payloads {
		keyFrames := make(chan []byte, 1)
		go clip.Play(t.Context(), index, native.ReadClock, func(frame media.Frame) {
			if frame.Kind == media.ThumbnailVideo && frame.IsKey && len(keyFrames) == 0 {
				keyFrames <- frame.Payload
			}
		})
		payloads[index] = <-keyFrames
	}
	// A run counts the timer tasks in a row in which the name is that of the other clip. The first clip is blue, and the second red.
	viewer.execute(`window.maxRunLength = 0; let runLength = 0;
		setInterval(() => {
			document.querySelector("#thumbnails video")?.requestVideoFrameCallback(() => {}); // Headless Chromium then composites it.
			const [tile] = probe.getTiles("#thumbnails");
			runLength = tile?.color && tile.color[2] > tile.color[0] && tile.name === "Speaker 3" ? runLength + 1 : 0;
			maxRunLength = Math.max(maxRunLength, runLength);
		}, 100)`)
	const keyFrameInterval, maxRunLength = 2 * time.Second, 6
	counter := uint32(0)
	playKeyFrame := func(index int) {
		now := native.ReadClock()
		counter++
		relay.fanout.PlayFrame(now, &media.PlayedFrame{
			Stream: media.StreamID{Epoch: 1, Speaker: media.SpeakerID(index + 2), Kind: media.ThumbnailVideo}, FirstCounter: counter, CaptureTime: now,
			Header: media.Header{Codec: media.H264, IsKey: true, Count: 1}, Channels: media.GetThumbnailChannel(0), Payloads: [][]byte{payloads[index]},
		})
	}
	// After an uneven interval, as at an earlier switch, a video element falls one frame behind.
	for _, intervalMs := range []int{0, 2000, 660, 2000, 2000, 2000} {
		time.Sleep(time.Duration(intervalMs) * time.Millisecond)
		playKeyFrame(0)
	}
	time.Sleep(keyFrameInterval)
	playKeyFrame(1)
	relay.repeat(t, keyFrameInterval, func() { playKeyFrame(1) })
	viewer.waitForTrue(`probe.getTiles("#thumbnails").some(({name, color}) => name === "Speaker 3" && color[0] > color[2])`)
	viewer.checkTrue(fmt.Sprintf("maxRunLength <= %d", maxRunLength))
}
