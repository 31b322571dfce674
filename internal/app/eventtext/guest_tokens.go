package eventtext

import (
	"context"
	"crypto/ed25519"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
)

func (service *Service) saveGuestToken(ctx context.Context, token string, invitationID board.ID, expiry time.Time) error {
	signer := service.config.Deployment.GetServer(service.config.ID).SigningKey
	return service.saveRecord(ctx, func(*board.Board) ([]byte, error) {
		return board.EncodeGuestToken(token, signer, invitationID, expiry.UnixMilli()), nil
	})
}

// FindGuestSigner is an auth.GuestSignerLookup that never blocks. It knows the records up to the last use of the board.
func (service *Service) FindGuestSigner(token string) ed25519.PublicKey {
	signers, _ := service.guestSigners.Load().(board.GuestSigners) // It is nil before the first use.
	return signers.FindSigner(token)
}

// ReadGuestSigner is FindGuestSigner after reading the new records.
func (service *Service) ReadGuestSigner(token string) ed25519.PublicKey {
	_ = service.useBoard(func(*board.Board) error { return nil })
	return service.FindGuestSigner(token)
}
