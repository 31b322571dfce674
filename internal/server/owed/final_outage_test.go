package owed_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// The speaker stays on stage and captures on. A program that has ended gives the Meter the same input, so a fix needs a further one.
func TestAudioIsOwedInAnOutageThatLastsUntilTheEnd(t *testing.T) {
	speaker := newSource()
	speaker.run(2*time.Second, media.Audio)
	speaker.run(5 * time.Second)
	counts := speaker.report(&owed.Cursor{}, 4, wire.PlayedSecond{})
	if bug := knownbug.ExpectFailure(t, "J-21", "^AudioOwedChunks is 100,"); counts.AudioOwedChunks != 200 {
		bug.Errorf("AudioOwedChunks is %d, expected 200 for 2 s of voice and 2 s of the outage", counts.AudioOwedChunks)
	}
}
