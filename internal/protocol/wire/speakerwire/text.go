package speakerwire

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
)

// Text is a part of the questions and polls that speakers see.
type Text struct {
	// SendTime is on the sender's clock, and orders its messages.
	SendTime clock.Instant
	// Chunks is a result of livetext.Carousel.TakeText.
	Chunks []byte
}

// AppendText appends the type and the encoding of text.
func AppendText(buffer []byte, text Text) []byte {
	return append(binary.AppendVarint(append(buffer, TextType), int64(text.SendTime)), text.Chunks...)
}

// ParseText decodes the body of a TextType message. Text.Chunks aliases body.
func ParseText(body []byte) (Text, error) {
	reader := binenc.NewReader(body)
	text := Text{SendTime: clock.Instant(reader.ReadVarint()), Chunks: reader.ReadRest()}
	return text, reader.GetError()
}
