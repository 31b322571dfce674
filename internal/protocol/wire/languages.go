package wire

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
)

// appendLanguages appends the last field of a message. An empty set takes no bytes.
func appendLanguages(buffer []byte, languages media.LanguageSet) []byte {
	if languages == 0 {
		return buffer
	}
	return binary.AppendUvarint(buffer, uint64(languages))
}

func readLanguages(reader *binenc.Reader) media.LanguageSet {
	if reader.GetRemainingBytes() == 0 {
		return 0
	}
	return media.LanguageSet(reader.ReadUvarint())
}
