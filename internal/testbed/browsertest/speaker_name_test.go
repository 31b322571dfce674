package browsertest

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
)

// The page's periodic rendering is stopped and its clock stands still, so only the change of the picture can change the name.
func TestMainPictureChangesItsNameAtOnceAndShowsNoNumberForALateName(t *testing.T) {
	runInParallel(t)
	checkNameChange(t, "")
}

func TestMainPictureByWHEPChangesItsNameAtOnce(t *testing.T) {
	runInParallel(t)
	checkNameChange(t, withoutWebCodecs)
}

func checkNameChange(t *testing.T, setupScript string) {
	const stoppableTimersScript = `const setTimer = setInterval;
		window.setInterval = (run, ...rest) => setTimer(() => window.areTimersStopped || run(), ...rest)`
	relay := startDirectRelay(t)
	names := map[media.SpeakerID]string{1: "Ann", 2: "Bo"}
	relay.setView(control.View{Phase: control.Live, SpeakerNames: names})
	viewer := startBrowser(t).openPage(relay.getAttendeeLink(), setupScript, stoppableTimersScript)
	viewer.waitForText("#phase", "Live")
	keyFrames := make(chan []byte, 1)
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) {
		if frame.Kind == media.MainVideo && frame.IsKey && len(keyFrames) == 0 {
			keyFrames <- frame.Payload
		}
	})
	payload, counter, speakerID := <-keyFrames, uint32(0), media.SpeakerID(1)
	relay.repeat(t, 200*time.Millisecond, func() {
		relay.update(func() {
			now := native.ReadClock()
			counter++
			relay.fanout.PlayFrame(now, &media.PlayedFrame{
				Stream: media.StreamID{Epoch: 1, Speaker: speakerID, Kind: media.MainVideo}, FirstCounter: counter, CaptureTime: now,
				Header: media.Header{Codec: media.H264, IsKey: true, Count: 1}, Channels: media.MainChannel, Payloads: [][]byte{payload},
			})
		})
	})
	viewer.waitForText("#stage .tile-label", "Ann")
	viewer.execute(`window.areTimersStopped = true; window.labels = [];
		performance.now = ((time) => () => time)(performance.now());
		const label = document.querySelector("#stage .tile-label");
		new MutationObserver(() => labels.push(label.textContent)).observe(label, {childList: true})`)
	relay.update(func() { speakerID = 2 })
	viewer.waitForText("#stage .tile-label", "Bo")
	relay.update(func() { speakerID = 3652 })
	viewer.waitForTrue("labels.length === 2")
	relay.setView(control.View{Phase: control.Live, SpeakerNames: map[media.SpeakerID]string{3652: "Guest"}})
	viewer.execute("areTimersStopped = false")
	viewer.waitForText("#stage .tile-label", "Guest")
	if actual, expected := getValue[[]string](viewer, "labels"), []string{"Bo", "…", "Guest"}; !slices.Equal(actual, expected) {
		t.Errorf("the main picture had the names %q, expected %q", actual, expected)
	}
}
