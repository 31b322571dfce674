package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// Only published frames reach the spool, so a crash of the speaker's program loses the others.
func TestMediaAheadOfTheClockReachesTheSpoolWithin150MillisecondsOfItsArrival(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	test.sendBurst(480*time.Millisecond, audio, video)
	test.sendInterleaved(4*time.Second, audio, video)
	test.advanceTime(150 * time.Millisecond)
	bug := knownbug.ExpectFailure(t, "n-dating11", `^[12]?\d audio frames`)
	if count := audio.frameIndex - len(test.frames[media.Audio]); count != 0 {
		bug.Errorf("%d audio frames are not published 150ms after the last arrived, expected 0", count)
	}
}
