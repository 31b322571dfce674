package owed_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestSecondOfReducedVideoBeforeAnOutageCountsByItsFrames(t *testing.T) {
	for _, test := range []struct {
		whole, last          wire.PlayedSecond
		expectedMilliseconds uint64
	}{
		{wire.PlayedSecond{ReducedCount: 10}, wire.PlayedSecond{ReducedCount: 1}, 1100},
		{wire.PlayedSecond{MiddleCount: 30}, wire.PlayedSecond{MiddleCount: 3}, 1100},
		{wire.PlayedSecond{ReducedCount: 10}, wire.PlayedSecond{ReducedCount: 11}, 2000},
	} {
		// The attendee played nothing for the 2 s before this server's start.
		reception := wire.Reception{ClockID: clockID, FirstSecond: firstSecond - 4, Seconds: []wire.PlayedSecond{test.whole, test.last, {}, {}}}
		speaker := newSource()
		speaker.SetSources(owed.Sources{HasActiveSpeaker: true})
		speaker.run(10*frameInterval, media.Audio, media.MainVideo, media.ThumbnailVideo)
		counts := speaker.CountReception(&owed.Cursor{}, &reception)
		if counts.PictureOwedMilliseconds != 4000 || counts.PictureOnTimeMilliseconds != test.expectedMilliseconds {
			t.Errorf("counts are %+v after %+v and %+v, expected %d of 4000 ms of picture", counts, test.whole, test.last, test.expectedMilliseconds)
		}
	}
}

func TestSecondOfReducedVideoThatBeginsAReportCountsByItsFrames(t *testing.T) {
	reception := wire.Reception{ClockID: clockID, FirstSecond: firstSecond - 3, Seconds: []wire.PlayedSecond{{ReducedCount: 1}, {}, {}}}
	speaker := newSource()
	speaker.SetSources(owed.Sources{HasActiveSpeaker: true})
	speaker.run(10*frameInterval, media.Audio, media.MainVideo, media.ThumbnailVideo)
	counts := speaker.CountReception(&owed.Cursor{}, &reception)
	if bug := knownbug.ExpectFailure(t, "n-report1", "^one frame counts as 1000 ms,"); counts.PictureOnTimeMilliseconds != 20 {
		bug.Errorf("one frame counts as %d ms, expected its interval of 20 ms", counts.PictureOnTimeMilliseconds)
	}
}
