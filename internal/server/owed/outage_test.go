package owed_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/owed"
)

func TestSecondBeforeAnOutageCountsByItsFramesWheneverItIsReported(t *testing.T) {
	// The attendee played 1 s and 5 frames, and then nothing for the 2 s before this server's start.
	reception := wire.Reception{ClockID: clockID, FirstSecond: firstSecond - 4, Seconds: []wire.PlayedSecond{{MainCount: 50}, {MainCount: 5}, {}, {}}}
	for _, hasActiveSpeaker := range []bool{false, true} {
		for publishedFrameCount := range 4 {
			t.Run(fmt.Sprintf("active speaker %t, %d frames", hasActiveSpeaker, publishedFrameCount), func(t *testing.T) {
				speaker, cursor := newSource(), &owed.Cursor{}
				speaker.SetSources(owed.Sources{HasActiveSpeaker: hasActiveSpeaker})
				speaker.run(5*frameInterval, media.Audio)
				speaker.run(time.Duration(publishedFrameCount)*frameInterval, media.Audio, media.MainVideo)
				counts := speaker.CountReception(cursor, &reception)
				speaker.run(10*frameInterval, media.Audio, media.MainVideo)
				for range 2 {
					counts.Add(speaker.CountReception(cursor, &reception))
				}
				if counts.PictureOwedMilliseconds != 4000 || counts.PictureOnTimeMilliseconds != 1100 || counts.MainOnTimeMilliseconds != 1100 {
					t.Errorf("counts are %+v, expected 1100 of 4000 ms of picture and of main video", counts)
				}
			})
		}
	}
}
