package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.com/meshrelay/internal/daemon"
)

type drainCommand struct {
	Server string `arg:"" help:"Name of the server, such as europe-1."`
	serverAccessFlags
	Force   bool          `help:"Drain at once, even if the region's other servers cannot take over."`
	Timeout time.Duration `default:"2m" help:"Longest wait for the other servers, and for the drain."`
}

// Run returns once the server has stopped.
func (command *drainCommand) Run(ctx context.Context) error {
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, command.Timeout)
	defer cancel()
	options := daemon.DrainOptions{ServerName: command.Server, Token: access.token, IsForced: command.Force, Progress: os.Stderr}
	if err := daemon.DrainServer(ctx, access.client, access.deployment, options); err != nil {
		return fmt.Errorf("drain %s: %w", command.Server, err)
	}
	fmt.Printf("Server %s has drained and stopped.\n", command.Server)
	return nil
}
