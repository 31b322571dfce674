package main

import (
	"os"

	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/report"
	"example.com/meshrelay/internal/testbed/scenario"
)

type benchCommand struct {
	Simulate benchSimulateCommand `cmd:"" help:"Run a scenario in the deterministic simulator."`
}

// benchFlags selects a run. Every bench command has them.
type benchFlags struct {
	Scenario string   `arg:"" help:"Scenario file." type:"path"`
	Scale    float64  `default:"1" help:"Factor for every count of attendees."`
	Seed     *uint64  `help:"Seed of every random draw, instead of the scenario's." placeholder:"N"`
	Set      []string `help:"Relay setting; may be repeated." placeholder:"KEY=VALUE" sep:"none"`
	Out      string   `default:"out" help:"Output directory." placeholder:"DIR" type:"path"`
}

// loadRun returns the plan and the relay settings that the flags select.
func (flags *benchFlags) loadRun() (*plan.Plan, settings.Settings, error) {
	relaySettings := settings.GetDefaults()
	source, err := scenario.Load(flags.Scenario)
	if err != nil {
		return nil, relaySettings, err
	}
	if source, err = source.ApplyScale(flags.Scale); err != nil {
		return nil, relaySettings, err
	}
	if flags.Seed != nil {
		source.Seed = *flags.Seed
	}
	// The number of thumbnails is a property of the meeting, which its operator would configure.
	relaySettings.Layout.ThumbnailCount = source.Media.ThumbnailCount
	if err := relaySettings.ApplyAssignments(flags.Set); err != nil {
		return nil, relaySettings, err
	}
	return plan.New(source), relaySettings, nil
}

// writeReport writes the report's files and summary. It returns an error for a violation or an invalid run.
func (flags *benchFlags) writeReport(result *report.Report) error {
	if err := result.WriteFiles(flags.Out); err != nil {
		return err
	}
	if err := result.WriteSummary(os.Stdout); err != nil {
		return err
	}
	return result.GetError()
}
