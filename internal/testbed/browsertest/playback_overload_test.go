package browsertest

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/media"
)

// Drawing every frame would take two cores.
func TestSlowDrawingLeavesProcessorTimeForAudio(t *testing.T) {
	runInParallel(t)
	const drawSlowly = `const {drawImage} = OffscreenCanvasRenderingContext2D.prototype, channel = new BroadcastChannel("drawn");
		OffscreenCanvasRenderingContext2D.prototype.drawImage = function (frame, x, y) {
			drawImage.call(this, frame, x, y);
			if (frame.displayWidth <= 320) return;
			channel.postMessage(performance.now());
			for (const endTime = performance.now() + 80; performance.now() < endTime; );
		};`
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t).openPage(config.FormatLink(startWorkerProxy(t, relay.attendeeURL, drawSlowly), relay.attendeeToken), `delete window.MediaStreamTrackGenerator;
		window.drawTimes = [];
		(window.channel = new BroadcastChannel("drawn")).onmessage = ({data}) => drawTimes.push(data)`)
	viewer.waitForTrue("drawTimes.length > 5")
	if share := getValue[float64](viewer, "5 * 80 / (drawTimes[5] - drawTimes[0])"); share > 0.2 {
		t.Errorf("drawing took %.2f of the worker's time, expected at most 0.2", share)
	}
}

func TestSoundPlaysWhileDrawingBlocks(t *testing.T) {
	runInParallel(t)
	const blockDrawing = `OffscreenCanvasRenderingContext2D.prototype.drawImage = () => {
			new BroadcastChannel("blocked").postMessage(0);
			for (const endTime = performance.now() + 20_000; performance.now() < endTime; );
			new BroadcastChannel("blocked").postMessage(0);
		};`
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t).openPage(config.FormatLink(startWorkerProxy(t, relay.attendeeURL, blockDrawing), relay.attendeeToken), `delete window.MediaStreamTrackGenerator;
		window.eventCount = 0;
		(window.channel = new BroadcastChannel("blocked")).onmessage = () => eventCount++`)
	viewer.waitForTrue("eventCount > 0")
	viewer.execute("probe.soundBlockCount = 0")
	viewer.waitForTrue("probe.soundBlockCount > 50 || eventCount > 1")
	viewer.checkTrue("eventCount === 1")
	waitUntil(t, func() error {
		if !relay.fanout.TakeLoss(media.MainVideo) {
			return fmt.Errorf("the page reports no loss of %v, expected that of the blocked picture", media.MainVideo)
		}
		return nil
	})
}

func TestPageNamesSoundThatItsDeviceLoses(t *testing.T) {
	runInParallel(t)
	const delayAudio = `(self.channel = new BroadcastChannel("delay")).onmessage = ({data}) => (self.delayMs = data);
		self.AudioDecoder = class extends AudioDecoder {
			constructor({output, error}) { super({error, output: (audio) => self.delayMs ? setTimeout(output, self.delayMs, audio) : output(audio)}); }
		};`
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t).openPage(config.FormatLink(startWorkerProxy(t, relay.attendeeURL, delayAudio), relay.attendeeToken))
	viewer.waitForSound()
	viewer.execute(`new BroadcastChannel("delay").postMessage(600)`)
	viewer.waitForText("#notice", "too busy to play all of the sound")
	viewer.execute(`new BroadcastChannel("delay").postMessage(0)`)
	viewer.waitForTrue(`document.querySelector("#notice").hidden`)
}
