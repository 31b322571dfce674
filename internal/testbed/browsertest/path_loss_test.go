package browsertest

import "testing"

// Each series holds a session's totals of received and lost audio packets, a second apart. Discarding an audio
// backlog after a stall restarts them at 0.
func TestAudioResetDoesNotHideALossyPath(t *testing.T) {
	runInParallel(t)
	checkScriptResult(t, startDirectRelay(t).getSpeakerLink(), `
		const {PathLossMonitor} = await import("/assets/path_loss.js");
		const seriesByName = {
			lossWithReset: [[40, 10], [80, 20], [120, 30], [0, 0], [0, 0], [40, 10], [80, 20]],
			lossWithCleanSecond: [[40, 10], [80, 20], [120, 30], [170, 30], [210, 40], [250, 50]],
			shortLossWithResets: [[40, 10], [80, 20], [120, 30], [160, 40], [0, 0], [0, 0], [0, 0]],
		};
		let nowMs = performance.now();
		performance.now = () => nowMs;
		const lossyNames = new Set();
		for (const [name, series] of Object.entries(seriesByName)) {
			const monitor = new PathLossMonitor();
			for (const [packetsReceived, packetsLost] of series) {
				const report = new Map([["audio", {type: "inbound-rtp", kind: "audio", packetsReceived, packetsLost}]]);
				const player = {isConnected: true, getStatistics: async () => report};
				nowMs += 1000;
				monitor.pollIsLossy(player);
				await new Promise((resolve) => setTimeout(resolve));
				if (monitor.pollIsLossy(player)) lossyNames.add(name);
			}
		}
		return [...lossyNames].join();`, "lossWithReset")
}
