package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/workload"
)

const (
	// attendeesPerWorker is the part of a workload that one goroutine simulates.
	attendeesPerWorker = 1000
	// workloadGCPercent trades memory for speed, since a simulation allocates steadily.
	workloadGCPercent = 200
)

type benchWorkloadsCommand struct {
	FirstSeed    uint64   `default:"1" help:"Seed of the first workload." placeholder:"N"`
	Seeds        uint64   `default:"50" help:"Number of consecutive seeds." placeholder:"N"`
	MaxAttendees int      `help:"Pass over the workloads with more attendees." placeholder:"N"`
	Shrink       bool     `default:"true" negatable:"" help:"Reduce a failing workload to a small one with its first problem."`
	Set          []string `help:"Relay setting; may be repeated." placeholder:"KEY=VALUE" sep:"none"`
	Out          string   `default:"out" help:"Directory for the scenario files of failing workloads." placeholder:"DIR" type:"path"`
}

// Run simulates the workloads on all cores, and prints one line for each.
func (command *benchWorkloadsCommand) Run(ctx context.Context) error {
	if _, err := command.getSettings(settings.DefaultBitrate); err != nil {
		return err
	}
	debug.SetGCPercent(workloadGCPercent)
	var passedCount, failedCount atomic.Int64
	coreCount := runtime.GOMAXPROCS(0)
	cores := semaphore.NewWeighted(int64(coreCount))
	group, groupCtx := errgroup.WithContext(ctx)
	for offset := range command.Seeds {
		drawn := workload.Draw(command.FirstSeed + offset)
		if command.MaxAttendees > 0 && drawn.AttendeeCount > command.MaxAttendees {
			continue
		}
		options := simulator.Options{WorkerCount: min(drawn.AttendeeCount/attendeesPerWorker+1, coreCount)}
		if cores.Acquire(groupCtx, int64(options.WorkerCount)) != nil {
			break
		}
		group.Go(func() (err error) {
			defer cores.Release(int64(options.WorkerCount))
			if options.Settings, err = command.getSettings(drawn.Media.MainBitrate); err != nil {
				return err
			}
			problems, err := drawn.Simulate(groupCtx, options)
			switch {
			case err != nil:
				return fmt.Errorf("seed %d: %w", drawn.Seed, err)
			case len(problems) == 0:
				passedCount.Add(1)
				fmt.Printf("seed %d, %d attendees: passed\n", drawn.Seed, drawn.AttendeeCount)
				return nil
			}
			failedCount.Add(1)
			fmt.Printf("seed %d, %d attendees: FAILED %v\n", drawn.Seed, drawn.AttendeeCount, problems)
			return command.writeFailure(groupCtx, drawn, options, problems[0].Kind)
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	fmt.Printf("%d workloads passed and %d failed\n", passedCount.Load(), failedCount.Load())
	if failedCount.Load() > 0 {
		return fmt.Errorf("%d workloads failed, expected 0; their scenario files are in %s", failedCount.Load(), command.Out)
	}
	return nil
}

// getSettings returns the relay settings of a workload with mainBitrate. command.Set is applied before the derived
// speaker.bitrate, which speaker.max_bitrate limits, and again after it, so that an explicit value takes precedence.
func (command *benchWorkloadsCommand) getSettings(mainBitrate scenario.Rate) (settings.Settings, error) {
	relaySettings := settings.GetDefaults()
	err := relaySettings.ApplyAssignments(command.Set)
	if err == nil {
		setSpeakerBitrate(&relaySettings, mainBitrate)
		err = relaySettings.ApplyAssignments(command.Set)
	}
	return relaySettings, err
}

func (command *benchWorkloadsCommand) writeFailure(ctx context.Context, failed *workload.Workload, options simulator.Options, kind string) (err error) {
	if command.Shrink {
		if failed, err = failed.Shrink(ctx, options, kind); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(command.Out, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(command.Out, fmt.Sprintf("workload-%d.yaml", failed.Seed)), []byte(failed.FormatScenario()), 0o600)
}
