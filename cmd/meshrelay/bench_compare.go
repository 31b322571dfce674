package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"

	"example.com/meshrelay/internal/testbed/comparison"
)

type benchSimulateSetCommand struct {
	File          string         `arg:"" help:"Set file, such as scenarios/sets/quick.yaml." type:"path"`
	Only          *regexp.Regexp `help:"Keep only the runs whose name matches." placeholder:"REGEXP"`
	Seed          *uint64        `help:"Seed of every scenario, instead of its own." placeholder:"N"`
	FirstWorkload uint64         `help:"Seed from which the workloads are selected, instead of the set's." placeholder:"N"`
	Set           []string       `help:"Relay setting; may be repeated." placeholder:"KEY=VALUE" sep:"none"`
	Jobs          uint16         `help:"Number of simultaneous runs. The default is the number of cores." placeholder:"N"`
	Out           string         `default:"out" help:"Output directory, which gets one directory for each run." placeholder:"DIR" type:"path"`
}

// Run simulates the set and prints its figures.
func (command *benchSimulateSetCommand) Run(ctx context.Context) error {
	set, err := comparison.LoadSet(command.File)
	if err != nil {
		return err
	}
	set.Workloads.FirstSeed = cmp.Or(command.FirstWorkload, set.Workloads.FirstSeed)
	var scenarioFlags []string
	if command.Seed != nil {
		scenarioFlags = []string{fmt.Sprint("--seed=", *command.Seed)}
	}
	runs, err := set.ListRuns(scenarioFlags...)
	if err != nil {
		return err
	}
	if runs = slices.DeleteFunc(runs, func(run comparison.Run) bool { return command.Only != nil && !command.Only.MatchString(run.Name) }); len(runs) == 0 {
		return fmt.Errorf("%s and --only select no run, expected at least 1", command.File)
	}
	executor := comparison.Executor{OutputDirectory: command.Out, JobCount: cmp.Or(int(command.Jobs), runtime.GOMAXPROCS(0)), Progress: os.Stderr}
	if executor.Executable, err = os.Executable(); err != nil {
		return fmt.Errorf("find this program: %w", err)
	}
	for _, assignment := range command.Set {
		executor.Flags = append(executor.Flags, "--set="+assignment)
	}
	if err := executor.ExecuteRuns(ctx, runs); err != nil {
		return err
	}
	return comparison.WriteTable(os.Stdout, command.Out)
}

type benchCompareCommand struct {
	Directories []string `arg:"" help:"Output directories of bench simulate-set, the oldest version first." type:"path"`
}

// Run prints the figures of each run in all directories.
func (command *benchCompareCommand) Run() error {
	return comparison.WriteTable(os.Stdout, command.Directories...)
}
