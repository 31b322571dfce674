package rtpoutput

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	audioTicksPerSecond = 48_000
	// tickGranularity is 2.5 ms, the shortest Opus frame. Timestamps advance by its multiples.
	tickGranularity = 120
	// idleTimeout is the time from the end of a track's last packet until another speaker may take it regardless of level.
	idleTimeout = 40 * time.Millisecond
	// overlapMarginTicks keeps jitter from dropping a packet.
	overlapMarginTicks = 2 * tickGranularity
	// maxOverlapTicks exceeds two of the longest packets. More comes only from clock drift, which a player absorbs.
	maxOverlapTicks = audioTicksPerSecond / 4
	// takeoverMarginDecibels is how much louder than a track's recent peak another speaker must be.
	takeoverMarginDecibels = 6
	// peakDecayDecibelsPerSecond lets a speaker keep a track through the pauses between words.
	peakDecayDecibelsPerSecond = 40
	// maxConcealedPacketCount is the longest gap that is signaled to the decoder as packet loss.
	maxConcealedPacketCount = 10
)

type audioTrack struct {
	track
	lastSendTime      clock.Instant
	lastDurationTicks int64
	// overlapTicks is how much further the timestamps have advanced than the capture times. It adds to a player's delay.
	overlapTicks int64
	// peakLevel is the loudest recent result of rankFrame at lastSendTime, in -dBov.
	peakLevel float64
}

func (track *audioTrack) getPeakLevel(now clock.Instant) float64 {
	return min(track.peakLevel+now.Sub(track.lastSendTime).Seconds()*peakDecayDecibelsPerSecond, media.SilentLevel)
}

func (track *audioTrack) isIdle(now clock.Instant) bool {
	return now.Sub(track.lastSendTime) >= time.Duration(track.lastDurationTicks)*time.Second/audioTicksPerSecond+idleTimeout
}

// AudioWriter gives each talking speaker a track of their own, since Opus streams cannot share one.
// With more speakers than tracks, the active speaker and the loudest are sent, and steady noise counts as quieter.
type AudioWriter struct {
	tracks        []audioTrack
	send          SendFunc
	speakers      map[media.SpeakerID]speakerLevels
	activeSpeaker media.SpeakerID
}

// NewAudioWriter returns a writer for trackCount tracks.
func NewAudioWriter(trackCount int, send SendFunc) *AudioWriter {
	writer := &AudioWriter{tracks: make([]audioTrack, trackCount), send: send, speakers: map[media.SpeakerID]speakerLevels{}}
	for index := range writer.tracks {
		writer.tracks[index].peakLevel = media.SilentLevel
	}
	return writer
}

// WriteFrame sends frame unless louder speakers occupy all tracks. Frames other than Opus are ignored.
// Once packets have overlapped by the duration of one, one is dropped in a pause or at a change of the source.
func (writer *AudioWriter) WriteFrame(now clock.Instant, frame *Frame) {
	if frame.Header.Codec != media.Opus || len(frame.Payloads) != 1 {
		return
	}
	level := writer.rankFrame(now, frame)
	index, isFound := writer.selectTrack(now, frame.Stream.Speaker, level)
	if !isFound {
		return
	}
	track := &writer.tracks[index]
	elapsedTicks := track.getElapsedTicks(frame, audioTicksPerSecond)
	// Capture times jitter by less than half a packet; consecutive packets must abut exactly.
	isTalkspurtStart := elapsedTicks >= track.lastDurationTicks*3/2
	if isTalkspurtStart {
		elapsedTicks = (elapsedTicks + tickGranularity/2) / tickGranularity * tickGranularity
	} else {
		track.overlapTicks = min(max(track.overlapTicks+track.lastDurationTicks-max(elapsedTicks, 0), 0), maxOverlapTicks)
		elapsedTicks = track.lastDurationTicks
	}
	durationTicks := opus.PacketDuration2(frame.Payloads[0])
	canDrop := !isTalkspurtStart && (frame.Header.Level >= media.PauseLevel || frame.Stream != track.stream)
	isDropped := canDrop && track.overlapTicks >= durationTicks+overlapMarginTicks
	if isDropped {
		// The dropped packet ends where the previous one did, so the next follows without a gap.
		elapsedTicks, track.overlapTicks = elapsedTicks-durationTicks, track.overlapTicks-durationTicks
	}
	if frame.Stream == track.stream {
		level = min(level, track.getPeakLevel(now))
		if skippedCount := frame.FirstCounter - track.nextCounter; skippedCount > 0 && skippedCount <= maxConcealedPacketCount {
			track.sequence += uint16(skippedCount)
			isTalkspurtStart = false
		}
	}
	track.startFrame(frame, elapsedTicks)
	track.lastSendTime, track.lastDurationTicks, track.peakLevel = now, durationTicks, level
	if !isDropped {
		writer.send(index, track.buildPacket(frame.Payloads[0], isTalkspurtStart))
	}
}

// selectTrack returns the speaker's own track, else the quietest idle one, else the quietest one if
// level is clearly louder.
func (writer *AudioWriter) selectTrack(now clock.Instant, speaker media.SpeakerID, level float64) (trackIndex int, isFound bool) {
	bestScore := 0.0
	for index := range writer.tracks {
		track := &writer.tracks[index]
		if track.stream.Speaker == speaker {
			return index, true
		}
		score := track.getPeakLevel(now) - level - takeoverMarginDecibels
		if track.lastSendTime == 0 {
			score += 4 * media.SilentLevel
		} else if track.isIdle(now) {
			score += 2 * media.SilentLevel
		}
		if score > bestScore {
			trackIndex, isFound, bestScore = index, true, score
		}
	}
	return trackIndex, isFound
}
