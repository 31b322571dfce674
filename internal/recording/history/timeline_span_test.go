package history

import (
	"testing"
	"time"
)

func TestEverySpanHasAProgrammeTime(t *testing.T) {
	// The programme has the seconds 100 to 110 and 150 to 160, with a pause of 2 s between them.
	timeline := &Timeline{sections: []section{{100 * time.Second, 110 * time.Second, 100 * time.Second}, {150 * time.Second, 160 * time.Second, 138 * time.Second}}}
	for _, test := range []struct {
		name                                           string
		startMs, endMs, expectedStartMs, expectedEndMs int64
	}{
		{"before the first frame", 90_000, 93_000, 0, 1},
		{"across the first frame", 99_000, 103_000, 0, 3000},
		{"across the start of a pause", 109_000, 113_000, 9000, 10_000},
		{"within a pause", 120_000, 130_000, 10_500, 11_000},
		{"across the end of a pause", 148_000, 151_000, 12_000, 13_000},
		{"across the last frame", 159_000, 163_000, 21_000, 22_000},
		{"after the last frame", 160_010, 163_000, 22_010, 25_000},
	} {
		start, end := timeline.ConvertSpan(time.UnixMilli(test.startMs), time.UnixMilli(test.endMs))
		if start.Milliseconds() != test.expectedStartMs || end.Milliseconds() != test.expectedEndMs {
			t.Errorf("the span %s is %v to %v, expected %d to %d ms", test.name, start, end, test.expectedStartMs, test.expectedEndMs)
		}
	}
}
