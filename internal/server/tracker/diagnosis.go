package tracker

import (
	"slices"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// GetMaxLevel returns the highest level that the member reports its own link to sustain.
func (member *Member) GetMaxLevel() stripe.Level { return member.maxLevel }

// ListSuppliers returns the other members from which the member receives.
func (member *Member) ListSuppliers() []*Member {
	var suppliers []*Member
	for index := range member.nodes {
		if parent := member.nodes[index].parent; parent != nil && parent.member != nil && !slices.Contains(suppliers, parent.member) {
			suppliers = append(suppliers, parent.member)
		}
	}
	return suppliers
}
