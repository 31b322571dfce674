package rewind

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/playout"
)

type forwardingPlayer struct {
	media.Player
	isForwarding bool
}

func (player forwardingPlayer) IsForwarding() bool { return player.isForwarding }

// Otherwise an agent's WHEP viewers would count as having played what they were only sent.
func TestClientReportsWhetherItsPlayerForwards(t *testing.T) {
	for _, expected := range []bool{false, true} {
		var client playout.ForwardingPlayer = &Client{sharedState: sharedState{config: Config{Player: forwardingPlayer{isForwarding: expected}}}}
		if client.IsForwarding() != expected {
			t.Errorf("IsForwarding is %t, expected the player's %t", !expected, expected)
		}
	}
}
