// Package intern shares the copies and the digests of equal byte strings among the nodes of one goroutine, which all
// receive the same chunks.
package intern

import (
	"bytes"
	"hash/maphash"

	"example.com/meshrelay/internal/base/suite"
)

const (
	// entryCount is several times the number of chunks and manifests that are live in a region.
	entryCount = 2048
	// hashedSuffixBytes covers payload bytes of a chunk and the signature of a manifest.
	hashedSuffixBytes = 64
)

var hashSeed = maphash.MakeSeed()

type entry struct {
	data      []byte
	digest    suite.Digest
	hasDigest bool
}

// Cache holds recent byte strings. A lookup compares all bytes, so a corrupt chunk gets its own entry, and a collision costs
// only a copy. The zero value is empty.
type Cache [entryCount]entry

func (cache *Cache) getOrAddEntry(data []byte) *entry {
	index := (maphash.Bytes(hashSeed, data[max(len(data)-hashedSuffixBytes, 0):]) + uint64(len(data))) % entryCount
	if bytes.Equal(cache[index].data, data) {
		return &cache[index]
	}
	if bytes.Equal(cache[index^1].data, data) {
		return &cache[index^1]
	}
	cache[index^1], cache[index] = cache[index], entry{data: bytes.Clone(data)[:len(data):len(data)]}
	return &cache[index]
}

// RetainBytes implements node.Environment.RetainBytes.
func (cache *Cache) RetainBytes(data []byte) []byte { return cache.getOrAddEntry(data).data }

// ComputeDigest returns the digest of data under suite.Standard.
func (cache *Cache) ComputeDigest(data []byte) suite.Digest {
	cached := cache.getOrAddEntry(data)
	if !cached.hasDigest {
		cached.digest, cached.hasDigest = suite.Standard{}.ComputeDigest(data), true
	}
	return cached.digest
}
