package export

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
)

func TestWebVTTKeepsTextAsTextAndEndsACueAtTheNext(t *testing.T) {
	captions := []*board.Caption{
		{StartTime: 0, DurationMs: 900, Text: "before the programme"},
		{StartTime: 1500, DurationMs: 9000, Text: "<b>R&D</b> --> 残り"},
		{StartTime: 4000, DurationMs: 2000, Text: "second"},
		{StartTime: 3_662_001, DurationMs: 10, Text: "last"},
	}
	actual := formatWebVTT(captions, func(start, end time.Time) (time.Duration, time.Duration) {
		return max(start.Sub(time.Unix(1, 0)), 0), max(end.Sub(time.Unix(1, 0)), 0)
	})
	const expected = "WEBVTT\n\n00:00:00.500 --> 00:00:03.000\n&lt;b&gt;R&amp;D&lt;/b&gt; --&gt; 残り\n\n" +
		"00:00:03.000 --> 00:00:05.000\nsecond\n\n01:01:01.001 --> 01:01:01.011\nlast\n"
	if string(actual) != expected {
		t.Errorf("the file is %q, expected %q", actual, expected)
	}
}
