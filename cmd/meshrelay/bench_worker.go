package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/testbed/runner/machine"
	"example.com/meshrelay/internal/testbed/runner/worker"
)

type benchWorkerCommand struct {
	socketFlags
	Index         int       `required:"" xor:"index" help:"This worker's index in the host list, from 0."`
	Address       string    `required:"" xor:"index" placeholder:"HOST[:PORT]" help:"This worker's address in the host list. If the list lacks it, the worker ends at once."`
	Hosts         []string  `required:"" xor:"hosts" placeholder:"HOST[:PORT]" help:"Address of every worker. The default port is 12000."`
	HostsFile     string    `required:"" xor:"hosts" type:"path" placeholder:"FILE" help:"The same list in a file, one address per line. A weight may follow it, which is its relative share of the attendees."`
	Start         time.Time `required:"" placeholder:"TIME" help:"Start of the warmup on the clock of worker 0, such as 2027-01-07T09:00:00Z."`
	ServerWorkers int       `help:"Number of workers, from the first on, that host the servers and nothing else. With 0, servers are spread over all."`
	ServerCores   int       `placeholder:"N" help:"On those machines, give the servers N cores, and the worker the others. By default they share all."`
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
	hosts, err := command.readHosts()
	if err != nil {
		return fmt.Errorf("read host list: %w", err)
	}
	if command.Address != "" {
		if command.Index = slices.IndexFunc(hosts, func(host machine.Host) bool { return host.Address == command.Address }); command.Index < 0 {
			fmt.Printf("%s is not in the host list, and has no part in this run\n", command.Address)
			return nil
		}
	}
	return runWithCPUProfile(command.CPUProfile, func() error {
		return worker.Run(ctx, worker.Config{
			Plan: run, Settings: relaySettings, Assignments: command.Set,
			Hosts: hosts, ServerWorkerCount: command.ServerWorkers, ServerCoreCount: command.ServerCores, HasReverseProxy: command.ReverseProxy, StartTime: command.Start,
			Index: command.Index, Executable: executable, OutputDirectory: command.Out, DataDirectory: command.Data,
			Progress: os.Stdout, Logger: logger,
		})
	})
}

func (command *benchWorkerCommand) readHosts() ([]machine.Host, error) {
	if command.HostsFile == "" {
		return machine.ParseHosts(strings.Join(command.Hosts, "\n"))
	}
	text, err := os.ReadFile(command.HostsFile)
	if err != nil {
		return nil, err
	}
	return machine.ParseHosts(string(text))
}
