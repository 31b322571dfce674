package session

import (
	"fmt"
	"io"
)

func readSecret(entropy io.Reader) (secret [32]byte) {
	if _, err := io.ReadFull(entropy, secret[:]); err != nil {
		panic(fmt.Errorf("read %d bytes of entropy: %w", len(secret), err))
	}
	return secret
}
