package demo

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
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

// startText posts captions until ctx ends, as a speech service would.
func (meeting *Meeting) startText(ctx context.Context) error {
	captioner, err := meeting.newClient("", auth.Captioner)
	if err == nil {
		meeting.clips.Go(func() { meeting.postCaptions(ctx, captioner) })
	}
	return err
}

func (meeting *Meeting) postCaptions(ctx context.Context, captioner console.Client) {
	for turn := time.Since(meeting.startTime) / turnDuration; timeutil.SleepUnlessDone(ctx, time.Until(meeting.startTime.Add(turn*turnDuration))); turn++ {
		if meeting.isUserSpeaking() {
			continue
		}
		for language, format := range captionFormats {
			caption := eventtext.CaptionRequest{Language: language, Text: fmt.Sprintf(format, 'A'+int(turn)%clip.Count), DurationMs: (turnDuration - time.Second).Milliseconds()}
			if err := captioner.Call(ctx, http.MethodPost, "captions", caption, &eventtext.Receipt{}); err != nil {
				meeting.config.Logger.Debug("caption was refused", "error", err) // The user may have ended the meeting.
			}
		}
	}
}
