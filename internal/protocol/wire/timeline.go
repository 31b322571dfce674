package wire

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// timelineContext starts the signed bytes of a Timeline. Its first byte marks a manifest as an excerpt, which is never signed.
const timelineContext = "meshrelay timeline"

// Timeline relates the region clock of servers that have restarted to the previous one. An attendee that has measured both
// sends it to its cell without a signature. The cell signs the median of those, and attendees pass that on to their consumers.
type Timeline struct {
	PreviousClockID, ClockID uint16
	// Step is the new region time minus the previous one. It is wrong by at most ErrorBound.
	Step, ErrorBound time.Duration
	// Silence is for how long the attendee that measured the step had heard no server.
	Silence time.Duration
	Layout  stripe.Layout
	// Signer is the server's index in its region.
	Signer    uint8
	Signature []byte
}

func (message Timeline) appendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, message.PreviousClockID), message.ClockID)
	buffer = appendMilliseconds(binary.AppendVarint(buffer, int64(message.Step)), message.ErrorBound)
	return append(stripe.AppendLayout(appendMilliseconds(buffer, message.Silence), message.Layout), message.Signer)
}

// GetSignedBytes returns what Signature covers.
func (message Timeline) GetSignedBytes() []byte { return message.appendFields([]byte(timelineContext)) }

// AppendTo implements Message.
func (message Timeline) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(binenc.AppendPrefixedBytes(message.appendFields(buffer), message.Signature), start, TimelineType)
}

// ParseTimeline decodes the body of a Timeline, which Signature aliases.
func ParseTimeline(body []byte) (Timeline, error) {
	reader := binenc.NewReader(body)
	message := Timeline{
		PreviousClockID: reader.ReadUint16(), ClockID: reader.ReadUint16(), Step: time.Duration(reader.ReadVarint()), ErrorBound: readMilliseconds(&reader),
		Silence: readMilliseconds(&reader),
		Layout:  stripe.ReadLayout(&reader), Signer: reader.ReadUint8(), Signature: reader.ReadPrefixedBytes(),
	}
	if err := checkReader("timeline", &reader); err != nil {
		return Timeline{}, err
	}
	if !message.Layout.IsValid() {
		return Timeline{}, fmt.Errorf("parse timeline: stripe layout is %+v, expected both counts positive and at most %d stripes", message.Layout, stripe.MaxCount)
	}
	return message, nil
}
