package speakerwire

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// MaxCueCharacterCount lets a cue fit one datagram.
	MaxCueCharacterCount = 200
	// MaxLevelCount lets the levels fit one datagram.
	MaxLevelCount = 300
	// MaxThumbnailCount bounds Ping.ThumbnailCount.
	MaxThumbnailCount = 24
)

// Cue is a producer's private message to one speaker.
type Cue struct {
	ID   uint32 `json:"id"`
	Text string `json:"text"`
}

// AppendCue appends the type and the encoding of cue.
func AppendCue(buffer []byte, cue Cue) []byte {
	return append(binary.BigEndian.AppendUint32(append(buffer, CueType), cue.ID), cue.Text...)
}

// ParseCue decodes the body of a CueType message.
func ParseCue(body []byte) (Cue, error) {
	reader := binenc.NewReader(body)
	cue := Cue{ID: reader.ReadUint32(), Text: string(reader.ReadRest())}
	return cue, reader.GetError()
}

// SpeakerLevel is a speaker's current audio level in -dBov.
type SpeakerLevel struct {
	Speaker media.SpeakerID `json:"speaker"`
	Level   uint8           `json:"level"`
}

// AppendLevel appends one element of a LevelsType message.
func AppendLevel(buffer []byte, level SpeakerLevel) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(level.Speaker)), level.Level)
}

// ParseLevels decodes the body of a LevelsType message.
func ParseLevels(body []byte) (levels []SpeakerLevel, err error) {
	reader := binenc.NewReader(body)
	for reader.GetRemainingBytes() > 0 {
		levels = append(levels, SpeakerLevel{Speaker: media.SpeakerID(reader.ReadUint16()), Level: reader.ReadUint8()})
	}
	return levels, reader.GetError()
}
