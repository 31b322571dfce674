package rtpoutput

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// steadyPenaltyDecibels lets speech displace steady noise of a similar level. Faint clicks do not displace loud music.
	steadyPenaltyDecibels = 3 * takeoverMarginDecibels
	// activeSpeakerLevel displaces any other level, in -dBov.
	activeSpeakerLevel = -takeoverMarginDecibels - 1
)

type speakerLevels struct {
	meter media.LevelMeter
	// speechEnd is when the speaker starts to count as steady noise.
	speechEnd clock.Instant
}

// SetActiveSpeaker gives the voice of speaker priority if the writer has several tracks.
func (writer *AudioWriter) SetActiveSpeaker(speaker media.SpeakerID) { writer.activeSpeaker = speaker }

// rankFrame records the level of frame, and returns the level in -dBov with which it competes for a track.
func (writer *AudioWriter) rankFrame(now clock.Instant, frame *Frame) float64 {
	speaker, level := frame.Stream.Speaker, frame.Header.Level
	levels := writer.speakers[speaker]
	if levels.meter.AddLevel(now, int(level)) {
		levels.speechEnd = now.Add(media.TalkspurtGap)
	}
	writer.speakers[speaker] = levels
	switch {
	case speaker == writer.activeSpeaker && len(writer.tracks) > 1 && level < media.PauseLevel:
		return activeSpeakerLevel
	case now >= levels.speechEnd:
		return min(float64(level)+steadyPenaltyDecibels, media.SilentLevel)
	default:
		return float64(level)
	}
}
