package browsertest

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/transport"
)

// onsetPeriodMilliseconds is the period of the test devices' tone, and so the longest measurable delay.
const onsetPeriodMilliseconds = 1000

var measureDuration = flag.Duration("measure", 0, "measure delays for this long and report them; use an idle machine")

// delays are sorted and in milliseconds.
type delays []float64

// matchOnsets returns the delay from each of causes to the first of effects at least minDelay later.
// A cause without an effect within one period has an infinite delay.
func matchOnsets(causes, effects []float64, minDelay float64) delays {
	var matched delays
	for _, cause := range causes {
		delay := math.Inf(1)
		if index, _ := slices.BinarySearch(effects, cause+minDelay); index < len(effects) && effects[index]-cause < minDelay+onsetPeriodMilliseconds {
			delay = effects[index] - cause
		}
		matched = append(matched, delay)
	}
	slices.Sort(matched)
	return matched
}

func (sorted delays) getQuantile(share float64) float64 {
	return sorted[max(int(math.Ceil(share*float64(len(sorted))))-1, 0)]
}

func (sorted delays) String() string {
	if len(sorted) == 0 {
		return "no samples"
	}
	matchedCount, _ := slices.BinarySearch(sorted, math.Inf(1))
	return fmt.Sprintf("min %.0f ms, p50 %.0f ms, p90 %.0f ms, p99 %.0f ms, max %.0f ms (%d samples, %d missing)",
		sorted[0], sorted.getQuantile(0.5), sorted.getQuantile(0.9), sorted.getQuantile(0.99), sorted[max(matchedCount-1, 0)], len(sorted), len(sorted)-matchedCount)
}

// onsets holds the Unix milliseconds at which tones and flashes began.
type onsets struct {
	Sound []float64 `json:"soundOnsets"`
	Flash []float64 `json:"flashOnsets"`
}

// recordOnsets observes a talking publisher and a viewer for measureDuration.
func recordOnsets(publisher, viewer *page) (captured, played onsets) {
	const reset = "%[1]s.soundOnsets = []; %[1]s.flashOnsets = []"
	const read = "({soundOnsets: %[1]s.soundOnsets, flashOnsets: %[1]s.flashOnsets})"
	viewer.execute(`probe.watchFlashes(document.querySelector("#stage video"));` + fmt.Sprintf(reset, "probe"))
	publisher.execute("devices.hasNoise = true;" + fmt.Sprintf(reset, "devices"))
	time.Sleep(*measureDuration)
	captured = getValue[onsets](publisher, fmt.Sprintf(read, "devices"))
	time.Sleep(onsetPeriodMilliseconds * time.Millisecond)
	return captured, getValue[onsets](viewer, fmt.Sprintf(read, "probe"))
}

func reportDelays(t *testing.T, captured, played onsets) {
	t.Helper()
	t.Logf("capture to sound:   %v", matchOnsets(captured.Sound, played.Sound, 0))
	t.Logf("capture to picture: %v", matchOnsets(captured.Flash, played.Flash, 0))
	const sampleCount = 60
	getSkew := func(sound, flash []float64) float64 {
		return matchOnsets(flash, played.Flash, 0).getQuantile(0.5) - matchOnsets(sound, played.Sound, 0).getQuantile(0.5)
	}
	if count := min(len(captured.Sound), len(captured.Flash), sampleCount); count > 0 {
		t.Logf("picture behind sound, at the median: %.0f ms in the first %d samples, %.0f ms in the last",
			getSkew(captured.Sound[:count], captured.Flash[:count]), count, getSkew(captured.Sound[len(captured.Sound)-count:], captured.Flash[len(captured.Flash)-count:]))
	}
}

// The relay adds its playout delay to the gateway's capture time, so this shows what the browsers add.
func TestMeasureDelayWithoutTheRelay(t *testing.T) {
	if *measureDuration == 0 {
		t.Skip("needs -measure")
	}
	const frequency, loudLevel = 1000, 35
	relay := startDirectRelay(t)
	var stamped []float64
	previousLevel := uint8(media.SilentLevel)
	relay.update(func() {
		relay.observeAudio = func(frame media.Frame) {
			if frame.Level < loudLevel && previousLevel >= loudLevel {
				stamped = append(stamped, float64(time.Now().Add(frame.CaptureTime.Sub(transport.ReadClock())).UnixMicro())/1000)
			}
			previousLevel = frame.Level
		}
	})
	browser := startBrowser(t)
	viewer, publisher := browser.openPage(relay.getAttendeeLink()), browser.openPage(relay.getSpeakerLink(), getDeviceScript("#c828a0", frequency))
	publisher.execute("devices.isTalking = true")
	publisher.click("#join")
	viewer.waitForTone(frequency)
	time.Sleep(5 * time.Second)
	captured, played := recordOnsets(publisher, viewer)
	reportDelays(t, captured, played)
	relay.update(func() {
		// An onset lies within its packet, so a perfect estimate is 0 to 20 ms before it.
		t.Logf("onset to its packet's capture time: %v", matchOnsets(captured.Sound, stamped, -200))
	})
}

// findOnsets returns the times at which samples, which are intervalMilliseconds apart, become active
// after at least 100 ms of inactivity.
func findOnsets(samples []byte, intervalMilliseconds float64, isActive func(sample byte) bool) []float64 {
	var times []float64
	lastActiveTime := 0.0
	for index, sample := range samples {
		if now := float64(index) * intervalMilliseconds; isActive(sample) {
			if now-lastActiveTime > 100 {
				times = append(times, now)
			}
			lastActiveTime = now
		}
	}
	return times
}

// reportRecordedSync reports how far each flash follows its tone in the recording at path. The test camera
// draws every 50 ms, so the ideal is 0 to 50 ms.
func reportRecordedSync(t *testing.T, path string) {
	t.Helper()
	sound := findOnsets(decodeWithFFmpeg(t, path, "-af aresample=8000:async=1:first_pts=0:min_hard_comp=0.005 -ac 1 -f u8"), 0.125, func(sample byte) bool { return sample > 140 })
	flash := findOnsets(decodeWithFFmpeg(t, path, "-vf crop=32:16:8:4,scale=1:1,fps=200:start_time=0 -pix_fmt gray -f rawvideo"), 5, func(sample byte) bool { return sample > 200 })
	count := min(len(sound), 60)
	t.Logf("tone to flash in the recording, at its start: %v", matchOnsets(sound[:count], flash, -500))
	t.Logf("tone to flash in the recording, at its end:   %v", matchOnsets(sound[len(sound)-count:], flash, -500))
}
