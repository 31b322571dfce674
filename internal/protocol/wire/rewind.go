package wire

// RewindType is a message of package rewindwire, whose first byte tells which.
const RewindType Type = 0

// AppendRewindMessage appends a message of RewindType with the body that appendBody appends.
func AppendRewindMessage(buffer []byte, appendBody func(buffer []byte) []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(appendBody(buffer), start, RewindType)
}

// GetRewindAlias returns the ID under which the attendee with id has its data channel links for rewinding, which are separate
// from those of the mesh. It is its own inverse.
func (id PeerID) GetRewindAlias() PeerID { return id ^ 1<<62 }

// GetRewindAlias returns the key whose ID is the alias of key's.
func GetRewindAlias(key [32]byte) [32]byte {
	key[0] ^= 1 << 6
	return key
}
