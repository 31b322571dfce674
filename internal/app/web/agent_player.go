package web

import (
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/pagepeer/framefeed"
	"example.com/meshrelay/internal/app/pagepeer/framesocket"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
)

// AgentPlayer is the playout.BufferingPlayer of an attendee agent. It copies the playout to the agent's pages and to its
// WHEP viewers. The zero value is ready for use.
type AgentPlayer struct {
	gateway.Fanout
	TextFeed
	pages framesocket.Hub
}

// PlayFrame implements media.Player.
func (player *AgentPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	player.pages.SendFrame(frame, native.ReadClock)
	if frame.Header.Language == media.OriginalLanguage && frame.RewindRate == 0 { // A WHEP player can neither lower the original nor rewind.
		player.Fanout.PlayFrame(now, frame)
	}
}

// HandleJump implements rewind.Player.
func (player *AgentPlayer) HandleJump(clock.Instant) { player.pages.SendJump(native.ReadClock) }

// GetAudioLead implements playout.BufferingPlayer. A WHEP viewer plays audio on arrival, so it permits no lead.
func (player *AgentPlayer) GetAudioLead() time.Duration {
	if player.HasViewers() || !player.pages.HasPages() {
		return 0
	}
	return framefeed.AudioLead
}

// TakeLoss implements playout.BufferingPlayer.
func (player *AgentPlayer) TakeLoss(kind media.Kind) bool { return player.pages.TakeLoss(kind) }

// IsForwarding implements playout.ForwardingPlayer.
func (player *AgentPlayer) IsForwarding() bool {
	return player.HasViewers() && !player.pages.HasPages()
}

// CloseViewers disconnects all pages and WHEP viewers, and forgets the meeting's text.
func (player *AgentPlayer) CloseViewers() {
	player.ReplaceItems(nil, 0)
	player.pages.ClosePages()
	player.Fanout.CloseViewers()
}
