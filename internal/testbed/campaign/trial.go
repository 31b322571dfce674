package campaign

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator"
)

const faultTime, recoveryTime, livenessTime = 16 * time.Second, 10 * time.Second, 6 * time.Second

// qualityRecoveryTime is the recovery time for full quality. An attendee whose video has failed stays at
// a lower quality on purpose, for 20 s a level, and may have two levels to climb.
const qualityRecoveryTime = 45 * time.Second

// The least shares on time after the recovery. The links still lose packets, and one lost video frame
// can cost the 2 s until the next key frame, so these show that nothing is stuck; they are not targets.
const (
	minAttendeeAudio   = 0.95
	minAttendeePicture = 0.5
	minRegionVideo     = 0.6
	minSavedShare      = 0.999
)

// Trial is one meeting and its faults.
type Trial struct {
	Meeting Meeting
	Plan    *plan.Plan
	Faults  []Fault
}

// Problem is one reason why a trial failed.
type Problem struct {
	// Kind is a violation's name, "liveness_" and what did not recover, or "error".
	Kind, Detail string
}

func listProblemKinds() []string {
	kinds := []string{
		"error", "liveness_audio", "liveness_picture", "liveness_main", "liveness_thumbnails", "liveness_saving", "liveness_backlog",
		"liveness_resend", "liveness_commands",
	}
	for violation := range checker.Violation(checker.ViolationCount) {
		kinds = append(kinds, violation.String())
	}
	return kinds
}

// Verdict is the outcome of a trial. It passed if Problems is empty.
type Verdict struct {
	Seed uint64
	// Result is nil if the simulation did not finish.
	Result   *checker.Result
	Problems []Problem
	// WasExtended tells that full quality had not returned after recoveryTime.
	WasExtended bool
}

func (verdict *Verdict) addProblem(kind, format string, arguments ...any) {
	verdict.Problems = append(verdict.Problems, Problem{kind, fmt.Sprintf(format, arguments...)})
}

// HasProblem reports whether the verdict has a problem of kind.
func (verdict *Verdict) HasProblem(kind string) bool {
	return slices.ContainsFunc(verdict.Problems, func(problem Problem) bool { return problem.Kind == kind })
}

func (verdict *Verdict) String() string {
	var text strings.Builder
	for _, problem := range verdict.Problems {
		fmt.Fprintf(&text, "  %s: %s\n", problem.Kind, problem.Detail)
	}
	return text.String()
}

// SelectFaults returns the trial with only the faults at indexes.
func (trial *Trial) SelectFaults(indexes []int) (*Trial, error) {
	selected := &Trial{Meeting: trial.Meeting, Plan: trial.Plan}
	for _, index := range indexes {
		if index < 0 || index >= len(trial.Faults) {
			return nil, fmt.Errorf("select faults of seed %d: index is %d, expected 0 to %d", trial.Meeting.Seed, index, len(trial.Faults)-1)
		}
		selected.Faults = append(selected.Faults, trial.Faults[index])
	}
	return selected, nil
}

func (trial *Trial) String() string {
	var text strings.Builder
	meeting := &trial.Meeting
	fmt.Fprintf(&text, "  meeting: regions %+v, backbone %v, main %d kbit/s, %d%% pages, cells %+v, languages %+v\n  turns:",
		meeting.Regions, meeting.BackboneDelay, meeting.MainBitrate, meeting.PagePercent, meeting.Cells, meeting.Languages)
	for _, turn := range trial.Plan.Turns {
		if turn.Start < trial.Plan.End {
			fmt.Fprintf(&text, " %.1f s speaker-%d,", turn.Start.Seconds(), turn.Speaker)
		}
	}
	fmt.Fprintf(&text, " measured from %v\n", meeting.Warmup)
	for _, fault := range trial.Faults {
		fmt.Fprintf(&text, "  %s\n", fault.describeFault(trial.Plan))
	}
	return text.String()
}

// Run simulates the trial on one core. options supplies the settings, the logger and further faults. If
// only main video or thumbnails have not recovered, it repeats the run with qualityRecoveryTime.
func (trial *Trial) Run(ctx context.Context, options simulator.Options) *Verdict {
	verdict := trial.simulateMeeting(ctx, options)
	isNotAboutQuality := func(problem Problem) bool {
		return problem.Kind != "liveness_main" && problem.Kind != "liveness_thumbnails"
	}
	if len(verdict.Problems) == 0 || slices.ContainsFunc(verdict.Problems, isNotAboutQuality) || trial.Meeting.Warmup != trial.Meeting.Uptime+faultTime+recoveryTime {
		return verdict
	}
	extended := *trial
	extended.Meeting.Warmup = trial.Meeting.Uptime + faultTime + qualityRecoveryTime
	var err error
	if extended.Plan, err = extended.Meeting.BuildPlan(); err != nil {
		verdict.addProblem("error", "%v", err)
		return verdict
	}
	verdict = extended.simulateMeeting(ctx, options)
	verdict.WasExtended = true
	return verdict
}

func (trial *Trial) simulateMeeting(ctx context.Context, options simulator.Options) *Verdict {
	options.Plan, options.WorkerCount, options.Faults = trial.Plan, 1, slices.Clone(options.Faults)
	options.Settings.Cells = cmp.Or(trial.Meeting.Cells, options.Settings.Cells)
	options.SourceOutages = slices.Clone(options.SourceOutages)
	uptime := trial.Meeting.Uptime
	options.AccessOutages, options.Faults = trial.listAccessOutages(), append(options.Faults, trial.listRegionPolls()...)
	for index, fault := range trial.Faults {
		fault.addToOptions(&options, index, uptime)
	}
	options.Faults = append(options.Faults, simulator.Fault{At: trial.Plan.End + checker.DrainTime - time.Microsecond, Apply: trial.cutAllPower})
	options.Faults = append(options.Faults, simulator.Fault{At: trial.Plan.End, Apply: func(simulation *simulator.Simulation) {
		if simulation.GetOperator().NoteSettled(); trial.hasFault(func(fault Fault) bool { return fault.Kind == BackUp }) {
			simulation.GetOperator().BackUpServers()
		}
	}})
	restorer := &stageRestorer{trial: trial}
	if options.HasCommands {
		options.Faults = append(options.Faults, simulator.Fault{At: uptime + faultTime, Apply: restorer.advance})
	}
	verdict := &Verdict{Seed: trial.Meeting.Seed}
	outcome, err := simulator.Run(ctx, options)
	if err != nil {
		verdict.addProblem("error", "%v", err)
		return verdict
	}
	verdict.Result = outcome.Result
	for violation := range checker.Violation(checker.ViolationCount) {
		if name := violation.String(); outcome.Result.Violations[name] > 0 {
			first := outcome.Result.Examples[name][0]
			verdict.addProblem(name, "count is %d; at %.3f s %s %s", outcome.Result.Violations[name], first.RunSeconds, first.Node, first.Detail)
		}
	}
	for _, warning := range outcome.Warnings {
		verdict.addProblem("error", "%s", warning)
	}
	if options.HasCommands && !restorer.isDone {
		verdict.addProblem("liveness_commands", "a command is pending or refused at %v, expected all to be complete", uptime+restoreDeadline)
	}
	trial.checkLiveness(verdict)
	return verdict
}

// cutAllPower leaves one server of each region down, unless it is the only one: an export needs a control log of every region.
func (trial *Trial) cutAllPower(simulation *simulator.Simulation) {
	for host, server := range trial.Plan.Servers {
		target, serverCount := simulation.GetNode(host), uint64(trial.Meeting.Regions[server.Region].ServerCount)
		target.CutPower()
		if serverCount == 1 || uint64(server.Index) != trial.Meeting.Seed%serverCount {
			target.Start()
		}
	}
}

func (trial *Trial) checkLiveness(verdict *Verdict) {
	result := verdict.Result
	checkMinimum := func(kind, subject string, share checker.Figure, minimum float64) {
		if share.IsMissing() && !trial.canOweNothing() || float64(share) < minimum {
			verdict.addProblem("liveness_"+kind, "%s has a share of %.3f after the recovery time, expected at least %g", subject, share, minimum)
		}
	}
	describeAttendee := func(worst checker.WorstAttendee) string {
		return describeHost(trial.Plan, trial.Plan.GetAttendeeHost(int(worst.Index)))
	}
	checkMinimum("audio", describeAttendee(result.Total.WorstAudio), result.Total.WorstAudio.OnTime, minAttendeeAudio)
	checkMinimum("picture", describeAttendee(result.Total.WorstPicture), result.Total.WorstPicture.OnTime, minAttendeePicture)
	for tag, figures := range result.Languages {
		if !figures.InterpretationOnTime.IsMissing() { // A language can have no listener.
			checkMinimum("audio", "language "+tag, figures.InterpretationOnTime, minAttendeeAudio)
		}
	}
	for index, name := range result.RegionNames {
		if !trial.Meeting.Regions[index].IsOverloaded {
			checkMinimum("main", name, result.Regions[name].MainOnTime, minRegionVideo)
			checkMinimum("thumbnails", name, result.Regions[name].ThumbnailOnTime, minRegionVideo)
		}
		if trial.Meeting.Regions[index].SpeakerCount > 0 {
			checkMinimum("saving", name, result.Regions[name].SavedShare, minSavedShare)
		}
	}
	for speaker, unsavedCount := range result.UnsavedChunkCounts {
		// A program that stops loses the chunks that had not reached its spool, and a removed speaker is refused.
		host := trial.Plan.GetSpeakerHost(speaker)
		hasStopped := trial.hasFault(func(fault Fault) bool { return fault.Host == host && fault.Kind.stopsProgram() })
		if unsavedCount > 0 && !hasStopped && !trial.isRemoved(host) {
			verdict.addProblem("liveness_backlog", "%s never saved %d chunks, expected 0", describeHost(trial.Plan, host), unsavedCount)
		}
		hasLateWrites := trial.hasFault(func(fault Fault) bool {
			return fault.Host == host && slices.Contains([]Kind{SlowDisk, FullDisk, Pause}, fault.Kind)
		})
		if count := result.AbandonedChunkCounts[speaker]; count > 0 && !hasLateWrites && !trial.isRemoved(host) {
			verdict.addProblem("liveness_resend", "%s never saved %d chunks that its spool had at a crash, expected 0", describeHost(trial.Plan, host), count)
		}
	}
}
