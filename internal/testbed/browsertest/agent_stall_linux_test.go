package browsertest

import (
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startSweepSpeaker publishes the sweep of timecode.js, which encoder encodes. Each sweep is captured from a whole second of Unix time.
func startSweepSpeaker(t *testing.T, cluster *localcluster.Cluster, encoder *page) {
	t.Helper()
	const packetDuration = 20 * time.Millisecond
	packets := getValue[[][]byte](encoder, "timecode.encodeSweep()")
	agent, _, err := cluster.StartSpeaker(t.Context(), "Speaker A", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	go func() {
		startTime := time.Now().Truncate(time.Second).Add(time.Second)
		captureTime := native.ReadClock().Add(time.Until(startTime))
		for index := 0; t.Context().Err() == nil; index++ {
			endTime := captureTime.Add(packetDuration)
			time.Sleep(endTime.Sub(native.ReadClock()))
			_ = agent.PublishFrame(media.Frame{Kind: media.Audio, Codec: media.Opus, CaptureTime: captureTime, Level: 14, Payload: packets[index%len(packets)]})
			captureTime = endTime
		}
	}()
}

// pauseProcesses stops all processes of the browser for duration.
func (browser *browser) pauseProcesses(duration time.Duration) {
	browser.t.Helper()
	result, err := chromedp.CallBrowser(browser.ctx, systeminfo.GetProcessInfo, struct{}{})
	testutil.CheckNoError(browser.t, err)
	sendSignal := func(signal syscall.Signal) {
		for _, process := range result.ProcessInfo {
			if process.ID > 0 {
				_ = syscall.Kill(int(process.ID), signal) // A utility process may have exited.
			}
		}
	}
	sendSignal(syscall.SIGSTOP)
	time.Sleep(duration)
	sendSignal(syscall.SIGCONT)
}

func TestAgentPagePlaysNoLateAudioAfterShortStalls(t *testing.T) {
	runInParallel(t)
	const stallCount, stallDuration, stallInterval = 4, 200 * time.Millisecond, 3 * time.Second
	// The stalls take 7% of the time, and the jump of each sweep 4%. The rest of the allowance is for a busy machine.
	const minPlayedShare = 0.5
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	agent, link, err := cluster.StartAttendee(t.Context(), "attendee", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	browser := startBrowser(t)
	viewer := browser.openPage(link, timecodeScript)
	startSweepSpeaker(t, cluster, viewer)
	viewer.waitForSound()
	viewer.execute(`timecode.watchMicrophone((probe.output?.tap.stream ?? document.querySelector("audio").srcObject).getAudioTracks()[0].clone())`)
	startTime := time.Now()
	for range stallCount {
		time.Sleep(time.Second)
		browser.pauseProcesses(stallDuration)
		time.Sleep(stallInterval - stallDuration - time.Second)
	}
	var played timecodeRecords
	played.collectFrom(viewer)
	elapsedMilliseconds := float64(time.Since(startTime).Milliseconds())
	latencyMilliseconds := getValue[float64](viewer, "1000 * (probe.audioContext?.outputLatency ?? 0)")
	var soundDelays delays
	var playedMilliseconds, lateMilliseconds float64
	for _, run := range played.SoundRuns {
		// The probe's block of 10 ms that a pause interrupts is dated after the pause. The median of a run removes that from three blocks on.
		if run[1]-run[0] < 15 {
			continue
		}
		// No sound plays within 200 ms of its capture, so a smaller remainder belongs to the previous sweep.
		delay := math.Mod(run[2]-run[0]-200, sweepMilliseconds) + 200 + latencyMilliseconds
		soundDelays, playedMilliseconds = append(soundDelays, delay), playedMilliseconds+run[1]-run[0]
		if delay > maxSoundDelayMilliseconds {
			lateMilliseconds += run[1] - run[0]
		}
	}
	slices.Sort(soundDelays)
	t.Logf("%.0f of %.0f ms played, %.0f ms late; capture to sound: %v", playedMilliseconds, elapsedMilliseconds, lateMilliseconds, soundDelays)
	if lateMilliseconds > 0 || playedMilliseconds < minPlayedShare*elapsedMilliseconds {
		t.Errorf("expected no sound over %d ms after its capture, and a played share of at least %v", maxSoundDelayMilliseconds, minPlayedShare)
	}
	const maxReportedShare = 0.98
	reported := waitForReport(t, newProducerClient(t, cluster), 0).Total.AudioOnTime
	if t.Logf("the report has %v of the audio on time", *reported); *reported < minPlayedShare || *reported > maxReportedShare {
		t.Errorf("expected a reported share of %v to %v, which omits the stalls", minPlayedShare, maxReportedShare)
	}
}
