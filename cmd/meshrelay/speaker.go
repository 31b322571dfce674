package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"

	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/daemon"
	"example.com/meshrelay/internal/web"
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
	// The managed listen_http belongs to the attendee agent, which may run on the same machine.
	participant.Agent.ListenHTTP = cmp.Or(command.ListenHTTP, netip.AddrPortFrom(agent.ListenHTTP.Addr(), web.SpeakerAgentPort))
	speaker, err := daemon.StartSpeakerAgent(ctx, participant, daemon.SpeakerOptions{DataDirectory: command.DataDirectory}, logger)
	if err != nil {
		return err
	}
	defer speaker.Stop()
	fmt.Printf("Speaker page:  %s\nWHIP endpoint: %s/whip (the bearer token is the link's token)\n", config.FormatLink(speaker.URL, participant.Token), speaker.URL)
	return speaker.WaitForEnd(ctx)
}
