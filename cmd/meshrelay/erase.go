package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

type eraseCommand struct {
	Subject string `arg:"" help:"The attendee's address or ID, as in their link."`
	serverAccessFlags
}

// Run fails unless every server has confirmed that its files no longer name the attendee.
func (command *eraseCommand) Run(ctx context.Context) error {
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	server, err := access.findReadyServer(ctx)
	if err != nil {
		return err
	}
	result, err := server.client.ErasePerson(ctx, command.Subject)
	if err != nil {
		return err
	}
	var failures []error
	for _, name := range slices.Sorted(maps.Keys(result.Failures)) {
		failures = append(failures, fmt.Errorf("%s: %s", name, result.Failures[name]))
	}
	if len(failures) > 0 {
		return fmt.Errorf("the erasure is pending, and goes on as servers return; run this command again to confirm it:\n%w", errors.Join(failures...))
	}
	fmt.Printf("No report or removal on any server names %s. Any that did now has %s.\n", command.Subject, result.Pseudonym)
	fmt.Println("A guest speaker stays named in the control log and the recording, and by their display name in reports.")
	return nil
}
