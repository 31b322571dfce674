package standin

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

const (
	nonceBytes = 12
	// A tag is a value of the key and the nonce (8 bytes), then the checksums of the additional data
	// (4) and of the plaintext (4).
	tagBytes = 16
	// oddMultiplier is 2^64 divided by the golden ratio. Multiplication by it is a bijection.
	oddMultiplier = 0x9e3779b97f4a7c15
)

var errTagMismatch = errors.New("tag does not match the key, nonce or data")

// checksumAEAD implements cipher.AEAD without encryption.
type checksumAEAD struct{ fingerprint uint64 }

func newChecksumAEAD(key [32]byte) *checksumAEAD {
	aead := &checksumAEAD{}
	for offset := 0; offset < len(key); offset += 8 {
		aead.fingerprint = (aead.fingerprint + binary.BigEndian.Uint64(key[offset:])) * oddMultiplier
	}
	return aead
}

func (*checksumAEAD) NonceSize() int { return nonceBytes }

func (*checksumAEAD) Overhead() int { return tagBytes }

func (aead *checksumAEAD) computeTag(nonce, plaintext, additionalData []byte) (keyPart, dataPart uint64) {
	keyPart = aead.fingerprint + binary.BigEndian.Uint64(nonce[4:]) + uint64(binary.BigEndian.Uint32(nonce))*oddMultiplier
	return keyPart, uint64(crc32.Checksum(additionalData, castagnoli))<<32 | uint64(crc32.Checksum(plaintext, castagnoli))
}

func (aead *checksumAEAD) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	keyPart, dataPart := aead.computeTag(nonce, plaintext, additionalData)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(destination, plaintext...), keyPart), dataPart)
}

func (aead *checksumAEAD) Open(destination, nonce, ciphertext, additionalData []byte) ([]byte, error) {
	if len(ciphertext) < tagBytes {
		return nil, errTagMismatch
	}
	plaintext, tag := ciphertext[:len(ciphertext)-tagBytes], ciphertext[len(ciphertext)-tagBytes:]
	keyPart, dataPart := aead.computeTag(nonce, plaintext, additionalData)
	if binary.BigEndian.Uint64(tag) != keyPart || binary.BigEndian.Uint64(tag[8:]) != dataPart {
		return nil, errTagMismatch
	}
	return append(destination, plaintext...), nil
}
