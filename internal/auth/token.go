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
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/suite"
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
)

// ErrExpired is wrapped by the error of VerifyToken for an authentic token that has expired.
var ErrExpired = errors.New("token has expired")

var tokenEncoding = base64.RawURLEncoding.Strict()

// Claims is the content of a token.
type Claims struct {
	// Meeting names the meeting, and Subject identifies the person. Name is for display. Region is a
	// region's name, or empty for the nearest.
	Meeting, Subject, Name, Region string
	Role                           Role
	// Speaker is not 0 if Role is Speaker.
	Speaker media.SpeakerID
	// Expiry is the first instant at which the token is invalid, rounded down to a second.
	Expiry time.Time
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
		return fmt.Errorf("role is %d, expected %d to %d", claims.Role, Attendee, Operator)
	case claims.Speaker > media.MaxSpeakerID, claims.Role == Speaker && claims.Speaker == 0:
		return fmt.Errorf("speaker ID is %d, expected 1 to %d", claims.Speaker, media.MaxSpeakerID)
	case claims.Expiry.Unix() <= 0:
		return fmt.Errorf("expiry is %s, expected a time after 1970", claims.Expiry.Format(time.RFC3339))
	}
	return nil
}

// IssueToken returns claims signed with key, as text that needs no escaping in a URL.
func IssueToken(primitives suite.Suite, key ed25519.PrivateKey, claims Claims) (string, error) {
	if len(key) != ed25519.PrivateKeySize {
		return "", fmt.Errorf("issue token: key is %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	if err := claims.Validate(); err != nil {
		return "", fmt.Errorf("issue token: %w", err)
	}
	message := binary.BigEndian.AppendUint16(append([]byte(signatureContext), byte(claims.Role)), uint16(claims.Speaker))
	message = binary.AppendVarint(message, claims.Expiry.Unix())
	for _, text := range []string{claims.Meeting, claims.Subject, claims.Name, claims.Region} {
		message = binenc.AppendPrefixedBytes(message, []byte(text))
	}
	message = append(message, primitives.SignMessage(key, message)...)
	return tokenPrefix + tokenEncoding.EncodeToString(message[len(signatureContext):]), nil
}

// VerifyToken returns the claims of token if key signed it and it has not expired at now.
func VerifyToken(primitives suite.Suite, key ed25519.PublicKey, token string, now time.Time) (Claims, error) {
	payload, signature, err := decodeToken(token)
	if err != nil {
		return Claims{}, err
	}
	if !primitives.VerifySignature(key, append([]byte(signatureContext), payload...), signature) {
		return Claims{}, errors.New("token signature is invalid: the token is altered, truncated or from another deployment")
	}
	claims, err := parseClaims(payload)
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
	payload, _, err := decodeToken(token)
	if err != nil {
		return Claims{}, err
	}
	return parseClaims(payload)
}

// decodeToken splits token. Its errors never quote token, which is a secret.
func decodeToken(token string) (payload, signature []byte, err error) {
	if len(token) > MaxTokenBytes {
		return nil, nil, fmt.Errorf("token is %d bytes, expected at most %d", len(token), MaxTokenBytes)
	}
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	if !hasPrefix {
		return nil, nil, fmt.Errorf("token is malformed: expected the prefix %q", tokenPrefix)
	}
	data, err := tokenEncoding.DecodeString(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("token is malformed or truncated: %w", err)
	}
	if len(data) <= suite.SignatureBytes {
		return nil, nil, fmt.Errorf("token is truncated: it decodes to %d bytes, expected more than %d", len(data), suite.SignatureBytes)
	}
	payloadBytes := len(data) - suite.SignatureBytes
	return data[:payloadBytes], data[payloadBytes:], nil
}

func parseClaims(payload []byte) (Claims, error) {
	reader := binenc.NewReader(payload)
	claims := Claims{Role: Role(reader.ReadUint8()), Speaker: media.SpeakerID(reader.ReadUint16()), Expiry: time.Unix(reader.ReadVarint(), 0).UTC()}
	for _, text := range []*string{&claims.Meeting, &claims.Subject, &claims.Name, &claims.Region} {
		*text = string(reader.ReadPrefixedBytes())
	}
	if err := reader.GetError(); err != nil {
		return Claims{}, fmt.Errorf("token is truncated: %w", err)
	}
	if count := reader.GetRemainingBytes(); count != 0 {
		return Claims{}, fmt.Errorf("token is malformed: %d bytes follow the claims, expected 0", count)
	}
	if err := claims.Validate(); err != nil {
		return Claims{}, fmt.Errorf("token is malformed: %w", err)
	}
	return claims, nil
}

// NormalizeSubject returns the form of subject that tokens carry. An email address is converted to
// lower case, so that a list, an identity provider and a revocation name a person alike.
func NormalizeSubject(subject string) string {
	if subject = strings.TrimSpace(subject); strings.Contains(subject, "@") {
		return strings.Map(convertToLower, subject)
	}
	return subject
}

// convertToLower keeps a character whose lower case belongs to another letter, such as U+0130 and the
// Kelvin sign. Converting those would give one person's address to the owner of a similar one.
func convertToLower(character rune) rune {
	if lower := unicode.ToLower(character); unicode.ToUpper(lower) == character {
		return lower
	}
	return character
}
