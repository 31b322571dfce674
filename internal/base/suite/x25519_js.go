package suite

import "github.com/flynn/noise"

// A page has few handshakes, and the faster function of x25519.go would link math/big into its module.
var keyAgreement = noise.DH25519
