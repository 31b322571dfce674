package deployment

import "math/bits"

// ServerSet is a set of indices of a region's servers, or of the servers of GetAttendeeRegion. The operators |, & and &^ give
// the union, the intersection and the difference, and 0 is the empty set.
type ServerSet uint64

// NewServerSet returns the set of indices.
func NewServerSet(indices ...uint8) (set ServerSet) {
	for _, index := range indices {
		set.Add(index)
	}
	return set
}

// Add inserts index.
func (set *ServerSet) Add(index uint8) { *set |= 1 << index }

// Remove deletes index.
func (set *ServerSet) Remove(index uint8) { *set &^= 1 << index }

// Contains reports whether index is an element.
func (set ServerSet) Contains(index uint8) bool { return set>>index&1 != 0 }

// CountServers returns the number of elements.
func (set ServerSet) CountServers() int { return bits.OnesCount64(uint64(set)) }

// GetFirst returns the lowest element of a set that is not empty.
func (set ServerSet) GetFirst() uint8 { return uint8(bits.TrailingZeros64(uint64(set))) }
