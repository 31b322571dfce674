package browsertest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
)

const minFreezeDuration, maxFreezeDuration = 300 * time.Millisecond, 1500 * time.Millisecond

// selectRandomRelay waits until a page has a consumer.
func (meeting *pageMeeting) selectRandomRelay(random *rand.Rand) *pageAttendee {
	meeting.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); meeting.runUntil(time.Now().Add(time.Second)) {
		relays := slices.DeleteFunc(meeting.listRunning(), func(attendee *pageAttendee) bool {
			return attendee.status.ConsumerCount == 0 || len(attendee.statuses) < 2 || attendee.status.UploadedBytes == attendee.statuses[len(attendee.statuses)-2].UploadedBytes
		})
		if len(relays) > 0 {
			return relays[random.IntN(len(relays))]
		}
	}
	meeting.t.Fatal("no page uploads to a consumer, expected a relay")
	return nil
}

// freezeBrowser stops all processes of relay for duration, and returns the time from then until it decodes new main video. Its
// playback is not judged meanwhile.
func (relay *pageAttendee) freezeBrowser(duration time.Duration) (videoDelay time.Duration) {
	relay.t.Helper()
	relay.spans[len(relay.spans)-1].end = getUnixMilliseconds(time.Now().Add(-flightDuration))
	relay.browser.signalProcesses(syscall.SIGSTOP)
	time.Sleep(duration)
	relay.browser.signalProcesses(syscall.SIGCONT)
	returnTime := time.Now()
	// An earlier frame may have waited in the decoder.
	relay.waitForTrue(fmt.Sprintf("timecode.frames.at(-1)?.[1] > %f && !probe.status.is_reduced_quality", getUnixMilliseconds(returnTime)+maxSoundDelayMilliseconds))
	videoDelay = time.Since(returnTime)
	relay.waitForRecord("soundRuns.at(-1)?.[2]", returnTime)
	relay.spans = append(relay.spans, interval{getUnixMilliseconds(time.Now()), math.Inf(1)})
	return videoDelay
}

func TestPagesKeepTheirAudioWhileRelaysFreeze(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	// The short form may run on a busy machine.
	count, duration, minAudioShare, maxVideoDelay := min(*pageCount, 4), 8*time.Second, 0.9, time.Duration(math.MaxInt64)
	seed := uint64(1)
	if *measureDuration > 0 {
		seed = rand.Uint64()
		count, duration, minAudioShare, maxVideoDelay = *pageCount, *measureDuration, 0.999, 3*time.Second
	}
	meeting := startPageMeeting(t, 0, 0)
	defer meeting.saveRecords()
	meeting.addAudience(count)
	meeting.runUntil(time.Now().Add(warmupDuration))

	startTime := time.Now()
	random := rand.New(rand.NewPCG(seed, 0))
	for _, attendee := range meeting.attendees {
		attendee.spans = []interval{{getUnixMilliseconds(startTime), math.Inf(1)}}
	}
	for time.Since(startTime) < duration {
		relay, freezeDuration := meeting.selectRandomRelay(random), minFreezeDuration+time.Duration(random.Int64N(int64(maxFreezeDuration-minFreezeDuration)))
		videoDelay := relay.freezeBrowser(freezeDuration)
		t.Logf("%s, with %d consumers, froze for %.2f s and had main video %.2f s later", relay.name, relay.status.ConsumerCount, freezeDuration.Seconds(), videoDelay.Seconds())
		if videoDelay > maxVideoDelay {
			t.Errorf("expected main video within %v", maxVideoDelay)
		}
		meeting.runUntil(time.Now().Add(flightDuration + time.Duration(random.Int64N(int64(collectInterval)))))
	}
	whole := interval{getUnixMilliseconds(startTime), getUnixMilliseconds(time.Now())}
	meeting.runUntil(time.Now().Add(flightDuration))
	figures := meeting.getFigures(whole, meeting.attendees...)
	t.Logf("seed %d: the running pages had %v", seed, figures)
	if !(figures.getAudioShare() >= minAudioShare) && runtime.NumCPU() >= minTimingCoreCount {
		t.Errorf("expected at least %v%% of the audio", 100*minAudioShare)
	}
}
