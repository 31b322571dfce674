package demo

import (
	"context"
	"net/http"
	"os/exec"
	"time"

	"example.com/meshrelay/internal/app/autocaption"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	captionMaxLag = 10 * time.Second
	// spanishTranslator is that of Debian's apertium-eng-spa.
	spanishTranslator = "apertium -u eng-spa"
)

// captioningPlayer also passes the frames of every speaker but the clips, which have no words, to captioner.
type captioningPlayer struct {
	media.Player
	captioner *autocaption.Captioner
	clipIDs   map[media.SpeakerID]bool
}

func (player captioningPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	if player.Player.PlayFrame(now, frame); !player.clipIDs[frame.Stream.Speaker] {
		player.captioner.PlayFrame(now, frame)
	}
}

// addCaptioner returns player with automatic captions that run until ctx ends, or player itself if pocketsphinx is not installed.
func (meeting *Meeting) addCaptioner(ctx context.Context, player media.Player) (media.Player, error) {
	if !autocaption.HasPocketSphinx(ctx) {
		meeting.AutomaticCaptions = "For automatic captions of your voice, install python3-pocketsphinx, pocketsphinx-en-us and apertium-eng-spa."
		return player, nil
	}
	meeting.AutomaticCaptions = "What you say in English gets automatic captions from pocketsphinx, which makes many errors."
	client, err := meeting.newClient("", auth.Captioner)
	if err != nil {
		return nil, err
	}
	captionConfig := autocaption.Config{
		Name: "demo", Language: "en", MaxLag: captionMaxLag, Translators: map[string]autocaption.Translator{},
		Deployment: &meeting.cluster.Deployment.Deployment, Region: watchRegion, Token: client.Token, HTTPClient: http.DefaultClient, Logger: meeting.config.Logger,
	}
	// Neither command is empty or a URL.
	captionConfig.Recognizer, _ = autocaption.NewRecognizer(autocaption.PocketSphinxName, "", autocaption.Service{})
	if exec.CommandContext(ctx, "sh", "-c", spanishTranslator).Run() == nil {
		captionConfig.Translators["es"], _ = autocaption.NewTranslator(spanishTranslator, autocaption.Service{})
	}
	captioner, err := autocaption.New(captionConfig)
	if err != nil {
		return nil, err
	}
	meeting.clips.Go(func() {
		if err := captioner.Run(ctx, func() bool { return true }); err != nil {
			meeting.config.Logger.Debug("automatic captions ended", "error", err) // The user may have removed the captioner.
		}
	})
	return captioningPlayer{Player: player, captioner: captioner, clipIDs: meeting.clipIDs}, nil
}
