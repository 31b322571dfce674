package media

// Warnings is the set of problems with a speaker's source that producers are told about.
type Warnings uint8

// The elements of Warnings.
const (
	// HighBitrateWarning means that the video is far above the rate that the meeting is planned for.
	HighBitrateWarning Warnings = 1 << iota
	// RateLimitWarning means that frames above the meeting's limit are recorded and not sent live.
	RateLimitWarning
	// KeyFrameWarning means that the encoder leaves key frame requests unanswered.
	KeyFrameWarning
	// BurstWarning means that the encoder sends its audio in bursts.
	BurstWarning
	// UndecodableWarning means that video packets arrive and yield no frame.
	UndecodableWarning
	// RefusalWarning means that the latest encoder was refused.
	RefusalWarning
	// CongestionWarning means that the speaker's uplink cannot carry the video.
	CongestionWarning
	// MicrophoneOff means that the speaker has muted their page. It is no problem, and has no text.
	MicrophoneOff
)

// warningTexts has the text of each element, in the order of the bits.
var warningTexts = [...]string{
	"Video bit rate is too high, so more attendees get reduced quality",
	"Bit rate is above the meeting's limit, so attendees miss frames",
	"Key frames are too rare, so attendees wait for the picture",
	"Encoder sends in bursts, so attendees hear this speaker late or with gaps",
	"Video cannot be decoded, so attendees see no picture",
	"Encoder was refused, and the speaker's page names the setting",
	"Connection is too slow for the video, so attendees miss frames",
}

// ListTexts describes each element for a producer.
func (warnings Warnings) ListTexts() (texts []string) {
	for index, text := range warningTexts {
		if warnings&(1<<index) != 0 {
			texts = append(texts, text)
		}
	}
	return texts
}
