package board

import (
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
)

// guestTokenRecord states that a server issued a guest's token. The token then outlasts that server's retirement, unlike any that
// its key signs afterwards.
type guestTokenRecord struct {
	Digest []byte            `json:"digest"`
	Signer ed25519.PublicKey `json:"signer"`
	// ExpiryTime is 0 in the record of an earlier release, which names no invitation.
	InvitationID ID    `json:"invitation_id"`
	ExpiryTime   int64 `json:"expiry_time"`
}

// GuestSigners maps the SHA-256 digest of each issued guest's token to the key that signed it.
type GuestSigners map[[sha256.Size]byte]ed25519.PublicKey

// FindSigner returns the key that signed token, or nil if no record names token.
func (signers GuestSigners) FindSigner(token string) ed25519.PublicKey {
	return signers[sha256.Sum256([]byte(token))]
}

// EncodeGuestToken returns the record of a token that signer has signed for the invitation with invitationID. It does not reveal the token.
func EncodeGuestToken(token string, signer ed25519.PublicKey, invitationID ID, expiryTime int64) []byte {
	digest := sha256.Sum256([]byte(token))
	return encodeRecord(guestTokenKind, guestTokenRecord{Digest: digest[:], Signer: signer, InvitationID: invitationID, ExpiryTime: expiryTime})
}

func (board *Board) applyGuestToken(added *guestTokenRecord) {
	if len(added.Digest) == sha256.Size && len(added.Signer) == ed25519.PublicKeySize {
		signers := GuestSigners{[sha256.Size]byte(added.Digest): added.Signer}
		maps.Copy(signers, board.guestSigners)
		board.guestSigners = signers
		board.guestExpiryTimes[added.InvitationID] = max(board.guestExpiryTimes[added.InvitationID], added.ExpiryTime)
	}
}

// HasGuestExpired reports whether the invitation with id has had a token, and all its tokens have expired at now.
func (board *Board) HasGuestExpired(id ID, now int64) bool {
	expiryTime := board.guestExpiryTimes[id]
	return expiryTime != 0 && expiryTime <= now
}

// GetGuestSigners returns a map that no later record changes.
func (board *Board) GetGuestSigners() GuestSigners { return board.guestSigners }
