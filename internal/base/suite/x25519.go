//go:build !js

package suite

import (
	"errors"
	"fmt"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
)

// x25519Agreement is Noise's 25519 function. It gives the results of noise.DH25519 in under a third of
// the time, because that also computes the public key in every call. See journal/decisions/sessions.md.
type x25519Agreement struct{}

var keyAgreement noise.DHFunc = x25519Agreement{}

func (x25519Agreement) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	var private, public x25519.Key
	if _, err := io.ReadFull(entropy, private[:]); err != nil {
		return noise.DHKey{}, fmt.Errorf("read private key: %w", err)
	}
	x25519.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

func (x25519Agreement) DH(private, public []byte) ([]byte, error) {
	var shared x25519.Key
	if len(private) != x25519.Size || len(public) != x25519.Size {
		return nil, fmt.Errorf("key lengths are %d and %d bytes, expected %d", len(private), len(public), x25519.Size)
	}
	if !x25519.Shared(&shared, (*x25519.Key)(private), (*x25519.Key)(public)) {
		return nil, errors.New("public key is a point of low order")
	}
	return shared[:], nil
}

func (x25519Agreement) DHLen() int { return x25519.Size }

func (x25519Agreement) DHName() string { return "25519" }
