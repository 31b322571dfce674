package daemon

import (
	"time"

	"example.com/meshrelay/internal/attendee/rewind"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/playout"
)

// countingPlayer counts the playout and passes it to several players. It is a playout.BufferingPlayer on behalf of the
// first of them that is one.
type countingPlayer struct {
	players                 []media.Player
	frameCounts, skipCounts [media.KindCount]int64
	stalledAudioCount       int64
}

func (counter *countingPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	counter.frameCounts[frame.Stream.Kind]++
	counter.skipCounts[frame.Stream.Kind] += int64(frame.Skip.GetChunkCount())
	counter.stalledAudioCount += int64(frame.Skip.StalledCount)
	for _, player := range counter.players {
		player.PlayFrame(now, frame)
	}
}

func (counter *countingPlayer) findBufferingPlayer() playout.BufferingPlayer {
	for _, player := range counter.players {
		if buffering, isBuffering := player.(playout.BufferingPlayer); isBuffering {
			return buffering
		}
	}
	return nil
}

func (counter *countingPlayer) GetAudioLead() time.Duration {
	if buffering := counter.findBufferingPlayer(); buffering != nil {
		return buffering.GetAudioLead()
	}
	return 0
}

func (counter *countingPlayer) TakeLoss(kind media.Kind) bool {
	buffering := counter.findBufferingPlayer()
	return buffering != nil && buffering.TakeLoss(kind)
}

func (counter *countingPlayer) IsForwarding() bool {
	forwarder, canForward := counter.findBufferingPlayer().(playout.ForwardingPlayer)
	return canForward && forwarder.IsForwarding()
}

func (counter *countingPlayer) NoteAudioArrival(now clock.Instant, stream media.StreamID, chunkCounter uint32) {
	for _, player := range counter.players {
		player.NoteAudioArrival(now, stream, chunkCounter)
	}
}

func (counter *countingPlayer) SetReducedQuality(now clock.Instant, isReduced bool) {
	for _, player := range counter.players {
		player.SetReducedQuality(now, isReduced)
	}
}

func (counter *countingPlayer) HandleJump(now clock.Instant) {
	for _, player := range counter.players {
		if rewindPlayer, canRewind := player.(rewind.Player); canRewind {
			rewindPlayer.HandleJump(now)
		}
	}
}

func (counter *countingPlayer) PlayText(item livetext.Item) {
	for _, player := range counter.players {
		if textPlayer, showsText := player.(livetext.Player); showsText {
			textPlayer.PlayText(item)
		}
	}
}
