package suite

import (
	"bytes"
	"fmt"
	"io"
)

// Keypair is a node's static Diffie-Hellman key.
type Keypair struct{ Private, Public [32]byte }

// GenerateKeypair draws a key from entropy. It panics if entropy fails.
func GenerateKeypair(primitives Suite, entropy io.Reader) Keypair {
	key, err := primitives.GetNoiseSuite().GenerateKeypair(entropy)
	if err != nil {
		panic(fmt.Errorf("generate keypair: %w", err))
	}
	return Keypair{Private: [32]byte(key.Private), Public: [32]byte(key.Public)}
}

// DeriveKeypair computes the public half of private, such as deployment.ServerSecrets.StaticKey.
func DeriveKeypair(primitives Suite, private [32]byte) Keypair {
	return GenerateKeypair(primitives, bytes.NewReader(private[:]))
}
