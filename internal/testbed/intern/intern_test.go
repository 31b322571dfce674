package intern_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/testbed/intern"
)

// Strings that differ only in their first byte have the same hash, as a chunk and its corrupt copy do.
func TestCacheNeverConfusesByteStrings(t *testing.T) {
	random, cache := rand.New(rand.NewPCG(1, 1)), &intern.Cache{}
	for range 20_000 {
		data := bytes.Repeat([]byte{byte(random.IntN(40))}, random.IntN(200))
		if len(data) > 0 {
			data[0] = byte(random.IntN(3))
		}
		original := bytes.Clone(data)
		retained, digest := cache.RetainBytes(data), cache.ComputeDigest(data)
		clear(data)
		if expected := (suite.Standard{}).ComputeDigest(original); !bytes.Equal(retained, original) || digest != expected {
			t.Fatalf("%x is retained as %x with the digest %x, expected an equal copy and %x", original, retained, digest, expected)
		}
	}
}

func TestCacheSharesEqualByteStrings(t *testing.T) {
	cache := &intern.Cache{}
	if first, second := cache.RetainBytes([]byte("chunk")), cache.RetainBytes([]byte("chunk")); &first[0] != &second[0] {
		t.Error("two equal byte strings have their own copies, expected one")
	}
}
