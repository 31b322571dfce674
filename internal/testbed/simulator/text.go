package simulator

import (
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/protocol/media"
)

// textPlayer adds Options.PlayText to the player of an attendee.
type textPlayer struct {
	media.Player
	attendee *Node
}

func (player textPlayer) PlayText(item livetext.Item) {
	player.attendee.simulation.options.PlayText(player.attendee.shard.GetTime(), item)
}
