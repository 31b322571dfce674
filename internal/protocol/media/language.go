package media

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"
)

// Language is the language of an interpreter. Tokens, logs and recordings hold the values, which are the same in every meeting, so
// that servers need not agree on a numbering.
type Language uint8

const (
	// OriginalLanguage is the speakers' own audio, in whatever language they talk.
	OriginalLanguage Language = 0
	// MaxLanguageCount is the number of languages of one meeting. A frame of each fits one manifest.
	MaxLanguageCount = 8
)

// languageTags has the BCP 47 tag of each Language. A LanguageSet has room for 64. Only append to it.
var languageTags = [...]string{
	"", "en", "es", "zh", "ja", "fr", "de", "pt", "ko", "hi", "ar", "it", "ru", "id",
	"nl", "pl", "tr", "vi", "th", "uk", "pt-BR", "zh-TW", "yue", "fr-CA", "es-419", "sv", "da", "no",
	"fi", "cs", "sk", "hu", "ro", "bg", "el", "he", "fa", "ur", "bn", "ta", "te", "mr",
	"ms", "fil", "sw", "hr", "sr", "sl", "lt", "lv", "et", "ca", "cy", "af", "am", "kk",
}

// ParseLanguage returns the language with tag, in any letter case and with a hyphen or an underscore. An empty tag is OriginalLanguage.
func ParseLanguage(tag string) (Language, error) {
	normal := strings.ReplaceAll(strings.TrimSpace(tag), "_", "-")
	index := slices.IndexFunc(languageTags[:], func(known string) bool { return strings.EqualFold(known, normal) })
	if index < 0 {
		return 0, fmt.Errorf("language is %.40q, expected one of %s", tag, strings.Join(slices.Sorted(slices.Values(languageTags[1:])), ", "))
	}
	return Language(index), nil
}

// IsValid reports whether the language has a tag or is OriginalLanguage.
func (language Language) IsValid() bool { return int(language) < len(languageTags) }

// String returns the tag, which is empty for OriginalLanguage.
func (language Language) String() string {
	if !language.IsValid() {
		return fmt.Sprintf("language-%d", uint8(language))
	}
	return languageTags[language]
}

// MarshalText implements encoding.TextMarshaler.
func (language Language) MarshalText() ([]byte, error) { return []byte(language.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (language *Language) UnmarshalText(text []byte) (err error) {
	*language, err = ParseLanguage(string(text))
	return err
}

// LanguageSet is a set of interpreted languages. It never contains OriginalLanguage.
type LanguageSet uint64

// GetSet returns the set that holds only language, which is empty for OriginalLanguage.
func (language Language) GetSet() LanguageSet { return 1 << language >> 1 }

// Contains reports whether language is in the set.
func (set LanguageSet) Contains(language Language) bool { return set&language.GetSet() != 0 }

// GetCount returns the number of languages in the set.
func (set LanguageSet) GetCount() int { return bits.OnesCount64(uint64(set)) }

// IterateLanguages yields the languages in the set in ascending order.
func (set LanguageSet) IterateLanguages() iter.Seq[Language] {
	return func(yield func(Language) bool) {
		for rest := uint64(set); rest != 0 && yield(Language(bits.TrailingZeros64(rest)+1)); rest &= rest - 1 {
		}
	}
}
