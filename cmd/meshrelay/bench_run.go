package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/testbed/runner"
	"example.com/meshrelay/internal/testbed/runner/part"
)

// socketFlags selects a run on sockets.
type socketFlags struct {
	benchFlags
	ReverseProxy bool `help:"Run the servers without TLS, and answer every TLS handshake at once, as a reverse proxy does."`
}

type benchRunCommand struct {
	socketFlags
	Workers int    `default:"1" help:"Number of worker processes. Each uses all cores."`
	Port    uint16 `default:"12000" help:"First of the loopback ports that a worker uses, one for each of its hosts."`
}

// Run starts the workers, merges their parts and writes the report.
func (command *benchRunCommand) Run(ctx context.Context) error {
	if _, _, err := command.loadSocketRun(); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find this program: %w", err)
	}
	directory := filepath.Join(command.Out, "workers")
	if err := runner.RunWorkers(ctx, runner.Config{
		Executable: executable, Arguments: command.formatArguments(), Directory: directory,
		WorkerCount: command.Workers, Port: command.Port, Progress: os.Stderr, Log: os.Stderr,
	}); err != nil {
		return err
	}
	merged, err := part.Merge([]string{directory})
	if err != nil {
		return err
	}
	command.describeOverrides(merged.Extra)
	return errors.Join(part.WriteTimeTable(merged, command.Out), writeReport(merged, command.Out))
}

// formatArguments returns the arguments that select the same run.
func (flags *socketFlags) formatArguments() []string {
	arguments := []string{
		flags.Scenario, fmt.Sprint("--scale=", flags.Scale), "--region=" + flags.Region,
		fmt.Sprint("--warmup=", flags.Warmup), fmt.Sprint("--duration=", flags.Duration), fmt.Sprint("--reverse-proxy=", flags.ReverseProxy),
	}
	if flags.Seed != nil {
		arguments = append(arguments, fmt.Sprint("--seed=", *flags.Seed))
	}
	for _, assignment := range flags.Set {
		arguments = append(arguments, "--set="+assignment)
	}
	return arguments
}
