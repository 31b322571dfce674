package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/autocaption"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
)

type captionCommand struct {
	connectionFlags
	Recognizer    string        `required:"" placeholder:"COMMAND|URL" help:"A program that reads PCM and writes JSON lines, pocketsphinx, or a server with /v1/audio/transcriptions."`
	Language      string        `default:"en" placeholder:"TAG" help:"The spoken language, as a BCP 47 tag. The default is en."`
	Translate     []string      `sep:"none" placeholder:"TAG=COMMAND|URL" help:"Add a language, from a program that translates its standard input or from a LibreTranslate server. Repeat it for up to 7."`
	Model         string        `default:"whisper-1" help:"The model that a recognizer's server is asked for."`
	RecognizerKey string        `env:"MESHRELAY_RECOGNIZER_KEY" placeholder:"KEY" help:"The API key of the recognizer's server."`
	TranslatorKey string        `env:"MESHRELAY_TRANSLATOR_KEY" placeholder:"KEY" help:"The API key of the LibreTranslate servers."`
	MaxLag        time.Duration `default:"10s" help:"Restart a recognizer that is this far behind, and abandon a translation after this time: 3s to 20s."`
	Name          string        `help:"The name of this instance in the console. The default is the host's name."`
}

// Run captions the link's meeting until it ends, a signal arrives, or the servers refuse the link.
func (command *captionCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if command.Link == "" {
		return errors.New("the argument and MESHRELAY_LINK are empty, expected a link from `meshrelay token --role captioner`")
	}
	agentConfig, err := command.loadConnection()
	if err != nil {
		return err
	}
	captionConfig, err := command.buildConfig(agentConfig.CAFile)
	if err != nil {
		return err
	}
	ctx, stopSignals := cancelOnHangup(ctx)
	defer stopSignals()
	return daemon.RunCaptioner(ctx, agentConfig, command.Link, captionConfig, logger)
}

func (command *captionCommand) buildConfig(caFile string) (captionConfig autocaption.Config, err error) {
	if command.MaxLag < autocaption.MinLagLimit || command.MaxLag > autocaption.MaxLagLimit {
		return captionConfig, fmt.Errorf("--max-lag is %v, expected %v to %v", command.MaxLag, autocaption.MinLagLimit, autocaption.MaxLagLimit)
	}
	client, err := httpapi.NewClient(caFile)
	if err != nil {
		return captionConfig, err
	}
	hostName, _ := os.Hostname() // Without one, the default below applies.
	captionConfig = autocaption.Config{
		Name: cmp.Or(command.Name, control.TruncateText(hostName, board.MaxSourceNameCharacterCount), "unnamed"), Language: command.Language,
		MaxLag: command.MaxLag, Translators: map[string]autocaption.Translator{},
	}
	captionConfig.Recognizer, err = autocaption.NewRecognizer(command.Recognizer, command.Model, autocaption.Service{HTTPClient: client, APIKey: command.RecognizerKey})
	if err != nil {
		return captionConfig, fmt.Errorf("--recognizer: %w", err)
	}
	for _, assignment := range command.Translate {
		language, target, hasTarget := strings.Cut(assignment, "=")
		if language = strings.TrimSpace(language); !hasTarget || captionConfig.Translators[language] != nil {
			return captionConfig, fmt.Errorf("--translate is %q, expected TAG=COMMAND or TAG=URL, once for each language", assignment)
		}
		captionConfig.Translators[language], err = autocaption.NewTranslator(strings.TrimSpace(target), autocaption.Service{HTTPClient: client, APIKey: command.TranslatorKey})
		if err != nil {
			return captionConfig, fmt.Errorf("--translate %s: %w", language, err)
		}
	}
	return captionConfig, nil
}
