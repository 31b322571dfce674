package control

import (
	"encoding/binary"
	"fmt"
	"strings"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// MaxViewBytes lets a view fit one datagram.
	MaxViewBytes = 1100
	// maxViewNameBytes is the longest name in a view. Names are shorter if many speakers are on stage.
	maxViewNameBytes = 64
	// minViewNameBytes is the length below which speakers are omitted instead of names shortened.
	minViewNameBytes = 12
	// viewNameHeaderBytes is the speaker ID and the length prefix.
	viewNameHeaderBytes = 3
)

// View is the part of a Snapshot that attendees' pages show.
type View struct {
	Phase  Phase  `json:"phase"`
	Banner string `json:"banner"`
	// SpeakerNames has, for attendees, the speakers on stage, and is empty while the meeting is Waiting.
	SpeakerNames map[media.SpeakerID]string `json:"speaker_names"`
}

func encodeView(snapshot *Snapshot, namesAllSpeakers bool) []byte {
	buffer := binenc.AppendPrefixedBytes([]byte{byte(snapshot.Phase)}, []byte(snapshot.Banner))
	var speakers []SpeakerState
	for _, speaker := range snapshot.GetSpeakers() {
		if speaker.Name != "" && (namesAllSpeakers || (speaker.IsOnStage && snapshot.Phase != Waiting)) {
			speakers = append(speakers, speaker)
		}
	}
	for index, speaker := range speakers {
		freeBytes := MaxViewBytes - len(buffer)
		nameBytes := min(max(freeBytes/(len(speakers)-index)-viewNameHeaderBytes, minViewNameBytes), maxViewNameBytes)
		name := TruncateText(speaker.Name, nameBytes)
		if viewNameHeaderBytes+len(name) > freeBytes {
			break
		}
		buffer = binenc.AppendPrefixedBytes(binary.BigEndian.AppendUint16(buffer, uint16(speaker.ID)), []byte(name))
	}
	return buffer
}

// TruncateText returns the valid UTF-8 within the first maxBytes bytes of text.
func TruncateText(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}

// ParseView decodes a result of Snapshot.GetView.
func ParseView(encoded []byte) (View, error) {
	reader := binenc.NewReader(encoded)
	view := View{Phase: Phase(reader.ReadUint8()), Banner: string(reader.ReadPrefixedBytes()), SpeakerNames: map[media.SpeakerID]string{}}
	for reader.GetRemainingBytes() > 0 {
		id := media.SpeakerID(reader.ReadUint16())
		view.SpeakerNames[id] = string(reader.ReadPrefixedBytes())
	}
	if err := reader.GetError(); err != nil {
		return View{}, fmt.Errorf("parse control view: %w", err)
	}
	if view.Phase > Ended {
		return View{}, fmt.Errorf("parse control view: phase is %d, expected at most %d", uint8(view.Phase), uint8(Ended))
	}
	return view, nil
}

// GetEndedView returns the encoded View for a guest whose turn has ended.
func GetEndedView() []byte { return encodeView(&Snapshot{Phase: Ended}, false) }
