package workload

import (
	"context"
	"fmt"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// qualityLimits has, for each level, the least share of what is owed and due that is on time in the judged seconds. The
// limits of video leave room for one frame that is lost before the region, which costs up to 2 s of one stream.
var qualityLimits = [stripe.LevelCount]struct {
	kind  string
	share float64
}{{"due_audio", 0.99}, {"due_picture", 0.9}, {"due_thumbnails", 0.9}, stripe.FullLevel: {"due_main", 0.9}}

// Problem is one way in which a workload has failed.
type Problem struct {
	// Kind is the key of a violation, or names the level that was not reached.
	Kind, Detail string
}

// SetPlan sets the Plan and BlocksAccess of options to those of the workload.
func (workload *Workload) SetPlan(options *simulator.Options) error {
	source, err := scenario.Parse(fmt.Sprintf("workload-%d.yaml", workload.Seed), []byte(workload.FormatScenario()))
	if err == nil {
		options.Plan, options.BlocksAccess = plan.New(source), blocksAccess
	}
	return err
}

// Simulate runs the workload with options, and returns its problems.
func (workload *Workload) Simulate(ctx context.Context, options simulator.Options) ([]Problem, error) {
	if err := workload.SetPlan(&options); err != nil {
		return nil, err
	}
	outcome, err := simulator.Run(ctx, options)
	if err != nil {
		return nil, err
	}
	return workload.listProblems(outcome.Result), nil
}

func (workload *Workload) listProblems(result *checker.Result) (problems []Problem) {
	for violation := range checker.Violation(checker.ViolationCount) {
		if examples := result.Examples[violation.String()]; len(examples) > 0 {
			first := examples[0]
			detail := fmt.Sprintf("%d times, first at %.1f s: %s %s", result.Violations[violation.String()], first.RunSeconds, first.Node, first.Detail)
			problems = append(problems, Problem{Kind: violation.String(), Detail: detail})
		}
	}
	for level, limit := range qualityLimits {
		var dueCount, onTimeCount float64
		for _, point := range result.Timeline {
			if point.Second >= workload.GetFirstJudgedSecond() {
				dueCount, onTimeCount = dueCount+point.DueCounts[level].Due, onTimeCount+point.DueCounts[level].OnTime
			}
		}
		if onTimeCount < limit.share*dueCount {
			detail := fmt.Sprintf("%.1f%% on time, expected at least %.0f%%", 100*onTimeCount/dueCount, 100*limit.share)
			problems = append(problems, Problem{Kind: limit.kind, Detail: detail})
		}
	}
	return problems
}
