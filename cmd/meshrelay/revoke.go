package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

type revokeCommand struct {
	serverAccessFlags
	Operator []string `required:"" xor:"subject" sep:"none" placeholder:"SUBJECT" help:"The subject of the operator whose links stop working, for all meetings."`
	Relay    []string `required:"" xor:"subject" sep:"none" placeholder:"SUBJECT" help:"The subject of the office relay whose links stop working."`
}

// Run fails unless every server has applied the revocation and every region has stored it.
func (command *revokeCommand) Run(ctx context.Context) error {
	role, subjects := auth.Operator, command.Operator
	if len(command.Relay) > 0 {
		role, subjects = auth.Relay, command.Relay
	}
	if len(subjects) != 1 {
		return fmt.Errorf("--%v is %q, expected one subject: run the command once for each", role, subjects)
	}
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	var failures []error
	var merged *console.CommandOutcome
	// A revocation is idempotent, so each side of a partition gets it.
	for _, probe := range access.startProbes(ctx) {
		if merged != nil && !slices.Contains(merged.UnappliedServers, probe.serverName) {
			continue
		}
		var outcome console.CommandOutcome
		<-probe.done
		if err = probe.err; err == nil {
			outcome, err = probe.client.SubmitCommand(ctx, control.Action{Kind: control.RevokeOperator, Text: subjects[0]})
		}
		switch {
		case err != nil:
			failures = append(failures, fmt.Errorf("%s: %w", probe.client.ServerURL, err))
		case outcome.State == console.CompleteState:
			merged = &outcome
		case !outcome.IsInEffect && len(outcome.UnappliedServers) == 0:
			failures = append(failures, fmt.Errorf("%s: the server did not confirm that the revocation is in effect", probe.client.ServerURL))
		case merged == nil:
			merged = &outcome
		default:
			merged.UnappliedServers = intersectNames(merged.UnappliedServers, outcome.UnappliedServers)
			merged.LackingRegions = intersectNames(merged.LackingRegions, outcome.LackingRegions)
		}
	}
	if merged != nil && len(merged.UnappliedServers)+len(merged.LackingRegions) == 0 {
		fmt.Printf("The %v's links of %s are revoked on all servers.\n", role, merged.Text)
		return nil
	}
	if merged != nil {
		return fmt.Errorf("the revocation of %s is pending, and spreads as servers return; not applied by: %s; not stored in: %s",
			merged.Text, joinNames(merged.UnappliedServers), joinNames(merged.LackingRegions))
	}
	return fmt.Errorf("no server accepted the revocation:\n%w", errors.Join(failures...))
}

func intersectNames(names, otherNames []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(otherNames, name) })
}

func joinNames(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, ", ")
}
