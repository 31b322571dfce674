// Package livetext carries a small set of keyed values, such as captions and poll results, inside the signed manifests.
//
// A server's Carousel sends each changed item at once, and repeats all items for late joiners. An attendee's Assembler
// restores them. The values are opaque to both.
package livetext

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
)

const (
	// MaxKeyBytes bounds Item.Key.
	MaxKeyBytes = 40
	// MaxValueBytes bounds Item.Value.
	MaxValueBytes = maxChunkCount * maxFragmentBytes
	// MaxItemCount bounds the items of a receiver. It is above the number that a server publishes at one time.
	MaxItemCount = 256
	// maxFragmentBytes lets a chunk share a manifest with three voices.
	maxFragmentBytes = 400
	maxChunkCount    = 16
)

// Item is the value of one key.
type Item struct {
	Key, Value string
	// Time is on the local clock. For a Carousel it is the capture time of the media that the item belongs to, or 0 for none.
	// For a Player it is the time at which that media plays.
	Time clock.Instant
	// IsDeferrable makes a Carousel send the changes of other items first. A Player does not get it.
	IsDeferrable bool
}

// Player is a media.Player that also shows text.
type Player interface {
	// PlayText hands over an item whose value has changed. An empty value releases the key. It must not block.
	PlayText(item Item)
}

// chunk is fragment number index of the count fragments of a value.
type chunk struct {
	key string
	// version is a hash of the value, so it is equal on all servers.
	version      uint32
	index, count uint8
	// offset is Item.Time minus the time of the manifest.
	offset   time.Duration
	fragment string
}

func appendChunk(buffer []byte, next chunk) []byte {
	buffer = binary.BigEndian.AppendUint32(binenc.AppendPrefixedBytes(buffer, []byte(next.key)), next.version)
	buffer = binary.AppendVarint(append(buffer, next.index, next.count), next.offset.Milliseconds())
	return binenc.AppendPrefixedBytes(buffer, []byte(next.fragment))
}

func readChunk(reader *binenc.Reader) (next chunk, isValid bool) {
	next = chunk{
		key: string(reader.ReadPrefixedBytes()), version: reader.ReadUint32(), index: reader.ReadUint8(), count: reader.ReadUint8(),
		offset: time.Duration(reader.ReadVarint()) * time.Millisecond, fragment: string(reader.ReadPrefixedBytes()),
	}
	return next, reader.GetError() == nil && next.index < next.count && next.count <= maxChunkCount && next.fragment != ""
}
