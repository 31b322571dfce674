package auth

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

// A guest is an attendee who speaks at a producer's invitation. A server signs their token, since it may lack the authority key.
// These constants keep such a token from naming any other speaker.
const (
	GuestSubjectPrefix                  = "guest-"
	FirstGuestSpeakerID media.SpeakerID = 3072
	// FirstInvitedSpeakerID follows the IDs of a rebroadcast, which are FirstGuestSpeakerID plus each media.Language.
	FirstInvitedSpeakerID = FirstGuestSpeakerID + 65
)

// IsGuest reports whether claims have the form of a guest's.
func IsGuest(claims Claims) bool {
	return claims.Role.CanPublish() && claims.Speaker >= FirstGuestSpeakerID && strings.HasPrefix(claims.Subject, GuestSubjectPrefix) && !IsAddress(claims.Subject)
}

// IsGuestSubject reports whether subject has the form that an invitation gives: GuestSubjectPrefix and 4 bytes in hexadecimal.
func IsGuestSubject(subject string) bool {
	suffix, hasPrefix := strings.CutPrefix(subject, GuestSubjectPrefix)
	id, err := hex.DecodeString(suffix)
	return hasPrefix && err == nil && len(id) == 4
}

// SelectTokenKeys returns the keys that may have signed token: those of servers.GetTokenKeys, and for a guest's claims also
// those of the servers of its region.
func SelectTokenKeys(servers *deployment.Deployment, token string) []ed25519.PublicKey {
	keys := slices.Clip(servers.GetTokenKeys())
	claims, err := ReadClaims(token)
	if err != nil || !IsGuest(claims) {
		return keys
	}
	for _, region := range servers.Regions {
		if region.Name == claims.Region {
			for _, server := range region.IterateServers() {
				keys = append(keys, server.SigningKey)
			}
		}
	}
	return keys
}

// GuestSignerLookup returns the key with which a server is recorded to have signed a guest's token, or nil.
type GuestSignerLookup func(token string) ed25519.PublicKey

// SelectTokenKeys adds the recorded signer of a guest's token, which may be retired, to the result of the function of that name.
// findSigner may be nil.
func (findSigner GuestSignerLookup) SelectTokenKeys(servers *deployment.Deployment, token string) []ed25519.PublicKey {
	keys := SelectTokenKeys(servers, token)
	if findSigner != nil && IsGuestToken(token) {
		if signer := findSigner(token); signer != nil {
			keys = append(keys, signer)
		}
	}
	return keys
}

// IsGuestToken reports whether token has the form of a guest's. It does not verify token.
func IsGuestToken(token string) bool {
	claims, err := ReadClaims(token)
	return err == nil && IsGuest(claims)
}
