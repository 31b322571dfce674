package history_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestProgrammeFollowsARegionsAttendeesToItsFallbackRegion(t *testing.T) {
	const secondCount = 4
	for _, testCase := range []struct {
		name string
		// The server of region 0 shows firstStream. That of region 1 shows secondStream to 100 attendees, and to guestCount of guestRegion.
		homeCount, guestCount int
		guestRegion           uint8
		preferredRegion       int
		expected              media.StreamID
	}{
		{"all attendees use the fallback region", 0, 5, 0, 0, secondStream},
		{"most attendees use the fallback region", 4, 5, 0, 0, secondStream},
		{"most attendees use their own region", 6, 5, 0, 0, firstStream},
		{"the region has no attendees", 0, 0, 0, 0, firstStream},
		{"the guests are of a third region", 0, 5, 2, 0, firstStream},
		{"the third region is preferred", 9, 5, 2, 2, secondStream},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var collector history.Collector
			for region, shown := range []media.StreamID{firstStream, secondStream} {
				recorder := history.NewRecorder(uint8(region), media.Epoch(region+1))
				if recorder.SetAttendeeCount(testCase.homeCount); region == 1 {
					recorder.SetAttendeeCount(100 + testCase.guestCount)
					recorder.SetGuestCount(testCase.guestRegion, testCase.guestCount)
				}
				var durable ranges.Set
				for elapsed := time.Duration(0); elapsed < secondCount*time.Second; elapsed += frameInterval {
					now := clock.Instant(time.Hour + elapsed)
					recorder.NoteLiveChunk(history.LiveChunk{
						Stream: shown, Timestamp: uint32(elapsed / media.TimestampUnit), CaptureTime: now, IsOnAir: true, Channels: media.MainChannel,
					})
					recorder.FlushNotes(now, time.Unix(0, int64(now)), durable, func(note media.Chunk) {
						durable.AddCounter(note.Stream, note.Counter)
						testutil.CheckNoError(t, collector.AddNote(note))
					})
				}
			}
			if actual := describeTimeline(collector.BuildTimeline(testCase.preferredRegion, onAir), testCase.expected, secondCount); actual != "MMMM" {
				t.Errorf("%v has the states %q, expected the main picture in each second", testCase.expected, actual)
			}
		})
	}
}
