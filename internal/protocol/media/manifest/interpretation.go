package manifest

import (
	"encoding/binary"
	"fmt"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
)

// A manifest with interpreters' audio has, after its runs:
//
//	interpretationMarker, the prefixed Text, the set of languages, the digest of the parts' digests | attachment | signature
//
// The attachment is not signed, so every sender selects it for its receiver. It is empty, or has one element for each language of the
// set: the prefixed runs, or a zero byte and their digest. An excerpt has no digests.

const (
	// interpretationMarker is no stream ID, like textMarker.
	interpretationMarker = "\x00\x01"
	// maxInterpretationBytes bounds the signed fields without the text, and maxPrefixBytes the length prefix of a part.
	maxInterpretationBytes = len(interpretationMarker) + maxPrefixBytes + binary.MaxVarintLen64 + suite.DigestBytes
	maxPrefixBytes         = 2
)

// Interpretation is the interpreters' audio of one manifest. It is immutable after Verify.
type Interpretation struct {
	// Languages have audio in the manifest, and Held is those of them that this copy carries.
	Languages, Held media.LanguageSet
	// parts has one element for each of Languages, or none if the attachment is empty.
	parts  []part
	digest suite.Digest
	// attachmentBytes is the length of the attachment in the encoding.
	attachmentBytes int
}

// part is the audio of one language.
type part struct {
	language media.Language
	// runs is the encoding of the runs, or nil if this copy omits them.
	runs   []byte
	digest suite.Digest
}

// GetLanguages returns Languages and Held, which are empty for a nil interpretation.
func (interpretation *Interpretation) GetLanguages() (announced, held media.LanguageSet) {
	if interpretation == nil {
		return 0, 0
	}
	return interpretation.Languages, interpretation.Held
}

// addRun appends the encoding of a run to the part of language.
func (interpretation *Interpretation) addRun(language media.Language, encoded []byte) {
	index := (interpretation.Languages & (language.GetSet() - 1)).GetCount()
	if !interpretation.Languages.Contains(language) {
		interpretation.parts = append(interpretation.parts[:index:index], append([]part{{language: language}}, interpretation.parts[index:]...)...)
		interpretation.Languages |= language.GetSet()
		interpretation.Held = interpretation.Languages
	}
	interpretation.parts[index].runs = append(interpretation.parts[index].runs, encoded...)
}

// computeDigests sets the digest of each held part, and returns the digest of all.
func (interpretation *Interpretation) computeDigests(primitives suite.Suite) suite.Digest {
	digests := make([]byte, 0, len(interpretation.parts)*suite.DigestBytes)
	for index := range interpretation.parts {
		own := &interpretation.parts[index]
		if own.runs != nil {
			own.digest = primitives.ComputeDigest(own.runs)
		}
		digests = append(digests, own.digest[:]...)
	}
	return primitives.ComputeDigest(digests)
}

// Verify reports whether the held parts are those that the signed digest covers. It is true for a nil interpretation.
func (interpretation *Interpretation) Verify(primitives suite.Suite) bool {
	return interpretation == nil || len(interpretation.parts) == 0 || interpretation.computeDigests(primitives) == interpretation.digest
}

// AppendSelection appends encoded, which is the manifest of the interpretation or an excerpt of it, with the audio of only languages.
func (interpretation *Interpretation) AppendSelection(buffer, encoded []byte, languages media.LanguageSet) []byte {
	isExcerpt, attachmentEnd := encoded[0]&excerptFlag != 0, len(encoded)
	if isExcerpt {
		buffer = append(buffer, encoded...)
	} else {
		attachmentEnd -= suite.SignatureBytes
		buffer = append(buffer, encoded[:attachmentEnd-interpretation.attachmentBytes]...)
	}
	for index := 0; index < len(interpretation.parts) && languages&interpretation.Held != 0; index++ {
		switch own := &interpretation.parts[index]; {
		case own.runs != nil && languages.Contains(own.language):
			buffer = binenc.AppendPrefixedBytes(buffer, own.runs)
		case isExcerpt:
			buffer = append(buffer, 0)
		default:
			buffer = append(append(buffer, 0), own.digest[:]...)
		}
	}
	return append(buffer, encoded[attachmentEnd:]...)
}

// appendTrailer appends the signed fields that follow the runs.
func appendTrailer(buffer []byte, manifest *Manifest, isExcerpt bool) []byte {
	interpretation := manifest.Interpretation
	if interpretation == nil {
		return appendText(buffer, manifest.Text)
	}
	buffer = binenc.AppendPrefixedBytes(append(buffer, interpretationMarker...), manifest.Text)
	if buffer = binary.AppendUvarint(buffer, uint64(interpretation.Languages)); isExcerpt {
		return buffer
	}
	return append(buffer, interpretation.digest[:]...)
}

// readInterpretation reads what follows interpretationMarker. The caller checks reader.GetError.
func readInterpretation(reader *binenc.Reader, manifest *Manifest) error {
	if text := reader.ReadPrefixedBytes(); len(text) > 0 {
		manifest.Text = text
	}
	interpretation := &Interpretation{Languages: media.LanguageSet(reader.ReadUvarint())}
	if !manifest.IsExcerpt {
		copy(interpretation.digest[:], reader.ReadBytes(suite.DigestBytes))
	}
	if manifest.Interpretation, interpretation.attachmentBytes = interpretation, reader.GetRemainingBytes(); interpretation.attachmentBytes == 0 {
		return nil
	}
	interpretation.parts = make([]part, 0, interpretation.Languages.GetCount())
	for language := range interpretation.Languages.IterateLanguages() {
		own := part{language: language}
		if runs := reader.ReadPrefixedBytes(); len(runs) > 0 {
			own.runs, interpretation.Held = runs, interpretation.Held|language.GetSet()
		} else if !manifest.IsExcerpt {
			copy(own.digest[:], reader.ReadBytes(suite.DigestBytes))
		}
		interpretation.parts = append(interpretation.parts, own)
	}
	if count := reader.GetRemainingBytes(); count > 0 && reader.GetError() == nil {
		return fmt.Errorf("%d bytes follow the languages, expected 0", count)
	}
	return nil
}

// AddLanguageRuns appends the held audio of languages to Runs.
func (manifest *Manifest) AddLanguageRuns(languages media.LanguageSet) error {
	if _, held := manifest.Interpretation.GetLanguages(); held&languages == 0 {
		return nil
	}
	for _, own := range manifest.Interpretation.parts {
		for reader := binenc.NewReader(own.runs); languages.Contains(own.language) && reader.GetRemainingBytes() > 0; {
			if err := readRun(&reader, manifest); err != nil {
				return fmt.Errorf("parse audio in %v: %w", own.language, err)
			}
		}
	}
	return nil
}
