package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
)

type attendeeCommand struct {
	agentFlags
	UploadLimit *config.UploadLimit `placeholder:"RATE" help:"Ceiling on the upload to other attendees: a rate such as 2Mbps, unlimited or off."`
}

// Run serves the attendee page until a signal arrives, or the servers refuse the link.
func (command *attendeeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	// An agent needs a few percent of one core. With more processors, each packet and frame wakes a second
	// thread only to look for work (journal/decisions/sockets-driver.md).
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	agentConfig, err := command.loadAgent()
	if err != nil {
		return err
	}
	if command.UploadLimit != nil {
		agentConfig.UploadLimit = *command.UploadLimit
	}
	ctx, stopSignals := cancelOnHangup(ctx) // The agent can host a speaker.
	defer stopSignals()
	agent, err := daemon.StartAttendeeAgent(ctx, agentConfig, daemon.AttendeeOptions{Link: command.Link, Assignments: command.Set}, logger)
	if err != nil {
		return err
	}
	defer agent.Stop()
	if joined := agent.GetAttendee(); joined != nil && command.Link != "" {
		fmt.Printf("Attendee page: %s\n", config.FormatLink(agent.URL, joined.Participant.Token))
	} else {
		logger.Info("agent is waiting for a meeting link to be opened", "url", agent.URL)
	}
	return agent.WaitForEnd(ctx)
}
