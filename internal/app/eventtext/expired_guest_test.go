package eventtext

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestInvitationOfAnExpiredGuestIsNotListed(t *testing.T) {
	var guests []Guest
	synctest.Test(t, func(t *testing.T) {
		service, invitation := newServiceWithInvitation(t, board.Invited)
		config, snapshot := &service.config, control.NewSnapshot("q3", true)
		config.Meeting, config.SigningKey = "q3", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		config.Deployment.Regions = []deployment.Region{{Name: "europe", Servers: []deployment.Server{{SigningKey: config.SigningKey.Public().(ed25519.PublicKey)}}}}
		config.RunAction = func(context.Context, string, control.Action) error { return nil }
		body := fmt.Sprintf(`{"id": %q, "state": "accepted"}`, invitation.ID)
		_, err := service.replyToInvitation(call{
			request: httptest.NewRequestWithContext(t.Context(), http.MethodPatch, "/", strings.NewReader(body)),
			claims:  auth.Claims{Subject: authorSubject, Expiry: time.Now().Add(2 * guestTokenLifetime)}, control: snapshot,
		})
		testutil.CheckNoError(t, err)
		time.Sleep(guestTokenLifetime - time.Minute)
		service.endRemovedGuests(t.Context(), snapshot)
		testutil.CheckNoError(t, service.useBoard(func(state *board.Board) error {
			if count := len(listGuests(state)); count != 1 {
				t.Errorf("%d invitations are listed before the expiry, expected 1", count)
			}
			return nil
		}))
		time.Sleep(2 * time.Minute)
		service.endRemovedGuests(t.Context(), snapshot)
		time.Sleep(time.Second) // The log's writer ends.
		testutil.CheckNoError(t, service.useBoard(func(state *board.Board) error {
			guests = listGuests(state)
			return nil
		}))
	})
	for _, guest := range guests {
		t.Errorf("an invitation is listed as %s after its token has expired, expected none", guest.State)
	}
}
