package autocaption

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const frameDuration = 20 * time.Millisecond

func newSamples(duration time.Duration, amplitude int16) []int16 {
	return slices.Repeat([]int16{amplitude}, int(countSamples(duration)))
}

func TestSegmenterOmitsSilenceAndDatesTheVoiceAcrossALossAMuteAndANewEpoch(t *testing.T) {
	var separatorTimes []time.Duration
	segments := &segmenter{}
	segments.writeBlock = func(block audioBlock) {
		if block.isSeparator {
			separatorTimes = append(separatorTimes, getDuration(segments.sampleCount))
		}
	}
	for _, input := range []struct {
		epoch          media.Epoch
		startMs, endMs int
		amplitude      int16
	}{
		{1, 10_000, 15_000, 10}, {1, 15_000, 15_500, 1000}, {1, 15_600, 16_000, 1000}, {1, 16_000, 20_000, 10},
		{1, 20_000, 21_000, 1000}, {1, 21_300, 22_000, 1000}, {2, 22_000, 23_000, 1000},
	} {
		for captureMs := input.startMs; captureMs < input.endMs; captureMs += int(frameDuration.Milliseconds()) {
			segments.addSamples(media.StreamID{Epoch: input.epoch}, clock.Instant(time.Duration(captureMs)*time.Millisecond), newSamples(frameDuration, input.amplitude))
		}
	}
	if actual, expected := fmt.Sprint(separatorTimes), "[1.8s 4s 5.7s]"; actual != expected {
		t.Errorf("the separators start at %s of the output, expected %s", actual, expected)
	}
	for interval, expected := range map[[2]time.Duration]string{
		{0, 2500}: "1 15s 16s true", {900, 1100}: "1 15.7s 15.9s true", {1300, 2900}: "0 0s 0s false",
		{2000, 4500}: "1 20s 21s true", {4500, 5500}: "1 21.3s 21.8s true", {6500, 9000}: "2 22s 23s true",
	} {
		stream, start, end, isFound := segments.locateSpeech(countSamples(interval[0]*time.Millisecond), countSamples(interval[1]*time.Millisecond))
		if actual := fmt.Sprint(uint64(stream.Epoch), start.Sub(0), end.Sub(0), isFound); actual != expected {
			t.Errorf("%d ms of the output are %q, expected %q", interval, actual, expected)
		}
	}
}

func TestCorrectionRevisesAndRemovesLinesAndKeepsTheirStarts(t *testing.T) {
	firstLine := strings.Repeat("word ", 13) + "last"
	var lines []line
	for _, step := range []struct {
		text     string
		end      time.Duration
		expected string
	}{
		{"word", time.Second, "0s 4 false;"},
		{firstLine + " next one 10", 8100 * time.Millisecond, "0s 69 false;6.9s 11 false;"},
		{firstLine + " next two", 9 * time.Second, "0s 69 true;6.9s 8 false;"},
		{firstLine, 9 * time.Second, "0s 69 true;6.9s 0 false;"},
	} {
		var actual string
		lines = reviseLines(lines, utterance{endTime: clock.Instant(step.end)}, step.text)
		for index, revised := range lines {
			actual += fmt.Sprint(revised.startTime.Sub(0), len(revised.text), revised.isSettled) + ";"
			lines[index].sentText, lines[index].revision, lines[index].isSettled = revised.text, revised.revision+1, true
		}
		if actual != step.expected {
			t.Errorf("the lines of %q are %q, expected %q", step.text, actual, step.expected)
		}
	}
}

func FuzzSplitLinesKeepsEveryCharacterWithinTheLimits(f *testing.F) {
	for _, unit := range []string{"word ", "残り", "नमस्ते ", "ที่นี่", "\u0301", "\xff \n"} {
		f.Add(strings.Repeat(unit, 100))
	}
	f.Fuzz(func(t *testing.T, text string) {
		lines := splitLines(text)
		for _, lineText := range lines {
			if lineText == "" || len(lineText) > maxLineBytes || len([]rune(lineText)) > maxLineCharacterCount {
				t.Errorf("a line of %q is %q, expected 1 to %d characters and at most %d bytes", text, lineText, maxLineCharacterCount, maxLineBytes)
			}
		}
		if actual, expected := strings.ReplaceAll(strings.Join(lines, ""), " ", ""), strings.Join(strings.Fields(strings.ToValidUTF8(text, "")), ""); actual != expected {
			t.Errorf("the lines have the characters %q, expected %q", actual, expected)
		}
	})
}
