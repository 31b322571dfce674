package browsertest

import (
	"fmt"
	"testing"
)

// checkLeftTone checks that the MediaStream of streamExpression has a tone on its left channel only.
func (page *page) checkLeftTone(streamExpression string) {
	page.t.Helper()
	page.waitForTone(1000)
	peaks := getValue[[]float64](page, `(async () => {
		const track = `+streamExpression+`.getAudioTracks()[0];
		const reader = new MediaStreamTrackProcessor({ track }).readable.getReader();
		const peaks = [0, 0];
		for (let blockCount = 0; blockCount < 50; blockCount++) {
			const { value } = await reader.read();
			const samples = new Float32Array(value.numberOfFrames);
			for (const channel of [0, 1]) {
				value.copyTo(samples, { planeIndex: Math.min(channel, value.numberOfChannels - 1), format: "f32-planar" });
				peaks[channel] = Math.max(peaks[channel], ...samples);
			}
			value.close();
		}
		return peaks;
	})()`)
	if left, right := peaks[0], peaks[1]; left < 0.1 || right > 0.01 {
		page.t.Errorf("the peaks are %.3f on the left and %.3f on the right, expected 0.125 and 0", left, right)
	}
}

func TestChromiumPlaysStereoAndOtherPlayersOffers(t *testing.T) {
	t.Parallel()
	requireWHIPMuxer(t)
	relay := startDirectRelay(t)
	browser := startBrowser(t)
	viewer := browser.openPage(relay.getAttendeeLink(), withoutWebCodecs)
	startEncoder(t, relay.getSpeakerLink(), "-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine=frequency=1000:sample_rate=48000 "+
		"-af pan=stereo|c0=c0 -x264-params slices=4 "+ffmpegVideoOptions)
	viewer.checkLeftTone(`document.querySelector("audio").srcObject`)
	browser.openPage(relay.getAttendeeLink()).checkLeftTone("probe.output.tap.stream")

	for index, edit := range []string{
		`connection.createDataChannel("events"); await connection.setLocalDescription(); offer = connection.localDescription.sdp`,
		`await connection.setLocalDescription(); offer = connection.localDescription.sdp.replaceAll("packetization-mode=1;", "")`,
	} {
		viewer.execute(fmt.Sprintf(`const { sendRequest } = await import("/assets/api.js");
			const { selectCodec } = await import("/assets/webrtc.js");
			const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
			const transceiver = connection.addTransceiver("video", { direction: "recvonly" });
			selectCodec(transceiver);
			let offer;
			%s;
			const response = await sendRequest("/whep", { method: "POST", headers: { "Content-Type": "application/sdp" }, body: offer });
			await connection.setRemoteDescription({ type: "answer", sdp: await response.text() });
			window.player%d = Object.assign(document.createElement("video"), {
				connection, muted: true, autoplay: true, srcObject: new MediaStream([transceiver.receiver.track]),
			})`, edit, index))
	}
	viewer.waitForTrue("player0.videoWidth === 320 && player1.videoWidth === 320")
}
