package native

import (
	"crypto/sha256"
	"encoding/binary"
)

// readBootID returns node.Environment.BootID for the clock of ReadClock.
func readBootID() uint64 {
	name := readBootName()
	if len(name) == 0 {
		return 0
	}
	hash := sha256.Sum256(name)
	return binary.BigEndian.Uint64(hash[:])
}
