package standin

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/flynn/noise"
)

const keyBytes = 32

// keyAgreement implements noise.DHFunc with multiplication modulo 2^64 of four independent words.
type keyAgreement struct{}

func multiplyKey(private []byte, getFactor func(offset int) uint64) []byte {
	product := make([]byte, keyBytes)
	for offset := 0; offset < keyBytes; offset += 8 {
		binary.BigEndian.PutUint64(product[offset:], (binary.BigEndian.Uint64(private[offset:])|1)*getFactor(offset))
	}
	return product
}

func (keyAgreement) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	private := make([]byte, keyBytes)
	if _, err := io.ReadFull(entropy, private); err != nil {
		return noise.DHKey{}, fmt.Errorf("read private key: %w", err)
	}
	return noise.DHKey{Private: private, Public: multiplyKey(private, func(int) uint64 { return oddMultiplier })}, nil
}

func (keyAgreement) DH(private, public []byte) ([]byte, error) {
	if len(private) != keyBytes || len(public) != keyBytes {
		return nil, fmt.Errorf("key lengths are %d and %d bytes, expected %d", len(private), len(public), keyBytes)
	}
	return multiplyKey(private, func(offset int) uint64 { return binary.BigEndian.Uint64(public[offset:]) }), nil
}

func (keyAgreement) DHLen() int { return keyBytes }

func (keyAgreement) DHName() string { return "Multiply" }

// handshakeCipherFactory implements noise.CipherFunc.
type handshakeCipherFactory struct{}

func (handshakeCipherFactory) Cipher(key [32]byte) noise.Cipher {
	return handshakeCipher{aead: newChecksumAEAD(key)}
}

func (handshakeCipherFactory) CipherName() string { return "CRC32C" }

// handshakeCipher implements noise.Cipher.
type handshakeCipher struct{ aead *checksumAEAD }

func buildNonce(counter uint64) (nonce [nonceBytes]byte) {
	binary.BigEndian.PutUint64(nonce[4:], counter)
	return nonce
}

func (handshake handshakeCipher) Encrypt(destination []byte, counter uint64, additionalData, plaintext []byte) []byte {
	nonce := buildNonce(counter)
	return handshake.aead.Seal(destination, nonce[:], plaintext, additionalData)
}

func (handshake handshakeCipher) Decrypt(destination []byte, counter uint64, additionalData, ciphertext []byte) ([]byte, error) {
	nonce := buildNonce(counter)
	return handshake.aead.Open(destination, nonce[:], ciphertext, additionalData)
}
