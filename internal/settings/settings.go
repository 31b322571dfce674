// Package settings holds the relay's tunable values and their defaults.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/strictyaml"
)

// Settings are shared by all nodes of a meeting. A key is the YAML path of a field, joined by dots.
type Settings struct {
	Playout  Playout  `yaml:"playout"`
	Layout   Layout   `yaml:"layout"`
	Speaker  Speaker  `yaml:"speaker"`
	Backbone Backbone `yaml:"backbone"`
	Mesh     Mesh     `yaml:"mesh"`
	Egress   Egress   `yaml:"egress"`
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
		Speaker:  Speaker{MaxBitrate: 4_000_000},
		Backbone: Backbone{Parity: true},
		Mesh:     getDefaultMesh(),
		Egress:   getDefaultEgress(),
	}
}

// ApplyAssignments applies assignments of the form KEY=VALUE and validates the result.
func (settings *Settings) ApplyAssignments(assignments []string) error {
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		section, field, hasField := strings.Cut(key, ".")
		if !hasValue || !hasField || value == "" {
			return fmt.Errorf("setting %q: expected SECTION.KEY=VALUE", assignment)
		}
		document, err := strictyaml.Parse("value", fmt.Appendf(nil, "%q: {%q: %s}", section, field, value))
		if err == nil {
			err = document.Decode(settings)
		}
		if err != nil {
			return fmt.Errorf("setting %q: %w", assignment, cmp.Or(errors.Unwrap(err), err)) // The wrapper names a line.
		}
	}
	return settings.Validate()
}

// Validate returns an error that names the first value outside its range.
func (settings *Settings) Validate() error {
	for _, err := range append([]error{
		checkRange("playout.delay", settings.Playout.Delay, 100*time.Millisecond, 500*time.Millisecond),
		checkRange("speaker.max_bitrate", settings.Speaker.MaxBitrate, 100_000, 20_000_000),
		checkRange("layout.thumbnail_count", settings.Layout.ThumbnailCount, 0, media.MaxThumbnailCount),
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
