package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/demo"
)

type demoCommand struct {
	Duration  time.Duration `help:"End the meeting after this time. The default is to run until interrupted."`
	Directory string        `type:"path" placeholder:"DIR" help:"Keep the configuration, recording and logs in this new directory instead of a temporary one."`
	Set       []string      `sep:"none" placeholder:"KEY=VALUE" help:"Change a relay setting in every node."`
}

// Run holds the meeting, and fails if a promise was broken.
func (command *demoCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if command.Duration < 0 {
		return fmt.Errorf("--duration is %v, expected a positive duration", command.Duration)
	}
	relaySettings := settings.GetDefaults()
	if err := relaySettings.ApplyAssignments(command.Set); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory := command.Directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "meshrelay-demo-"); err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(directory) }() // The system cleans up what is left.
	}
	// Twenty agents' records would hide the links, and the pages show their warnings.
	if !logger.Enabled(ctx, slog.LevelDebug) {
		logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	}
	fmt.Println("Starting 9 servers in 3 regions, 5 speakers, an interpreter and 12 attendees on this machine...")
	meeting, err := demo.Start(ctx, demo.Config{Executable: executable, Directory: directory, Settings: relaySettings, Logger: logger})
	if err != nil {
		return err
	}
	defer meeting.Close()
	fmt.Printf("\nWatch (open it twice, and one page feeds the other):\n  %s\n\n", meeting.Links.Watch)
	fmt.Printf("Speak, with your camera and microphone (use headphones):\n  %s\n  %s\n\n", meeting.Links.Speak, meeting.AutomaticCaptions)
	fmt.Printf("Watch through an agent:\n  %s\n\n", meeting.Links.WatchWithAgent)
	fmt.Printf("Produce:\n  %s\n  For a replay, end the meeting there, publish it (which needs ffmpeg) and open the first link again.\n\n", meeting.Links.Produce)
	fmt.Printf("Write captions:\n  %s\n\n", meeting.Links.Caption)
	fmt.Printf("Interpret into French, and select that under Watch:\n  %s\n\n", meeting.Links.Interpret)
	fmt.Printf("Speak from OBS, vMix or ffmpeg:\n  %s\n\n", meeting.Links.Encode)
	if command.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, command.Duration)
		defer cancel()
	} else {
		fmt.Println("Press Ctrl-C to end the meeting.")
	}
	result, err := meeting.Run(ctx)
	if err != nil {
		return err
	}
	result.WriteSummary(os.Stdout)
	if err := result.GetError(); err != nil {
		return err
	}
	fmt.Println("No promise was broken.")
	return nil
}
