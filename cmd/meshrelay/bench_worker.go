package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"example.com/meshrelay/internal/testbed/runner/worker"
)

type benchWorkerCommand struct {
	socketFlags
	Index         int       `required:"" help:"This worker's index in the host list, from 0."`
	Hosts         []string  `required:"" xor:"hosts" placeholder:"HOST[:PORT]" help:"Address of every worker. The default port is 12000."`
	HostsFile     string    `required:"" xor:"hosts" type:"path" placeholder:"FILE" help:"The same list in a file, one address per line."`
	Start         time.Time `required:"" placeholder:"TIME" help:"Start of the warmup on the clock of worker 0, such as 2027-01-07T09:00:00Z."`
	ServerWorkers int       `help:"Number of workers, from the first on, that host the servers and nothing else. With 0, servers are spread over all."`
	Data          string    `type:"path" placeholder:"DIR" help:"Directory for the disks of servers and speakers, which is then kept. The default is a temporary one in --out."`
	CPUProfile    string    `name:"cpuprofile" type:"path" placeholder:"FILE" help:"Write a CPU profile."`
}

// Run runs the worker and writes its part.
func (command *benchWorkerCommand) Run(ctx context.Context, logger *slog.Logger) error {
	run, relaySettings, err := command.loadSocketRun()
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find this program: %w", err)
	}
	if command.HostsFile != "" {
		text, err := os.ReadFile(command.HostsFile)
		if err != nil {
			return fmt.Errorf("read host list: %w", err)
		}
		command.Hosts = strings.Fields(string(text))
	}
	return runWithCPUProfile(command.CPUProfile, func() error {
		return worker.Run(ctx, worker.Config{
			Plan: run, Settings: relaySettings, Assignments: command.Set,
			Addresses: command.Hosts, ServerWorkerCount: command.ServerWorkers, HasReverseProxy: command.ReverseProxy, StartTime: command.Start,
			Index: command.Index, Executable: executable, OutputDirectory: command.Out, DataDirectory: command.Data,
			Progress: os.Stdout, Logger: logger,
		})
	})
}
