package browsertest

import "testing"

// The page's statistics are empty, so only the times of the played frames can show the stall.
func TestWHEPPageReplacesItsAudioBuffersAfterAnOutputStall(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t).openPage(relay.getAttendeeLink(), withoutWebCodecs, `
		const {getContributingSources} = RTCRtpReceiver.prototype, {setRemoteDescription} = RTCPeerConnection.prototype;
		let stallMs = 0;
		RTCRtpReceiver.prototype.getContributingSources = function () {
			if (window.isStalling) stallMs += 300;
			return getContributingSources.call(this).map((source) => ({...source, timestamp: source.timestamp + stallMs}));
		};
		RTCPeerConnection.prototype.getStats = async () => new Map();
		RTCPeerConnection.prototype.setRemoteDescription = async function (description) {
			await setRemoteDescription.call(this, description);
			this.answerCount = (this.answerCount ?? 0) + 1;
			// A reset applies two answers.
			if (this.answerCount >= 3 && this.answerCount % 2 === 1) window.isStalling = false;
		};`)
	viewer.waitForSound()
	viewer.execute("window.isStalling = true")
	viewer.waitForTrue("!isStalling")
	viewer.waitForSound()
}
