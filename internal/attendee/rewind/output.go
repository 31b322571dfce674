package rewind

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// cursor is the counter after the last frame of stream that the player has had since the last jump.
type cursor struct {
	stream media.StreamID
	next   uint32
}

// output is the one way to the player. It keeps each stream in order between jumps, whether its frames are live or rewound, so playback
// passes between the two without a key frame.
type output struct {
	*sharedState
	// buffering is the player if that implements the interface, or nil.
	buffering playout.BufferingPlayer
	// cursors has one element for each speaker and kind.
	cursors []cursor
	// hasWithheld is true once the player has missed a live frame.
	hasWithheld bool
	// isReduced is what the player was last told, and isLiveReduced what the live playout last said.
	isReduced, isLiveReduced bool
	played                   media.PlayedFrame

	// playedSlots has a bit for each slot of which the player has had anything. All slots before firstUnplayed count as played.
	playedSlots   map[rewindwire.Slot]uint64
	firstUnplayed rewindwire.Slot
	// lastSlots are the last two slots that were marked, and isFirstPlay tells whether each was new.
	lastSlots   [2]rewindwire.Slot
	isFirstPlay [2]bool
	// withheldBytes and firstPlayBytes are the payload since the last adjustDelivery.
	withheldBytes, firstPlayBytes int
}

func (output *output) getAudioLead() time.Duration {
	if output.buffering == nil {
		return 0
	}
	return output.buffering.GetAudioLead()
}

func (output *output) setReduced(isReduced bool) {
	if output.isReduced != isReduced {
		output.isReduced = isReduced
		output.config.Player.SetReducedQuality(output.now, isReduced)
	}
}

func (output *output) startJump() {
	output.cursors, output.hasWithheld, output.lastSlots = output.cursors[:0], true, [2]rewindwire.Slot{}
	if player, isPlayer := output.config.Player.(Player); isPlayer {
		player.HandleJump(output.now)
	}
}

// forgetPlayedSlots follows a change of the region clock. With hasPlayed, the attendee may have played any earlier slot.
func (output *output) forgetPlayedSlots(hasPlayed bool) {
	if output.playedSlots, output.firstUnplayed = map[rewindwire.Slot]uint64{}, -1<<40; hasPlayed {
		output.firstUnplayed = rewindwire.GetSlot(output.regionTime)
	}
}

// markPlayed reports whether the slot of captureTime is being played for the first time.
func (output *output) markPlayed(captureTime time.Duration) (isFirstPlay bool) {
	slot := rewindwire.GetSlot(captureTime)
	if index := slot & 1; output.lastSlots[index] != slot {
		word, bit := slot>>6, uint64(1)<<(slot&63)
		output.lastSlots[index], output.isFirstPlay[index] = slot, output.playedSlots[word]&bit == 0 && slot >= output.firstUnplayed
		output.playedSlots[word] |= bit
	}
	return output.isFirstPlay[slot&1]
}

func (output *output) adjustDelivery(liveBytes int) (deliveredBytes int) {
	deliveredBytes = max(liveBytes-output.withheldBytes, 0) + output.firstPlayBytes
	output.withheldBytes, output.firstPlayBytes = 0, 0
	return deliveredBytes
}

func countPayloadBytes(played *media.PlayedFrame) (byteCount int) {
	for _, payload := range played.Payloads {
		byteCount += len(payload)
	}
	return byteCount
}

// findCursor returns nil if the player has had nothing of the speaker and kind of stream.
func (output *output) findCursor(stream media.StreamID) *cursor {
	if index := slices.IndexFunc(output.cursors, func(other cursor) bool {
		return other.stream.Speaker == stream.Speaker && other.stream.Kind == stream.Kind
	}); index >= 0 {
		return &output.cursors[index]
	}
	return nil
}

// canPlay reports whether a frame follows those that the player has had, and can be decoded after them.
func (output *output) canPlay(stream media.StreamID, firstCounter uint32, isKey bool) bool {
	isIndependent := isKey || stream.Kind == media.Audio
	switch last := output.findCursor(stream); {
	case last == nil || stream.Epoch > last.stream.Epoch:
		return isIndependent
	default:
		return stream == last.stream && (firstCounter == last.next || firstCounter > last.next && isIndependent)
	}
}

// advanceCursor returns the gap before played.
func (output *output) advanceCursor(played *media.PlayedFrame) (skip media.Skip) {
	last, next := output.findCursor(played.Stream), cursor{stream: played.Stream, next: played.FirstCounter + uint32(len(played.Payloads))}
	if last == nil {
		output.cursors = append(output.cursors, next)
		return media.Skip{}
	}
	if last.stream == played.Stream && last.next != played.FirstCounter {
		skip = media.Skip{Stream: played.Stream, FirstCounter: last.next, EndCounter: played.FirstCounter}
	}
	*last = next
	return skip
}

func (output *output) playLiveFrame(played *media.PlayedFrame, captureTime time.Duration, isWithheld bool) {
	if isWithheld || output.hasWithheld && !output.canPlay(played.Stream, played.FirstCounter, played.Header.IsKey) {
		output.hasWithheld, output.withheldBytes = true, output.withheldBytes+countPayloadBytes(played)
		return
	}
	if skip := output.advanceCursor(played); output.hasWithheld && skip.GetChunkCount() != played.Skip.GetChunkCount() {
		played.Skip = skip
	}
	output.markPlayed(captureTime)
	output.config.Player.PlayFrame(output.now, played)
}

// playRewoundFrame hands over a frame for which canPlay is true. origin turns its time into a position.
func (output *output) playRewoundFrame(next *frame, channel media.ChannelSet, dueTime clock.Instant, rate float64, origin rewindwire.Slot) {
	played := &output.played
	*played = media.PlayedFrame{
		Stream: next.stream, FirstCounter: next.firstCounter, Channels: channel, CaptureTime: dueTime.Add(-output.playoutDelay), PlayoutDelay: output.playoutDelay,
		Payloads: played.Payloads[:0], RewindPosition: origin.GetStart() + next.time, RewindRate: rate,
	}
	for index, body := range next.bodies {
		header, payload, _ := media.ParseBody(body) // The playout or the server has parsed it.
		if played.Payloads = append(played.Payloads, payload); index == 0 {
			played.Header = header
		}
	}
	if played.Skip = output.advanceCursor(played); output.markPlayed(next.time) {
		output.firstPlayBytes += countPayloadBytes(played)
	}
	output.config.Player.PlayFrame(output.now, played)
}
