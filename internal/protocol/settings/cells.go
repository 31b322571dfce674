package settings

import "time"

// Cells configures into how many groups a region divides its attendees. See journal/decisions/cell-assignment.md.
type Cells struct {
	// MinGroupSize is the number of attendees per server above which a region uses all its servers. Every group needs its own seeds.
	MinGroupSize int `yaml:"min_group_size"`
	// MaxGroupSize is the number of attendees that one core carries. Above it, every group splits in two.
	MaxGroupSize int `yaml:"max_group_size"`
	// MergeDelay is how long the audience stays under half of the size that split the groups before they merge. The default
	// outlasts an outage of the attendees' networks.
	MergeDelay time.Duration `yaml:"merge_delay"`
}
