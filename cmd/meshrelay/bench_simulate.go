package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"runtime/pprof"
	"time"

	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/report"
	"example.com/meshrelay/internal/testbed/simulator"
)

type benchSimulateCommand struct {
	benchFlags
	Region      string         `help:"Keep only this region's attendees. All speakers and servers stay." placeholder:"NAME"`
	Warmup      time.Duration  `help:"Warmup, instead of the scenario's." placeholder:"D"`
	Duration    time.Duration  `help:"Measured time, instead of the scenario's. Later events are dropped." placeholder:"D"`
	LogNodes    *regexp.Regexp `help:"Log the nodes whose name matches, such as server-europe-0, speaker-3 or attendee-17, at --log-level." placeholder:"REGEXP"`
	CPUProfile  string         `name:"cpuprofile" help:"Write a CPU profile." placeholder:"FILE" type:"path"`
	HeapProfile string         `name:"memprofile" help:"Write a heap profile, taken at the end of the measured time." placeholder:"FILE" type:"path"`
}

// Run simulates the scenario and writes its report.
func (command *benchSimulateCommand) Run(ctx context.Context, logger *slog.Logger) error {
	run, relaySettings, err := command.loadRun()
	if err != nil {
		return err
	}
	overrides := simulator.Overrides{Region: command.Region, Warmup: command.Warmup, Duration: command.Duration}
	source, err := overrides.ApplyTo(run.Scenario)
	if err != nil {
		return err
	}
	options := simulator.Options{Plan: plan.New(source), Settings: relaySettings, LogNodes: command.LogNodes}
	if command.LogNodes != nil {
		options.Logger = logger
	}
	printer := simulator.NewProgressPrinter(os.Stderr)
	options.ReportProgress = func(progress simulator.Progress) {
		printer.PrintProgress(progress)
		if command.HeapProfile != "" && progress.Now >= options.Plan.End {
			if err := writeHeapProfile(command.HeapProfile); err != nil {
				logger.Error("heap profile failed", "error", err)
			}
			command.HeapProfile = ""
		}
	}
	outcome, err := command.simulateWithProfile(ctx, options)
	if err != nil {
		return err
	}
	// The report holds no real time, so that equal runs give equal files.
	extra := map[string]any{"packet_count": outcome.Cost.PacketCount}
	if overrides != (simulator.Overrides{}) {
		extra["overrides"] = map[string]any{"region": command.Region, "warmup_s": source.Warmup.Seconds(), "duration_s": source.Duration.Seconds()}
	}
	for _, warning := range outcome.Warnings {
		logger.Warn("machine broke the driver contract", "detail", warning)
	}
	printer.PrintCost(outcome.Cost)
	return command.writeReport(report.New(report.Run{
		Mode: report.ModeSimulation, Scenario: source.Name, Scale: source.Scale, Seed: source.Seed, Settings: command.Set, Extra: extra,
	}, outcome.Result))
}

func (command *benchSimulateCommand) simulateWithProfile(ctx context.Context, options simulator.Options) (*simulator.Outcome, error) {
	if command.CPUProfile != "" {
		file, err := os.Create(command.CPUProfile)
		if err != nil {
			return nil, fmt.Errorf("create CPU profile: %w", err)
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, fmt.Errorf("start CPU profile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	return simulator.Run(ctx, options)
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return pprof.WriteHeapProfile(file)
}
