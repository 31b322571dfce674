package demo

import (
	"context"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
)

// A clip interprets into clipLanguageTag, and the user into userLanguageTag.
const clipLanguageTag, userLanguageTag = "es", "fr"

// The clip pauses in each period, so that its listeners hear the original return.
const interpreterPeriod, interpreterTalkDuration = 24 * time.Second, 18 * time.Second

// startInterpreters issues the user's link, and starts the clip, which plays until ctx ends.
func (meeting *Meeting) startInterpreters(ctx context.Context) error {
	userLanguage, _ := media.ParseLanguage(userLanguageTag) // Both tags are valid.
	meeting.clipLanguage, _ = media.ParseLanguage(clipLanguageTag)
	user := meeting.cluster.AddInterpreter("Your interpretation", speakRegion, userLanguage)
	token, err := meeting.cluster.IssueToken(user)
	if err != nil {
		return err
	}
	meeting.Links.Interpret, meeting.pageInterpreterID = config.FormatLink(meeting.cluster.Deployment.Regions[speakRegion].Servers[0].URL, token), user.Speaker
	claims := meeting.cluster.AddInterpreter("Interpreter", speakRegion, meeting.clipLanguage)
	agent, _, err := meeting.cluster.StartPublisher(ctx, claims, meeting.audit.NewSpeaker(speakRegion), meeting.config.Logger)
	if err != nil {
		return err
	}
	meeting.speakers = append(meeting.speakers, agent)
	meeting.clips.Go(func() {
		clip.Play(ctx, clip.Count-1, native.ReadClock, func(frame media.Frame) {
			if frame.Kind == media.Audio && time.Since(meeting.startTime)%interpreterPeriod < interpreterTalkDuration {
				_ = agent.PublishFrame(frame) // A frame is refused only until a server admits the interpreter.
			}
		})
	})
	return nil
}
