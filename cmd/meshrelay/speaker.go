package main

import (
	"context"
	"errors"
	"log/slog"

	"example.com/meshrelay/internal/daemon"
)

type speakerCommand struct {
	agentFlags
	DataDirectory string `type:"path" placeholder:"DIR" help:"Holds the chunks that are not saved yet. The default is in the user's profile."`
	Synthetic     bool   `help:"Publish pseudo-random frames at the meeting's bit rates, which no browser plays, instead of accepting WHIP."`
}

// Run publishes until a signal arrives or the servers refuse the speaker.
func (command *speakerCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if command.Link == "" {
		return errors.New("link is missing, expected the speaker's link as an argument or in MESHRELAY_LINK")
	}
	agent, err := command.loadAgent()
	if err != nil {
		return err
	}
	participant, err := command.resolveParticipant(ctx, agent, command.Link)
	if err != nil {
		return err
	}
	if command.Synthetic {
		return daemon.RunSyntheticSpeaker(ctx, participant, command.DataDirectory, logger)
	}
	return daemon.RunSpeaker(ctx, participant, command.DataDirectory, logger)
}
