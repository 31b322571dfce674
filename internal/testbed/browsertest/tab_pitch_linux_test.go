package browsertest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// tabPitchScript leaves the generated camera and microphone, shares a real tab, and reads the pitch of its sound in Hz.
const tabPitchScript = `navigator.mediaDevices.getDisplayMedia = async (options) => window.sharedStream = await MediaDevices.prototype.getDisplayMedia.call(navigator.mediaDevices, options);
	const createSource = AudioContext.prototype.createMediaStreamSource;
	AudioContext.prototype.createMediaStreamSource = function (stream) {
		const source = createSource.call(this, stream);
		if (stream.getAudioTracks()[0] === window.sharedStream?.getAudioTracks()[0]) {
			const analyser = source.connect(new AnalyserNode(this, {fftSize: 8192, smoothingTimeConstant: 0}));
			window.readPitch = () => {
				const levels = new Float32Array(analyser.frequencyBinCount);
				analyser.getFloatFrequencyData(levels);
				const peak = Math.max(...levels);
				return peak > -40 ? levels.indexOf(peak) * this.sampleRate / analyser.fftSize : 0;
			};
		}
		return source;
	};`

// pauseWorkerProcess pauses the one renderer that has a worker thread.
func (browser *browser) pauseWorkerProcess(duration time.Duration) {
	browser.t.Helper()
	result, err := chromedp.CallBrowser(browser.ctx, systeminfo.GetProcessInfo, struct{}{})
	testutil.CheckNoError(browser.t, err)
	for _, process := range result.ProcessInfo {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", process.ID)) // The pattern is valid.
		if slices.ContainsFunc(paths, func(path string) bool {
			name, _ := os.ReadFile(path) // A thread can have ended.
			return bytes.HasPrefix(name, []byte("DedicatedWorker"))
		}) {
			testutil.CheckNoError(browser.t, syscall.Kill(int(process.ID), syscall.SIGSTOP))
			time.Sleep(duration)
			testutil.CheckNoError(browser.t, syscall.Kill(int(process.ID), syscall.SIGCONT))
			return
		}
	}
	browser.t.Fatal("no process has a worker thread, expected that of the speaker's page")
}

func TestSharedTabKeepsItsPitchAfterAStallOfAPageThatPlaysOtherSpeakers(t *testing.T) {
	runInParallel(t)
	const frequency, maxError, sampleCount = 3000, 15, 30
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	browser := startBrowser(t, chromedp.Flag("use-fake-ui-for-media-stream", false), chromedp.Flag("mute-audio", false), chromedp.Flag("auto-select-tab-capture-source-by-title", "tone"))
	startClipSpeaker(t, cluster)
	browser.openPage(fmt.Sprintf("data:text/html,<title>tone</title><script>const sound = new AudioContext(), tone = new OscillatorNode(sound, {frequency: %d});"+
		"tone.connect(sound.destination); tone.start()</script>", frequency))
	presenter := browser.openPage(issueLink(t, cluster, cluster.AddSpeaker("Ann", 0)), getDeviceScript(annCamera.color.String(), 0), tabPitchScript)
	presenter.click("#join")
	presenter.waitForSound()
	presenter.click("#share")
	presenter.waitForTrue(fmt.Sprintf("Math.abs(window.readPitch?.() - %d) <= %d", frequency, maxError))
	browser.pauseWorkerProcess(3500 * time.Millisecond)
	bug := knownbug.ExpectIntermittentFailure(t, "O9", `^the pitch is (29|30)\d\d Hz after the stall`)
	for range sampleCount {
		time.Sleep(100 * time.Millisecond)
		pitch, err := evaluate[float64](presenter, "readPitch()")
		if testutil.CheckNoError(t, err); pitch != 0 && max(pitch-frequency, frequency-pitch) > maxError {
			bug.Errorf("the pitch is %.0f Hz after the stall, expected %d", pitch, frequency)
			return
		}
	}
}
