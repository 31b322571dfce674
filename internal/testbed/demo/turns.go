package demo

import (
	"context"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
)

const turnDuration = 8 * time.Second

// playClip publishes the clip at index until ctx ends. The clips take turns to talk, and are silent
// while the user publishes.
func (meeting *Meeting) playClip(ctx context.Context, index int, agent *daemon.SpeakerAgent) {
	clip.Play(ctx, index, native.ReadClock, func(frame media.Frame) {
		hasTurn := int(time.Since(meeting.startTime)/turnDuration)%clip.Count == index
		if frame.Kind != media.Audio || hasTurn && !meeting.isUserSpeaking() {
			_ = agent.PublishFrame(frame) // A frame is refused only until a server admits the speaker.
		}
	})
}

func (meeting *Meeting) isUserSpeaking() bool {
	return native.ReadClock().Sub(meeting.audit.GetPagePlayTime()) <= time.Second || meeting.studio != nil && meeting.studio.Ingest.GetStatus().IsConnected
}
