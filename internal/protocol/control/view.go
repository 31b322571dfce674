package control

import (
	"encoding/binary"
	"fmt"
	"slices"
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
	// languagesID takes the position of a speaker ID, and View.Languages that of the name.
	languagesID = 0
	// recordingFlag and rewindOffFlag encode View.IsRecording and View.IsRewindOff in the byte of the phase.
	recordingFlag, rewindOffFlag byte = 0x80, 0x40
)

// View is the part of a Snapshot that attendees' pages show.
type View struct {
	Phase  Phase  `json:"phase"`
	Banner string `json:"banner"`
	// SpeakerNames has, for attendees, the speakers on stage, and is empty while the meeting is Waiting.
	SpeakerNames map[media.SpeakerID]string `json:"speaker_names"`
	// Languages are those of the interpreters on stage, muted or not.
	Languages []media.Language `json:"languages,omitempty"`
	// IsRecording is true in a rebroadcast.
	IsRecording bool `json:"is_recording,omitempty"`
	// IsRewindOff is true while a producer has turned rewinding off.
	IsRewindOff bool `json:"is_rewind_off,omitempty"`
}

func encodeView(snapshot *Snapshot, namesAllSpeakers bool) []byte {
	buffer := binenc.AppendPrefixedBytes([]byte{byte(snapshot.Phase)}, []byte(snapshot.Banner))
	if snapshot.IsRebroadcast() {
		buffer[0] |= recordingFlag
	}
	if snapshot.IsRewindOff {
		buffer[0] |= rewindOffFlag
	}
	var speakers []SpeakerState
	var languages []byte
	for _, speaker := range snapshot.GetSpeakers() {
		if speaker.Language != media.OriginalLanguage {
			if speaker.IsOnStage && !slices.Contains(languages, byte(speaker.Language)) {
				languages = append(languages, byte(speaker.Language))
			}
		} else if speaker.Name != "" && (namesAllSpeakers || (speaker.IsOnStage && snapshot.Phase != Waiting)) {
			speakers = append(speakers, speaker)
		}
	}
	if len(languages) > 0 {
		buffer = binenc.AppendPrefixedBytes(binary.BigEndian.AppendUint16(buffer, languagesID), languages)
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
	flags := reader.ReadUint8()
	view := View{
		Phase: Phase(flags &^ (recordingFlag | rewindOffFlag)), IsRecording: flags&recordingFlag != 0, IsRewindOff: flags&rewindOffFlag != 0,
		Banner: string(reader.ReadPrefixedBytes()), SpeakerNames: map[media.SpeakerID]string{},
	}
	for reader.GetRemainingBytes() > 0 {
		id, data := media.SpeakerID(reader.ReadUint16()), reader.ReadPrefixedBytes()
		if id != languagesID {
			view.SpeakerNames[id] = string(data)
			continue
		}
		for _, language := range data {
			view.Languages = append(view.Languages, media.Language(language))
		}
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
