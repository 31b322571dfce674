package main

import (
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/report"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

type benchCommand struct {
	RunOnSockets     benchRunCommand              `cmd:"" name:"run" help:"Run a scenario on real sockets and disks of this machine, in real time."`
	Simulate         benchSimulateCommand         `cmd:"" help:"Run a scenario in the deterministic simulator."`
	SimulateWorkload benchSimulateWorkloadCommand `cmd:"" help:"Simulate one random workload, and write its report."`
	SimulateSet      benchSimulateSetCommand      `cmd:"" help:"Simulate a fixed set of scenarios and workloads."`
	Compare          benchCompareCommand          `cmd:"" help:"Compare the results of a set between versions."`
	Campaign         benchCampaignCommand         `cmd:"" help:"Simulate small meetings under seeded random faults."`
	Workloads        benchWorkloadsCommand        `cmd:"" help:"Simulate random audiences, networks and faults, and expect the quality that is due."`
	Plot             benchPlotCommand             `cmd:"" help:"Overlay the timelines of several reports in one SVG image."`
	Probe            benchProbeCommand            `cmd:"" help:"Measure this machine's speed and stalls under load."`
	Place            benchPlaceCommand            `cmd:"" help:"Select and weight machines by their probes, and print the hosts file."`
	Worker           benchWorkerCommand           `cmd:"" help:"Run one machine's part of a scenario on real sockets."`
	Merge            benchMergeCommand            `cmd:"" help:"Write the report from the parts of all workers."`
}

// benchFlags selects a run. The commands that run one share them.
type benchFlags struct {
	Scenario string        `arg:"" help:"Scenario file." type:"path"`
	Scale    float64       `default:"1" help:"Factor for every count of attendees."`
	Seed     *uint64       `help:"Seed of every random draw, instead of the scenario's." placeholder:"N"`
	Set      []string      `help:"Relay setting; may be repeated." placeholder:"KEY=VALUE" sep:"none"`
	Region   string        `help:"Keep only this region's attendees. All speakers and servers stay." placeholder:"NAME"`
	Warmup   time.Duration `help:"Warmup, instead of the scenario's." placeholder:"D"`
	Duration time.Duration `help:"Measured time, instead of the scenario's. Later events are dropped." placeholder:"D"`
	Out      string        `default:"out" help:"Output directory." placeholder:"DIR" type:"path"`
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
	if source, err = flags.getOverrides().ApplyTo(source); err != nil {
		return nil, relaySettings, err
	}
	if flags.Seed != nil {
		source.Seed = *flags.Seed
	}
	// The number of thumbnails and a raised bit rate are properties of the meeting, which its operator would configure.
	setSpeakerBitrate(&relaySettings, source.Media.Main.Bitrate)
	relaySettings.Speaker.MiddleBitrate = int(source.Media.MiddleBitrate)
	relaySettings.Layout.ThumbnailCount = source.Media.ThumbnailCount
	relaySettings.Rewind.Enabled = source.HasRewinds()
	if err := relaySettings.ApplyAssignments(flags.Set); err != nil {
		return nil, relaySettings, err
	}
	return plan.New(source), relaySettings, nil
}

// loadSocketRun is loadRun for real sockets. It refuses what only the simulator models.
func (flags *benchFlags) loadSocketRun() (*plan.Plan, settings.Settings, error) {
	run, relaySettings, err := flags.loadRun()
	if err == nil && len(run.Scenario.ProcessStalls) > 0 {
		err = fmt.Errorf("%s has process_stalls, which a run on sockets cannot apply; use bench simulate or remove the key", flags.Scenario)
	}
	return run, relaySettings, err
}

func setSpeakerBitrate(relaySettings *settings.Settings, mainBitrate scenario.Rate) {
	relaySettings.Speaker.Bitrate = min(max(int(mainBitrate), settings.DefaultBitrate), relaySettings.Speaker.MaxBitrate)
}

func (flags *benchFlags) getOverrides() simulator.Overrides {
	return simulator.Overrides{Region: flags.Region, Warmup: flags.Warmup, Duration: flags.Duration}
}

// describeOverrides adds the flags that change the scenario, if any, to a report's extra keys.
func (flags *benchFlags) describeOverrides(extra map[string]any) {
	if flags.getOverrides() != (simulator.Overrides{}) {
		extra["overrides"] = map[string]any{"region": flags.Region, "warmup_s": flags.Warmup.Seconds(), "duration_s": flags.Duration.Seconds()}
	}
}

// writeReport writes the report's files and summary. It returns an error for a violation or an invalid run.
func writeReport(result *report.Report, outputDirectory string) error {
	if err := result.WriteFiles(outputDirectory); err != nil {
		return err
	}
	if err := result.WriteSummary(os.Stdout); err != nil {
		return err
	}
	return result.GetError()
}

// runWithCPUProfile calls run, and writes its CPU profile to path unless that is empty.
func runWithCPUProfile(path string, run func() error) error {
	if path != "" {
		file, err := os.Create(path)
		if err != nil {
			return fmt.Errorf("create CPU profile: %w", err)
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return fmt.Errorf("start CPU profile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	return run()
}
