// Package rewindcommand has the command by which a page controls the rewind of its own core or of the agent's.
package rewindcommand

import (
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
)

// Command is RewindCommand in internal/app/web/assets/rewind_control.js. Its fields apply in their order.
type Command struct {
	NeedsRange bool     `json:"needs_range"`
	IsLive     bool     `json:"is_live"`
	PositionMs *float64 `json:"position_ms"`
	OffsetMs   *float64 `json:"offset_ms"`
	IsPaused   *bool    `json:"is_paused"`
	Rate       *float64 `json:"rate"`
}

// convertToDuration limits milliseconds to 139 years, so that no sum in the core overflows.
func convertToDuration(milliseconds float64) time.Duration {
	const maxMilliseconds = 1 << 42
	return time.Duration(min(max(milliseconds, -maxMilliseconds), maxMilliseconds)) * time.Millisecond
}

// ApplyTo runs in the context of machine, which clamps the values.
func (command *Command) ApplyTo(now clock.Instant, machine *attendee.Attendee) {
	if command.NeedsRange {
		machine.RequestRewindRange(now)
	}
	if command.IsLive {
		machine.ReturnToLive(now)
	}
	if command.PositionMs != nil {
		machine.SeekRewind(now, convertToDuration(*command.PositionMs))
	}
	if command.OffsetMs != nil {
		machine.SeekRewindBy(now, convertToDuration(*command.OffsetMs))
	}
	if command.IsPaused != nil {
		machine.SetRewindPaused(now, *command.IsPaused)
	}
	if command.Rate != nil {
		machine.SetRewindRate(now, *command.Rate)
	}
}
