package simulator

import (
	"bytes"
	"hash/maphash"
)

const (
	// byteCacheSize is several times the number of chunks and manifests that are live in a region.
	byteCacheSize = 2048
	// hashedSuffixBytes covers payload bytes of a chunk and the signature of a manifest.
	hashedSuffixBytes = 64
)

var byteCacheSeed = maphash.MakeSeed()

// byteCache shares equal byte strings among the nodes of a shard. A collision costs only a copy.
type byteCache [byteCacheSize][]byte

// retainBytes implements node.Environment.RetainBytes.
func (cache *byteCache) retainBytes(data []byte) []byte {
	index := (maphash.Bytes(byteCacheSeed, data[max(len(data)-hashedSuffixBytes, 0):]) + uint64(len(data))) % byteCacheSize
	if bytes.Equal(cache[index], data) {
		return cache[index]
	}
	if !bytes.Equal(cache[index^1], data) {
		cache[index^1], cache[index] = cache[index], bytes.Clone(data)[:len(data):len(data)]
		return cache[index]
	}
	return cache[index^1]
}
