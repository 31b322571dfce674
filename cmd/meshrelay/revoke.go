package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
)

type revokeCommand struct {
	serverAccessFlags
	Operator []string `required:"" sep:"none" placeholder:"SUBJECT" help:"The subject of the operator whose links stop working, for all meetings."`
}

// Run fails unless every server has applied the revocation and every region has stored it.
func (command *revokeCommand) Run(ctx context.Context) error {
	if len(command.Operator) != 1 {
		return fmt.Errorf("--operator is %q, expected one subject: run the command once for each", command.Operator)
	}
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	var failures []error
	for _, serverURL := range access.deployment.GetServerURLs() {
		client := console.Client{HTTPClient: access.client, ServerURL: serverURL, Token: access.token}
		outcome, err := client.SubmitCommand(ctx, control.Action{Kind: control.RevokeOperator, Text: command.Operator[0]})
		switch {
		case err != nil:
			failures = append(failures, fmt.Errorf("%s: %w", serverURL, err))
		case outcome.State == console.CompleteState:
			fmt.Printf("The operator's links of %s are revoked on all servers.\n", outcome.Text)
			return nil
		default:
			return fmt.Errorf("the revocation of %s is pending, and spreads as servers return; not applied by: %s; not stored in: %s",
				outcome.Text, joinNames(outcome.UnappliedServers), joinNames(outcome.LackingRegions))
		}
	}
	return fmt.Errorf("no server accepted the revocation:\n%w", errors.Join(failures...))
}

func joinNames(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, ", ")
}
