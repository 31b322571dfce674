package cell

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/standin"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOnlyTheOwnRegionRefusesATokenOfAnUnknownKey(t *testing.T) {
	newKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	token, err := auth.IssueToken(standin.Suite{}, newKey, auth.Claims{Role: auth.Attendee, Subject: "user", Meeting: "all-hands", Expiry: time.Unix(1<<31, 0)})
	testutil.CheckNoError(t, err)
	for index, expected := range map[uint8]error{0: auth.ErrInvalidSignature, deployment.FirstFallbackIndex: session.ErrIgnore} {
		handler := sessionHandler{&Cell{cellState: &cellState{}}}
		handler.env = node.Environment{Suite: standin.Suite{}, GetWallTime: func() time.Time { return time.Unix(0, 0) }}
		handler.config.Deployment, handler.config.Server.Index = &deployment.Deployment{AuthorityKey: make([]byte, ed25519.PublicKeySize)}, index
		handler.control, handler.region.ID = &control.Snapshot{}, 1
		if _, actual := handler.AcceptSession(0, node.Endpoint{}, [32]byte{}, []byte(token)); !errors.Is(actual, expected) {
			t.Errorf("the cell of server %d answers %q, expected %q", index, actual, expected)
		}
	}
}
