package main

import (
	"context"
	"log/slog"
	"os"
	"regexp"
	"runtime/pprof"
	"time"

	"example.com/meshrelay/internal/testbed/report"
	"example.com/meshrelay/internal/testbed/simulator"
)

type benchSimulateCommand struct {
	benchFlags
	LogNodes         *regexp.Regexp `help:"Log the nodes whose name matches, such as server-europe-0, speaker-3 or attendee-17, at --log-level." placeholder:"REGEXP"`
	SegmentRetention time.Duration  `help:"For long meetings without server faults: check recording segments older than this early, and free them." placeholder:"D"`
	CPUProfile       string         `name:"cpuprofile" help:"Write a CPU profile." placeholder:"FILE" type:"path"`
	HeapProfile      string         `name:"memprofile" help:"Write a heap profile, taken at the end of the measured time." placeholder:"FILE" type:"path"`
}

// Run simulates the scenario and writes its report.
func (command *benchSimulateCommand) Run(ctx context.Context, logger *slog.Logger) error {
	run, relaySettings, err := command.loadRun()
	if err != nil {
		return err
	}
	options := simulator.Options{Plan: run, Settings: relaySettings, LogNodes: command.LogNodes, SegmentRetention: command.SegmentRetention}
	if command.LogNodes != nil {
		options.Logger = logger
	}
	simulator.TuneMemory(options.Plan)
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
	var outcome *simulator.Outcome
	if err := runWithCPUProfile(command.CPUProfile, func() (err error) {
		outcome, err = simulator.Run(ctx, options)
		return err
	}); err != nil {
		return err
	}
	// The report holds no real time, so that equal runs give equal files.
	extra := map[string]any{"packet_count": outcome.Cost.PacketCount, "late_packet_count": outcome.Cost.LatePacketCount}
	source := run.Scenario
	command.describeOverrides(extra)
	for _, warning := range outcome.Warnings {
		logger.Warn("machine broke the driver contract", "detail", warning)
	}
	printer.PrintCost(outcome.Cost)
	return writeReport(report.New(report.Run{
		Mode: report.ModeSimulation, Scenario: source.Name, Scale: source.Scale, Seed: source.Seed, Settings: command.Set, Extra: extra,
	}, outcome.Result), command.Out)
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return pprof.WriteHeapProfile(file)
}
