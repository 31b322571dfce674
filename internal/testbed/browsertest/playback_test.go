package browsertest

import (
	_ "embed"
	"fmt"
	"slices"
	"testing"
)

//go:embed testdata/playback.js
var playbackScript string

func TestAudioIsMixedOnScheduleAndConcealed(t *testing.T) {
	runInParallel(t)
	tester := startBrowser(t).openPage(startDirectRelay(t).attendeeURL, playbackScript)

	expected := make([]float64, 104)
	expected[2], expected[4] = 0.75, 0.25
	if actual := getValue[[]float64](tester, "playback.mixSpeakers()"); !slices.Equal(actual, expected) {
		t.Errorf("the output is %v, expected the sum of both speakers at 40 ms, no late block, and one block at 80 ms", actual)
	}

	if actual := getValue[[2]float64](tester, "playback.followClockJump()"); actual[0] != 0 || actual[1] < 15 || actual[1] > 70 {
		t.Errorf("%v samples differ under jitter and the lead after a clock jump is %v ms, expected 0 and 40 to 45 ms within 25 ms", actual[0], actual[1])
	}

	if actual := getValue[[2]float64](tester, "playback.followSmallClockJump()"); actual[0] != 0 || actual[1] < 100 || actual[1] > 105 {
		t.Errorf("%v samples differ and the lead is %v ms after a clock jump of 20 ms, expected 0 and 100 to 105 ms", actual[0], actual[1])
	}

	if actual := getValue[int](tester, "playback.resumeAfterSilence()"); actual != 40 {
		t.Errorf("the first block after a silence is rendered after %d ms, expected 40", actual)
	}

	const hasBlocks = "playback.blocks.join() === [...Array(%d).keys()].join()"
	tester.execute("await playback.concealLoss()")
	tester.waitForTrue(fmt.Sprintf(hasBlocks, 20))
	tester.execute("await playback.stopStream()")
	tester.waitForTrue(fmt.Sprintf(hasBlocks, 15))
}

func TestJoinedOpusPacketsDecodeToTheSameSamples(t *testing.T) {
	t.Parallel()
	actual := getValue[[3]int](startBrowser(t).openPage(startDirectRelay(t).attendeeURL, playbackScript), "playback.decodeTogether()")
	if actual[0] > 3 || actual[1] != 0 || actual[2] < 300 {
		t.Errorf("%d calls decoded 240 ms, %d samples differ, and the longest packet has %d bytes, expected at most 3, none, and a length of two bytes", actual[0], actual[1], actual[2])
	}
}

func TestMixerPlaysNoLateAudioAfterAStall(t *testing.T) {
	t.Parallel()
	tester := startBrowser(t).openPage(startDirectRelay(t).attendeeURL, playbackScript)
	for _, stallMs := range []int{100, 2000} {
		for _, isQueued := range []bool{false, true} {
			call := fmt.Sprintf("playback.resumeAfterStall(%d, %t)", stallMs, isQueued)
			if actual := getValue[[2]float64](tester, call); actual[0] > 20 || actual[1] > 40 {
				t.Errorf("%s played audio %v ms late and %v ms of silence, expected at most 20 and 40 ms", call, actual[0], actual[1])
			}
		}
	}
	if latenessMs := getValue[float64](tester, "playback.accumulateShortStalls()"); latenessMs > 40 {
		t.Errorf("after four stalls of 20 ms, audio played %v ms late, expected at most 40 ms", latenessMs)
	}
	for _, bufferMs := range []int{100, 200} {
		if count := getValue[int](tester, fmt.Sprintf("playback.renderInBursts(%d)", bufferMs)); count != 0 {
			t.Errorf("%d samples differ on a device with a buffer of %d ms, expected 0", count, bufferMs)
		}
	}
}
