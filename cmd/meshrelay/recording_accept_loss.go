package main

import (
	"context"
	"fmt"

	"example.com/meshrelay/internal/app/console"
)

type recordingAcceptLossCommand struct {
	Subject string `arg:"" help:"The speaker, as the export's warning names them."`
	Meeting string `required:"" help:"Name of the meeting, which has ended."`
	serverAccessFlags
}

// Run records the acceptance, which cannot be undone.
func (command *recordingAcceptLossCommand) Run(ctx context.Context) error {
	result := fmt.Sprintf("Exports and backups of meeting %s no longer wait for exactly %q, and name that loss.", command.Meeting, command.Subject)
	return command.giveCommand(ctx, result, func(client console.Client) (console.CommandOutcome, error) {
		return client.AcceptLoss(ctx, command.Meeting, command.Subject)
	})
}
