package attendee

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livetext"
)

// newTextHandler returns a mesh.Config.HandleText that passes items to config.Player, or nil if that shows no text.
func newTextHandler(config Config) func(text []byte, end clock.Instant) {
	player, showsText := config.Player.(livetext.Player)
	if !showsText {
		return nil
	}
	var assembler livetext.Assembler
	return func(text []byte, end clock.Instant) {
		assembler.AddText(text, end.Add(config.Settings.Playout.Delay), player.PlayText)
	}
}
