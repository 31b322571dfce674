package auth

import (
	"regexp"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// addressPattern captures an address that has no punctuation at either end.
const addressPattern = `(?:mailto:)*([\pL\pN_][^<>:"\s]*@[^<>:"\s]*[\pL\pN])`

// decoratedAddress has no initializer, which would link the regular expression compiler into the page's module.
var decoratedAddress struct {
	sync.Once
	*regexp.Regexp
}

// matchDecoratedAddress matches one address as mail clients copy it. Group 1 is the display name, and one
// of the other groups is the address.
func matchDecoratedAddress(subject string) (groups []string) {
	decoratedAddress.Do(func() {
		decoratedAddress.Regexp = regexp.MustCompile(
			`^(?:([^<>]*)<\s*` + addressPattern + `\s*>|['"]` + addressPattern + `['"]|` + addressPattern + `)[.,;\s]*$`)
	})
	return decoratedAddress.FindStringSubmatch(subject)
}

// NormalizeSubject returns the one form in which subjects are stored and compared. It is idempotent.
//
// It trims white space and invisible characters. An email address is converted to composed lower case, and
// loses its display name, angle brackets or quotes, "mailto:" and trailing punctuation. Any other ID
// keeps its letter case, which is significant in the "sub" claim of OpenID Connect.
func NormalizeSubject(subject string) string {
	subject = strings.TrimFunc(subject, isInvisible)
	if !IsAddress(subject) {
		return subject
	}
	return composeAccents(stripDecoration(strings.Map(convertToLower, composeAccents(subject))))
}

// composeAccents converts text in Unicode's decomposed form, as macOS writes it, to the composed one. It keeps any
// other text, in which the conversion would also replace look-alikes such as the Kelvin sign.
func composeAccents(text string) string {
	if norm.NFD.IsNormalString(text) {
		return norm.NFC.String(text)
	}
	return text
}

func stripDecoration(subject string) string {
	if !strings.ContainsAny(subject, `<'":`) && !strings.ContainsAny(subject[len(subject)-1:], ".,;") {
		return subject
	}
	groups := matchDecoratedAddress(subject)
	if groups == nil {
		return subject
	}
	address := groups[2] + groups[3] + groups[4]
	// A display name with another address is a list of two people.
	if IsAddress(strings.ReplaceAll(groups[1], address, "")) {
		return subject
	}
	return address
}

// IsAddress reports whether subject is an email address and not another kind of ID.
func IsAddress(subject string) bool { return strings.Contains(subject, "@") }

func isInvisible(character rune) bool {
	return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character)
}

// convertToLower keeps a character whose lower case belongs to another letter, such as U+0130 and the
// Kelvin sign. Converting those would give one person's address to the owner of a similar one.
func convertToLower(character rune) rune {
	if lower := unicode.ToLower(character); unicode.ToUpper(lower) == character {
		return lower
	}
	return character
}
