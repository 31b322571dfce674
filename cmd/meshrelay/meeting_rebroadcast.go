package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/meshrelay/internal/app/console"
)

type meetingRebroadcastCommand struct {
	meetingFlags
	Of      string    `required:"" placeholder:"MEETING" help:"The meeting whose published replay is played."`
	At      startTime `required:"" placeholder:"TIME" help:"The start, such as '2030-03-01 16:00' in this machine's time zone or '2030-03-01 16:00 +01:00'."`
	Regions []string  `placeholder:"REGION" help:"The regions whose attendees are admitted, separated by commas. The default is all."`
}

func describeRegions(names []string) string {
	if len(names) == 0 {
		return "all regions"
	}
	return joinNames(names)
}

// Run creates the rebroadcast, and says how to issue its links.
func (command *meetingRebroadcastCommand) Run(ctx context.Context) error {
	if command.At.IsZero() {
		return errors.New("--at is none, expected the time at which the rebroadcast goes live")
	}
	note := fmt.Sprintf(" It plays the replay of %s for %s from %s on.", command.Of, describeRegions(command.Regions), formatLocalTime(command.At.Time))
	return command.giveCommand(ctx, describeCreation(command.Name, note), func(client console.Client) (console.CommandOutcome, error) {
		return client.ScheduleRebroadcast(ctx, command.Of, command.Name, console.RebroadcastRequest{StartTime: command.At.Time, Regions: command.Regions})
	})
}
