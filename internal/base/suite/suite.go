// Package suite holds the cryptographic primitives behind one interface, so that the simulator can
// substitute cheap ones of the same sizes.
package suite

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/flynn/noise"
)

// SignatureBytes is the length of a signature.
const SignatureBytes = ed25519.SignatureSize

// DigestBytes is the length of a chunk digest. A forger needs a second preimage of one of about 300
// digests within the second in which they are valid, which leaves more than 87 bits of security.
const DigestBytes = 12

// Digest is the truncated hash of an encoded chunk.
type Digest [DigestBytes]byte

// Suite is a set of primitives. Its methods are safe for concurrent use.
type Suite interface {
	// GetNoiseSuite returns the primitives of the handshake.
	GetNoiseSuite() noise.CipherSuite
	// NewAEAD returns the transport cipher for key, with a 12-byte nonce and a 16-byte tag.
	NewAEAD(key [32]byte) cipher.AEAD
	// SignMessage returns the signature of message.
	SignMessage(key ed25519.PrivateKey, message []byte) []byte
	// VerifySignature reports whether signature is key's signature of message.
	VerifySignature(key ed25519.PublicKey, message, signature []byte) bool
	// ComputeDigest hashes an encoded chunk.
	ComputeDigest(data []byte) Digest
}

// Standard is X25519, AES-256-GCM, SHA-256 and Ed25519.
type Standard struct{}

// GetNoiseSuite implements Suite.
func (Standard) GetNoiseSuite() noise.CipherSuite {
	return noise.NewCipherSuite(keyAgreement, noise.CipherAESGCM, noise.HashSHA256)
}

// NewAEAD implements Suite.
func (Standard) NewAEAD(key [32]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A 32-byte key is always valid.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM requires.
	}
	return aead
}

// SignMessage implements Suite.
func (Standard) SignMessage(key ed25519.PrivateKey, message []byte) []byte {
	return ed25519.Sign(key, message)
}

// VerifySignature implements Suite.
func (Standard) VerifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, message, signature)
}

// ComputeDigest implements Suite.
func (Standard) ComputeDigest(data []byte) Digest {
	sum := sha256.Sum256(data)
	return Digest(sum[:DigestBytes])
}
