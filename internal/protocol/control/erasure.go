package control

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"example.com/meshrelay/internal/protocol/auth"
)

func isPseudonym(subject string) bool { return isPrefixedHex(subject, "erased-", 24) }

// isPrefixedHex reports whether text is prefix followed by digitCount lower-case hexadecimal digits.
func isPrefixedHex(text, prefix string, digitCount int) bool {
	digits, hasPrefix := strings.CutPrefix(text, prefix)
	return hasPrefix && len(digits) == digitCount && strings.Trim(digits, "0123456789abcdef") == ""
}

// GetPseudonym returns what replaces subject after its erasure. It is idempotent. Whoever knows subject can compute it, which
// keeps a removed person's links refused.
func GetPseudonym(subject string) string {
	if isPseudonym(subject) {
		return subject
	}
	digest := sha256.Sum256([]byte("meshrelay erasure 1\x00" + subject))
	return fmt.Sprintf("erased-%x", digest[:12])
}

// Erasures is the set of the pseudonyms of all erased people. It only grows.
type Erasures map[string]bool

// HasSubject reports whether subject is erased. An erasure names the normalized subject, and stored data can have another spelling.
func (erasures Erasures) HasSubject(subject string) bool {
	if len(erasures) == 0 {
		return false
	}
	normalized := auth.NormalizeSubject(subject)
	return erasures[GetPseudonym(subject)] || normalized != subject && erasures[GetPseudonym(normalized)]
}

// RedactSubject replaces *subject by its pseudonym if it is erased, and reports whether that changed it.
func (erasures Erasures) RedactSubject(subject *string) bool {
	if !erasures.HasSubject(*subject) || isPseudonym(*subject) {
		return false
	}
	*subject = GetPseudonym(*subject)
	return true
}

// RedactEntries redacts the removals of erased people in place, which keeps their IDs. It reports whether any changed.
func (erasures Erasures) RedactEntries(entries []Entry) (hasChanged bool) {
	for index := range entries {
		hasChanged = erasures.redactEntry(&entries[index]) || hasChanged
	}
	return hasChanged
}

func (erasures Erasures) redactEntry(entry *Entry) bool {
	return entry.Kind == RevokeSubject && erasures.RedactSubject(&entry.Text)
}

func collectErasures(entries []*Entry) (erasures Erasures) {
	for _, entry := range entries {
		if entry.Kind == ErasePerson {
			if erasures == nil {
				erasures = Erasures{}
			}
			erasures[entry.Text] = true
		}
	}
	return erasures
}

// applyErasures redacts the meeting's log whenever either log has grown.
func (replica *Replica) applyErasures() {
	log, installation := replica.logs[meetingLog], replica.logs[installationLog]
	if count := len(log.entries) + len(installation.entries); count != replica.redactedCount {
		replica.redactedCount = count
		erasures := collectErasures(installation.entries)
		for _, entry := range log.entries {
			log.storage.isDirty = erasures.redactEntry(entry) || log.storage.isDirty
		}
	}
}
