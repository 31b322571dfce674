// Package auth issues and verifies the signed tokens that admit people to a meeting, and generates
// the keys of a deployment.
//
// VerifyToken checks the signature and the expiry. The caller checks that Claims.Meeting is the
// current meeting, that Claims.Role permits the operation, and that Claims.Subject is not revoked.
package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
)

// The limits of the text claims keep every token within MaxTokenBytes, which fits one handshake packet.
const (
	MaxMeetingBytes = 64
	MaxSubjectBytes = 255
	MaxNameBytes    = 200
	MaxRegionBytes  = 64
	MaxTokenBytes   = 900
)

const (
	// tokenPrefix holds the format's version.
	tokenPrefix = "mr1_"
	// signatureContext separates tokens from other messages that the same key signs.
	signatureContext = "meshrelay token 1\x00"
	// meetingSeparator precedes the meeting that SelectMeeting appends.
	meetingSeparator = "~"
)

// MinValidityAfterEnd lets a producer with Claims.ExpiryAfterEnd read the report, and a speaker send the rest of their recording.
const MinValidityAfterEnd = time.Hour

// ErrInvalidSignature is the error of VerifyToken for a token that none of the keys has signed.
var ErrInvalidSignature = errors.New("token signature is invalid: the token is altered, truncated, signed with a retired key or from another deployment")

// ErrExpired is wrapped by the error of VerifyToken for an authentic token that has expired.
var ErrExpired = errors.New("token has expired")

// NoExpiry is the Claims.Expiry of a token that lasts as long as its meeting.
var NoExpiry = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

var tokenEncoding = base64.RawURLEncoding.Strict()

// Claims is the content of a token.
type Claims struct {
	// Meeting names the meeting, and Subject identifies the person. Name is for display. Region is a
	// region's name, or empty for the nearest. The Subject of a parsed token is in the form of NormalizeSubject.
	Meeting, Subject, Name, Region string
	Role                           Role
	// Speaker is not 0 if Role.CanPublish.
	Speaker media.SpeakerID
	// Language is media.OriginalLanguage unless Role is Interpreter.
	Language media.Language
	// Expiry is the first instant at which the token is invalid, rounded down to a second.
	Expiry time.Time
	// ExpiryAfterEnd, unless it is zero, limits a token with NoExpiry once its meeting has ended. See GetExpiry.
	ExpiryAfterEnd time.Time
}

// GetExpiry returns the expiry for a meeting that ended at endTime, which is zero until then.
func (claims *Claims) GetExpiry(endTime time.Time) time.Time {
	if claims.ExpiryAfterEnd.IsZero() || endTime.IsZero() {
		return claims.Expiry
	}
	return slices.MaxFunc([]time.Time{claims.ExpiryAfterEnd, endTime.Add(MinValidityAfterEnd)}, time.Time.Compare)
}

// HasExpiry is false for a token that lasts as long as its meeting.
func (claims *Claims) HasExpiry() bool { return !claims.Expiry.Equal(NoExpiry) }

// DescribeValidity returns a phrase that starts with "valid until".
func (claims *Claims) DescribeValidity() string {
	if !claims.HasExpiry() && claims.Role == Relay {
		return "valid until revoked"
	}
	if !claims.HasExpiry() {
		return "valid until the meeting ends"
	}
	return "valid until " + claims.Expiry.Format("2006-01-02 15:04 MST")
}

// Validate returns an error that names the first claim that a token cannot carry.
func (claims *Claims) Validate() error {
	for _, field := range []struct {
		name, value string
		maxBytes    int
	}{
		{"meeting", claims.Meeting, MaxMeetingBytes}, {"subject", claims.Subject, MaxSubjectBytes},
		{"name", claims.Name, MaxNameBytes}, {"region", claims.Region, MaxRegionBytes},
	} {
		if len(field.value) > field.maxBytes {
			return fmt.Errorf("%s is %d bytes, expected at most %d", field.name, len(field.value), field.maxBytes)
		}
		if !utf8.ValidString(field.value) || strings.ContainsFunc(field.value, unicode.IsControl) {
			return fmt.Errorf("%s is %q, expected UTF-8 without control characters", field.name, field.value)
		}
	}
	switch {
	case !claims.Role.isValid():
		return fmt.Errorf("role is %d, expected %d to %d", claims.Role, Attendee, LastRole)
	case claims.Speaker > media.MaxSpeakerID, claims.Role.CanPublish() && claims.Speaker == 0:
		return fmt.Errorf("speaker ID is %d, expected 1 to %d", claims.Speaker, media.MaxSpeakerID)
	case !claims.Language.IsValid() || (claims.Role == Interpreter) != (claims.Language != media.OriginalLanguage):
		return fmt.Errorf("language is %q and role is %v, expected a language for the role %v and for no other", claims.Language, claims.Role, Interpreter)
	case claims.Expiry.Unix() <= 0:
		return fmt.Errorf("expiry is %s, expected a time after 1970", claims.Expiry.Format(time.RFC3339))
	case !claims.ExpiryAfterEnd.IsZero() && (claims.HasExpiry() || claims.ExpiryAfterEnd.Unix() <= 0):
		return fmt.Errorf("expiry after the end is %s, expected a time after 1970 and no other expiry", claims.ExpiryAfterEnd.Format(time.RFC3339))
	}
	return nil
}

// IssueToken returns claims signed with key, as text that needs no escaping in a URL.
func IssueToken(primitives suite.Suite, key ed25519.PrivateKey, claims Claims) (string, error) {
	if len(key) != ed25519.PrivateKeySize {
		return "", fmt.Errorf("issue token: key is %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	claims.Subject = NormalizeSubject(claims.Subject)
	if err := claims.Validate(); err != nil {
		return "", fmt.Errorf("issue token: %w", err)
	}
	message := binary.BigEndian.AppendUint16(append([]byte(signatureContext), byte(claims.Role)), uint16(claims.Speaker))
	message = binary.AppendVarint(message, claims.Expiry.Unix())
	for _, text := range []string{claims.Meeting, claims.Subject, claims.Name, claims.Region} {
		message = binenc.AppendPrefixedBytes(message, []byte(text))
	}
	if claims.Role == Interpreter {
		message = append(message, byte(claims.Language))
	}
	if !claims.ExpiryAfterEnd.IsZero() {
		message = binary.AppendVarint(message, claims.ExpiryAfterEnd.Unix())
	}
	message = append(message, primitives.SignMessage(key, message)...)
	return tokenPrefix + tokenEncoding.EncodeToString(message[len(signatureContext):]), nil
}

// VerifyToken returns the claims of token if one of keys signed it and it has not expired at now.
func VerifyToken(primitives suite.Suite, keys []ed25519.PublicKey, token string, now time.Time) (Claims, error) {
	payload, signature, meeting, err := decodeToken(token)
	if err != nil {
		return Claims{}, err
	}
	message := append([]byte(signatureContext), payload...)
	if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return primitives.VerifySignature(key, message, signature) }) {
		return Claims{}, ErrInvalidSignature
	}
	claims, err := parseClaims(payload, meeting)
	if err != nil {
		return Claims{}, err
	}
	if !now.Before(claims.Expiry) {
		return Claims{}, fmt.Errorf("%w: expiry is %s, current time is %s", ErrExpired, claims.Expiry.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return claims, nil
}

// ReadClaims returns the claims of token without verifying them.
func ReadClaims(token string) (Claims, error) {
	payload, _, meeting, err := decodeToken(token)
	if err != nil {
		return Claims{}, err
	}
	return parseClaims(payload, meeting)
}

// SelectMeeting returns a relay's token, which is signed for no meeting, as a token for meeting. Servers then refuse
// a relay's machine in any other meeting, as they do an attendee's.
func SelectMeeting(token, meeting string) string { return token + meetingSeparator + meeting }

// decodeToken splits token. Its errors never quote token, which is a secret.
func decodeToken(token string) (payload, signature []byte, meeting string, err error) {
	if len(token) > MaxTokenBytes {
		return nil, nil, "", fmt.Errorf("token is %d bytes, expected at most %d", len(token), MaxTokenBytes)
	}
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	if !hasPrefix {
		return nil, nil, "", fmt.Errorf("token is malformed: expected the prefix %q", tokenPrefix)
	}
	encoded, meeting, _ = strings.Cut(encoded, meetingSeparator)
	data, err := tokenEncoding.DecodeString(encoded)
	if err != nil {
		return nil, nil, "", errors.New("token is malformed or truncated; copy the whole link from the invitation")
	}
	if len(data) <= suite.SignatureBytes {
		return nil, nil, "", fmt.Errorf("token is truncated: it decodes to %d bytes, expected more than %d", len(data), suite.SignatureBytes)
	}
	payloadBytes := len(data) - suite.SignatureBytes
	return data[:payloadBytes], data[payloadBytes:], meeting, nil
}

func parseClaims(payload []byte, selectedMeeting string) (Claims, error) {
	reader := binenc.NewReader(payload)
	claims := Claims{Role: Role(reader.ReadUint8()), Speaker: media.SpeakerID(reader.ReadUint16()), Expiry: time.Unix(reader.ReadVarint(), 0).UTC()}
	for _, text := range []*string{&claims.Meeting, &claims.Subject, &claims.Name, &claims.Region} {
		*text = string(reader.ReadPrefixedBytes())
	}
	if claims.Role == Interpreter {
		claims.Language = media.Language(reader.ReadUint8())
	}
	if !claims.HasExpiry() && reader.GetRemainingBytes() > 0 {
		claims.ExpiryAfterEnd = time.Unix(reader.ReadVarint(), 0).UTC()
	}
	if err := reader.GetError(); err != nil {
		return Claims{}, fmt.Errorf("token is truncated: %w", err)
	}
	if count := reader.GetRemainingBytes(); count != 0 {
		return Claims{}, fmt.Errorf("token is malformed: %d bytes follow the claims, expected 0", count)
	}
	if claims.Role == Relay && claims.Meeting == "" {
		claims.Meeting = selectedMeeting
	} else if selectedMeeting != "" {
		return Claims{}, fmt.Errorf("token is malformed: text follows %q, expected none", meetingSeparator)
	}
	if err := claims.Validate(); err != nil {
		return Claims{}, fmt.Errorf("token is malformed: %w", err)
	}
	claims.Subject = NormalizeSubject(claims.Subject)
	return claims, nil
}

// IsSignedByAny reports whether one of keys signed token, whether or not it has expired.
func IsSignedByAny(primitives suite.Suite, keys []ed25519.PublicKey, token string) bool {
	_, err := VerifyToken(primitives, keys, token, time.Time{})
	return err == nil
}
