package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"example.com/meshrelay/internal/testbed/runner/machine"
)

type benchProbeCommand struct {
	Address  string        `arg:"" help:"This machine's HOST or HOST:PORT, as the other machines reach it."`
	Duration time.Duration `default:"20s" help:"Duration of the load." placeholder:"D"`
}

// Run prints the machine's figures as one line of JSON.
func (command *benchProbeCommand) Run(ctx context.Context) error {
	probe, err := machine.RunProbe(ctx, command.Duration)
	if err != nil {
		return err
	}
	probe.Address = command.Address
	return json.NewEncoder(os.Stdout).Encode(probe)
}
