package speakerwire

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/base/binenc"
)

// Presentation says since when a speaker has shared a screen on stage. The zero value means that they share none.
type Presentation struct {
	// Number counts the presentations of the speaker's program, from 1.
	Number uint64
	// Age is the time from the start of the presentation to the sending of the message.
	Age time.Duration
}

// AppendPresentation appends the encoding of presentation, whose Age has a resolution of 1 ms.
func AppendPresentation(buffer []byte, presentation Presentation) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, presentation.Number), uint64(max(presentation.Age.Milliseconds(), 0)))
}

// ReadPresentation reads a field that AppendPresentation wrote. The caller checks reader.GetError.
func ReadPresentation(reader *binenc.Reader) Presentation {
	const maxAgeMs = 1 << 32
	return Presentation{Number: reader.ReadUvarint(), Age: time.Duration(min(reader.ReadUvarint(), maxAgeMs)) * time.Millisecond}
}
