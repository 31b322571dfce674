package demo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/clip"
)

// captionFormats describe a clip's turn, by language.
var captionFormats = map[string]string{"en": "[Speaker %c has the floor]", "de": "[Speaker %c hat das Wort]", "ja": "[Speaker %c が発言中]"}

func (meeting *Meeting) newClient(name string, role auth.Role) (console.Client, error) {
	token, err := meeting.cluster.IssueToken(auth.Claims{Subject: "demo-" + role.String(), Name: name, Role: role})
	return console.Client{HTTPClient: http.DefaultClient, ServerURL: meeting.cluster.Deployment.Regions[watchRegion].Servers[0].URL, Token: token}, err
}

// startText opens the questions and a poll, and posts captions until ctx ends, as a speech service would.
func (meeting *Meeting) startText(ctx context.Context) error {
	captioner, err := meeting.newClient("", auth.Captioner)
	producer, producerError := meeting.newClient("The demo", auth.Producer)
	if err := errors.Join(err, producerError); err != nil {
		return err
	}
	meeting.clips.Go(func() { meeting.postCaptions(ctx, captioner) })
	meeting.clips.Go(func() { meeting.publishExamples(ctx, producer) })
	return nil
}

// publishExamples repeats each request until it is confirmed, as a page does.
func (meeting *Meeting) publishExamples(ctx context.Context, producer console.Client) {
	submitBody := func(method, path string, body any) board.ID {
		var receipt struct{ ID board.ID }
		for ctx.Err() == nil && producer.Call(ctx, method, path, body, &receipt) != nil {
			timeutil.SleepUnlessDone(ctx, checkInterval)
		}
		return receipt.ID
	}
	submitBody(http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	id := submitBody(http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: "What happens when a server fails?", Nonce: rand.Text()})
	submitBody(http.MethodPatch, "console/questions", eventtext.StateRequest[board.QuestionState]{ID: id, State: board.Published})
	id = submitBody(http.MethodPost, "console/polls", eventtext.PollRequest{Text: "Where are you watching?", Options: []string{"In an office", "At home", "On the move"}, Nonce: rand.Text()})
	submitBody(http.MethodPatch, "console/polls", eventtext.StateRequest[board.PollState]{ID: id, State: board.Open})
}

func (meeting *Meeting) postCaptions(ctx context.Context, captioner console.Client) {
	for turn := time.Since(meeting.startTime) / turnDuration; timeutil.SleepUnlessDone(ctx, time.Until(meeting.startTime.Add(turn*turnDuration))); turn++ {
		if meeting.isUserSpeaking() {
			continue
		}
		for language, format := range captionFormats {
			// With a source, these do not override the captions of the user's voice.
			caption := eventtext.CaptionRequest{Language: language, Source: "clips", Text: fmt.Sprintf(format, 'A'+int(turn)%clip.Count), DurationMs: (turnDuration - time.Second).Milliseconds()}
			if err := captioner.Call(ctx, http.MethodPost, "captions", caption, &eventtext.Receipt{}); err != nil {
				meeting.config.Logger.Debug("caption was refused", "error", err) // The user may have ended the meeting.
			}
		}
	}
}
