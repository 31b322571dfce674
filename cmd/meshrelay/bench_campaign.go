package main

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/report"
	"example.com/meshrelay/internal/testbed/simulator"
)

const campaignProgressInterval = 10 * time.Second

type benchCampaignCommand struct {
	FirstSeed   uint64         `default:"1" help:"Seed of the first trial." placeholder:"N"`
	Seeds       uint           `default:"200" help:"Number of trials, with consecutive seeds." placeholder:"N"`
	MaxFailures uint           `default:"10" help:"Start no more trials after this many have failed; 0 for no limit." placeholder:"N"`
	Problems    []string       `help:"Look only for these kinds of problem, such as late_audio or liveness_main." placeholder:"KIND"`
	Set         []string       `help:"Relay setting; may be repeated." placeholder:"KEY=VALUE" sep:"none"`
	Replay      *uint64        `help:"Run only this seed's trial, and write its report." placeholder:"SEED"`
	Faults      *[]int         `help:"With --replay: keep only the faults with these indexes." placeholder:"I,J"`
	LogNodes    *regexp.Regexp `help:"With --replay: log the nodes whose name matches, at --log-level." placeholder:"REGEXP"`
	Out         string         `default:"out" help:"With --replay: output directory." placeholder:"DIR" type:"path"`
}

// Run runs the trials on all cores and prints each failure with the command that replays it.
func (command *benchCampaignCommand) Run(ctx context.Context, logger *slog.Logger) error {
	options := simulator.Options{Settings: settings.GetDefaults()}
	if err := options.Settings.ApplyAssignments(command.Set); err != nil {
		return err
	}
	if command.Replay != nil {
		if command.LogNodes != nil {
			options.Logger, options.LogNodes = logger, command.LogNodes
		}
		return command.replayTrial(ctx, options)
	}
	var trialCount, failureCount, extendedCount int
	exemptions := exemptionTotals{}
	start, nextProgress := time.Now(), campaignProgressInterval
	err := campaign.Run(ctx, campaign.Config{
		FirstSeed: command.FirstSeed, SeedCount: int(command.Seeds), WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: int(command.MaxFailures), Kinds: command.Problems, Options: options,
		ReportTrial: func(verdict *campaign.Verdict, failure *campaign.Failure) {
			exemptions.addVerdict(verdict)
			if verdict.WasExtended {
				extendedCount++
				fmt.Printf("seed %d needed more than 10 s to return to full quality\n", verdict.Seed)
			}
			if trialCount++; failure != nil {
				failureCount++
				fmt.Print(failure)
				for _, assignment := range command.Set {
					fmt.Printf(" --set %q", assignment)
				}
				fmt.Print("\n\n")
			}
			if elapsed := time.Since(start); elapsed >= nextProgress {
				nextProgress = elapsed + campaignProgressInterval
				fmt.Fprintf(os.Stderr, "%d of %d trials, %d failed\n", trialCount, command.Seeds, failureCount)
			}
		},
	})
	exemptions.printTotals()
	fmt.Printf("%d trials passed and %d failed in %v on %d cores; %d needed more than 10 s to return to full quality\n",
		trialCount-failureCount, failureCount, time.Since(start).Round(time.Second), runtime.GOMAXPROCS(0), extendedCount)
	if err == nil && failureCount > 0 {
		return fmt.Errorf("%d trials failed, expected 0", failureCount)
	}
	// Only a deliberate quality hold may delay full quality, and few faults start one.
	if limit := 1 + trialCount/500; err == nil && extendedCount > limit {
		return fmt.Errorf("%d trials needed more than 10 s to return to full quality, expected at most %d", extendedCount, limit)
	}
	return err
}

// exemptionTotals sums checker.Result.ExportExemptions over trials.
type exemptionTotals map[string]struct{ frameCount, trialCount int64 }

func (totals exemptionTotals) addVerdict(verdict *campaign.Verdict) {
	if verdict.Result == nil {
		return
	}
	for name, frameCount := range verdict.Result.ExportExemptions {
		total := totals[name]
		total.frameCount, total.trialCount = total.frameCount+frameCount, total.trialCount+1
		totals[name] = total
	}
}

func (totals exemptionTotals) printTotals() {
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Printf("exemption %s excused %d frames in %d trials from on_air_not_exported\n", name, totals[name].frameCount, totals[name].trialCount)
	}
}

func (command *benchCampaignCommand) replayTrial(ctx context.Context, options simulator.Options) error {
	trial, err := campaign.DrawTrial(*command.Replay)
	if err == nil && command.Faults != nil {
		trial, err = trial.SelectFaults(*command.Faults)
	}
	if err != nil {
		return err
	}
	verdict := trial.Run(ctx, options)
	fmt.Printf("seed %d:\n%v%v", *command.Replay, trial, verdict)
	if verdict.Result != nil {
		run := report.Run{Mode: report.ModeSimulation, Scenario: trial.Plan.Scenario.Name, Scale: 1, Seed: *command.Replay, Settings: command.Set}
		if err := report.New(run, verdict.Result).WriteFiles(command.Out); err != nil {
			return err
		}
	}
	if len(verdict.Problems) > 0 {
		return fmt.Errorf("the trial has %d problems, expected 0", len(verdict.Problems))
	}
	return nil
}
