package speakerwire

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
)

// Duplicate is a chunk with the payload of another one, which the server has acknowledged. The thumbnail of an encoder
// with one layer consists of the main video's key frames, which then cross the uplink once.
type Duplicate struct {
	// Stream and Counter name the chunk that has the payload.
	Stream  media.StreamID
	Counter uint32
	// Prefix is the result of livechunk.AppendChunk without the payload.
	Prefix []byte
}

// AppendDuplicate appends the type and the encoding of duplicate.
func AppendDuplicate(buffer []byte, duplicate Duplicate) []byte {
	buffer = media.AppendStreamID(append(buffer, DuplicateType), duplicate.Stream)
	return append(binary.BigEndian.AppendUint32(buffer, duplicate.Counter), duplicate.Prefix...)
}

// ParseDuplicate decodes the body of a DuplicateType message. Prefix aliases body.
func ParseDuplicate(body []byte) (Duplicate, error) {
	reader := binenc.NewReader(body)
	stream, err := media.ReadStreamID(&reader)
	duplicate := Duplicate{Stream: stream, Counter: reader.ReadUint32(), Prefix: reader.ReadRest()}
	if err = cmp.Or(err, reader.GetError()); err != nil {
		return Duplicate{}, fmt.Errorf("parse duplicate: %w", err)
	}
	return duplicate, nil
}
