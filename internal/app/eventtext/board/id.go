package board

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
)

// minNonceBytes keeps a client's nonce from being guessed, since the ID would then confirm a guess of the author.
const minNonceBytes = 16

// The errors that callers distinguish. Any other is invalid input.
var (
	// ErrUnknown may end when more records arrive.
	ErrUnknown = errors.New("this server does not know that question, poll or invitation")
	// ErrConflict reports a valid request that the present state forbids.
	ErrConflict = errors.New("not possible now")
)

// ID names a question, a poll or an invitation. The ID of a question or poll is a digest of its content, so nobody can change
// the text that a producer has approved.
type ID [12]byte

func (id ID) String() string { return base64.RawURLEncoding.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	decoded, err := base64.RawURLEncoding.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("id is %.40q, expected %d bytes in base64url", text, len(id))
	}
	*id = ID(decoded)
	return nil
}

// deriveID returns the same ID on every server that receives a retry with nonce and content.
func deriveID(nonce string, content ...string) (ID, error) {
	if len(nonce) < minNonceBytes {
		return ID{}, fmt.Errorf("nonce has %d characters, expected at least %d random ones", len(nonce), minNonceBytes)
	}
	digest := sha256.Sum256(encodeJSON([]any{nonce, content}))
	return ID(digest[:]), nil
}
