package browsertest

import (
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// vp8AsH264Script lets a Firefox without its H.264 plugin negotiate VP8 under that name. The layers stay inactive,
// because the gateway could read a VP8 picture as a B-frame and refuse the session.
const vp8AsH264Script = `
	const {getCapabilities} = RTCRtpReceiver, sendRequest = fetch, {setRemoteDescription} = RTCPeerConnection.prototype;
	const parameters = "packetization-mode=1;profile-level-id=42e01f";
	RTCRtpReceiver.getCapabilities = (kind) => ({codecs: [{mimeType: "video/H264", sdpFmtpLine: parameters}]});
	const {addTransceiver} = RTCPeerConnection.prototype;
	RTCPeerConnection.prototype.addTransceiver = function (track, options) {
		for (const encoding of options.sendEncodings ?? []) encoding.active = !encoding.rid;
		return addTransceiver.call(this, track, options);
	};
	delete RTCRtpTransceiver.prototype.setCodecPreferences;
	window.fetch = (url, options) => sendRequest(url, {...options, body: options.body?.replaceAll("VP8/", "H264/").replace(/max-fs=.*/g, parameters)});
	RTCPeerConnection.prototype.setRemoteDescription = function ({type, sdp}) {
		return setRemoteDescription.call(this, {type, sdp: sdp.replaceAll("H264/", "VP8/").replace(/a=fmtp.*profile-level-id.*\r\n/g, "")});
	};`

func TestFirefoxSpeakerKeepsItsSessionWithoutANetwork(t *testing.T) {
	runInParallel(t)
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	testutil.RunIPCommands(t, laptopNetworkCommands...)
	relay := startDirectRelay(t)
	var frameCount atomic.Int64
	relay.update(func() { relay.observeAudio = func(media.Frame) { frameCount.Add(1) } })
	waitForAudio := func() (sessionID string) {
		expectedCount := frameCount.Load() + 100
		testutil.WaitUntil(t, "the program has received 2 s of audio", func() bool { return frameCount.Load() >= expectedCount })
		return relay.speakerSite.Ingest.GetStatus().SessionID
	}
	publisher := startFirefox(t)(relay.getSpeakerLink(), vp8AsH264Script)
	publisher.waitForTrue(`document.querySelector("#preview")?.videoWidth > 0`)
	publisher.clickJoin()
	expected := waitForAudio()
	testutil.RunIPCommands(t, "link delete lan")
	if actual := waitForAudio(); actual != expected {
		t.Errorf("the session is %q, expected audio to go on in %q", actual, expected)
	}
}
