package board

import "example.com/meshrelay/internal/protocol/control"

// RedactRecord returns payload without the questions of erased people and, if removesKeys, without the vote keys. It is idempotent.
func RedactRecord(payload []byte, erasures control.Erasures, removesKeys bool) []byte {
	if len(erasures) == 0 && !removesKeys {
		return payload
	}
	if question, isValid := parseRecord[questionRecord](questionKind, payload); isValid {
		if question.Subject != "" && erasures.RedactSubject(&question.Subject) {
			return encodeRecord(questionKind, Question{ID: question.ID})
		}
		if removesKeys {
			return encodeRecord(questionKind, question.Question)
		}
	}
	if poll, isValid := parseRecord[pollRecord](pollKind, payload); isValid && removesKeys {
		return encodeRecord(pollKind, poll.Poll)
	}
	return payload
}
