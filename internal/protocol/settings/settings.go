// Package settings holds the relay's tunable values and their defaults.
package settings

import (
	"cmp"
	"fmt"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// Settings are shared by all nodes of a meeting. A key is the YAML path of a field, joined by dots.
type Settings struct {
	Playout  Playout  `yaml:"playout"`
	Layout   Layout   `yaml:"layout"`
	Speaker  Speaker  `yaml:"speaker"`
	Backbone Backbone `yaml:"backbone"`
	Cells    Cells    `yaml:"cells"`
	Mesh     Mesh     `yaml:"mesh"`
	Egress   Egress   `yaml:"egress"`
	Rewind   Rewind   `yaml:"rewind"`
}

// Playout configures when attendees play media.
type Playout struct {
	// Delay is the time from capture to the player.
	Delay time.Duration `yaml:"delay"`
}

// Layout configures which speakers attendees see.
type Layout struct {
	// ThumbnailCount is the number of speakers shown beside the active one.
	ThumbnailCount int `yaml:"thumbnail_count"`
}

// Backbone configures the links between regions.
type Backbone struct {
	// Parity enables parity chunks on links where a resend would miss the deadline.
	Parity bool `yaml:"parity"`
}

// GetDefaults returns the settings that apply when none is given.
func GetDefaults() Settings {
	return Settings{
		Playout:  Playout{Delay: 480 * time.Millisecond},
		Layout:   Layout{ThumbnailCount: 4},
		Speaker:  Speaker{Bitrate: DefaultBitrate, MiddleBitrate: 600_000, MaxBitrate: 4_000_000},
		Backbone: Backbone{Parity: true},
		Cells:    Cells{MinGroupSize: 500, MaxGroupSize: 2500, MergeDelay: 30 * time.Second},
		Mesh:     getDefaultMesh(),
		Egress:   getDefaultEgress(),
		Rewind:   Rewind{CacheBytes: maxRewindCacheBytes},
	}
}

// Validate returns an error that names the first value outside its range.
func (settings *Settings) Validate() error {
	for _, err := range append([]error{
		checkRange("playout.delay", settings.Playout.Delay, 100*time.Millisecond, 500*time.Millisecond),
		checkRange("speaker.max_bitrate", settings.Speaker.MaxBitrate, 100_000, 20_000_000),
		checkRange("speaker.bitrate", settings.Speaker.Bitrate, 100_000, max(settings.Speaker.MaxBitrate, DefaultBitrate)),
		checkRange("speaker.middle_bitrate", cmp.Or(settings.Speaker.MiddleBitrate, 200_000), 200_000, 5_000_000), // 0 is no layer.
		checkRange("layout.thumbnail_count", settings.Layout.ThumbnailCount, 0, media.MaxThumbnailCount),
		checkRange("cells.max_group_size", settings.Cells.MaxGroupSize, 1, 10_000),
		checkRange("cells.min_group_size", settings.Cells.MinGroupSize, 1, 10_000),
		checkRange("cells.merge_delay", settings.Cells.MergeDelay, time.Second, time.Hour),
		checkRange("rewind.cache_bytes", settings.Rewind.CacheBytes, 0, maxRewindCacheBytes),
	}, settings.checkMesh()...) {
		if err != nil {
			return err
		}
	}
	return nil
}

func checkRange[T int | float64 | time.Duration](key string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, lowest, highest)
}
