package part

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/report"
	"example.com/meshrelay/internal/testbed/runner/sample"
	"example.com/meshrelay/internal/testbed/runner/timetable"
	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	// maxLostShare is the share of packets that real sockets may lose. A lost packet is late by more
	// than any threshold, so the limit is that of the 99th percentile.
	maxLostShare = 0.01
	// maxStartDelay is how late a worker may be ready.
	maxStartDelay = 500 * time.Millisecond
	// maxListedCount bounds the workers and problems that a report lists.
	maxListedCount = 20
	timeTableKey   = "time"
)

// Merge returns the report of the parts in paths, which name files or directory trees. A missing part
// makes the report invalid. Parts of different runs are an error.
func Merge(paths []string) (*report.Report, error) {
	parts, err := readParts(paths)
	if err != nil {
		return nil, err
	}
	var source scenario.Scenario
	if err := json.Unmarshal(parts[0].Scenario, &source); err != nil {
		return nil, fmt.Errorf("read scenario of part: %w", err)
	}
	run, relaySettings := plan.New(&source), settings.GetDefaults()
	meeting, err := checker.NewMeeting(checker.NewConfig(run))
	if err = cmp.Or(err, relaySettings.ApplyAssignments(parts[0].Settings)); err != nil {
		return nil, err
	}
	summaries, err := decodeSummaries(meeting, parts)
	if err != nil {
		return nil, err
	}
	summary := checker.NewSummary()
	var problems []string
	var lags Lags
	var machines []timetable.Machine
	for index, part := range parts {
		machines = append(machines, part.describeMachine(meeting.MeasureWaits(summaries[index])))
		summary.Merge(summaries[index])
		lags.Merge(&part.Lags)
		for _, problem := range part.Problems {
			problems = append(problems, fmt.Sprintf("worker %d: %s", part.Statistics.Worker, problem))
		}
	}
	extra, lostShare := summarizeWorkers(parts, &lags)
	extra["warmup_s"], extra["duration_s"] = source.Warmup.Seconds(), source.Duration.Seconds()
	extra["reverse_proxy"], extra[timeTableKey] = parts[0].HasReverseProxy, timetable.New(run, relaySettings, machines)
	if len(problems) > 0 {
		extra["failures"] = slices.Clone(problems[:min(len(problems), maxListedCount)])
	}
	if latest := slices.MaxFunc(parts, func(left, right *Part) int { return cmp.Compare(left.StartDelay, right.StartDelay) }); latest.StartDelay > maxStartDelay {
		problems = slices.Insert(problems, 0, fmt.Sprintf("worker %d was ready %v after the start time, expected at most %v", latest.Statistics.Worker, latest.StartDelay.Round(time.Millisecond), maxStartDelay))
	}
	problems = append(lags.listProblems(), problems...)
	evaluate := meeting.Evaluate
	if missing := listMissingWorkers(parts); len(missing) > 0 {
		evaluate = meeting.EvaluatePartial
		problems = slices.Insert(problems, 0, fmt.Sprintf("the parts of %d workers are missing, among them %v, so the checks that compare workers' records are omitted",
			len(missing), missing[:min(len(missing), maxListedCount)]))
	} else if lostShare > maxLostShare {
		problems = slices.Insert(problems, 0, fmt.Sprintf("real sockets lost %.2f%% of the packets, expected at most %v%%", lostShare*100, maxLostShare*100))
	}
	merged := report.New(report.DescribeRun(report.ModeSockets, &source, parts[0].Settings, extra), evaluate(summary))
	for _, problem := range problems[:min(len(problems), maxListedCount)] {
		merged.MarkInvalid(problem)
	}
	return merged, nil
}

func decodeSummaries(meeting *checker.Meeting, parts []*Part) (summaries []*checker.Summary, err error) {
	for _, part := range parts {
		decoded, err := checker.DecodeSummary(bytes.NewReader(part.Summary))
		if err != nil {
			return nil, fmt.Errorf("read part of worker %d: %w", part.Statistics.Worker, err)
		}
		summaries = append(summaries, decoded)
	}
	meeting.UnpackSummaries(summaries)
	return summaries, nil
}

// WriteTimeTable writes time.md to directory. merged is a result of Merge.
func WriteTimeTable(merged *report.Report, directory string) error {
	table, _ := merged.Extra[timeTableKey].(*timetable.Table)
	if err := errors.Join(os.MkdirAll(directory, 0o750), os.WriteFile(filepath.Join(directory, "time.md"), []byte(table.FormatMarkdown()), 0o600)); err != nil {
		return fmt.Errorf("write the table of times: %w", err)
	}
	return nil
}

func (part *Part) describeMachine(waits checker.Waits) timetable.Machine {
	return timetable.Machine{
		Worker: part.Statistics.Worker, Address: part.Statistics.Address, CoreCount: part.Statistics.CoreCount, ServerCount: part.Statistics.ServerCount,
		Waits: waits, Samples: part.Samples, ReadTime: part.ReadTime, RecordedBytes: part.RecordedBytes, HasFailed: len(part.Problems) > 0,
	}
}

// readParts returns at least one part, sorted by worker.
func readParts(paths []string) (parts []*Part, err error) {
	pathsByWorker := map[int]string{}
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != fileExtension {
			return err
		}
		part, err := readFile(path)
		if err != nil {
			return fmt.Errorf("read part %s: %w", path, err)
		}
		if len(parts) > 0 && part.RunID != parts[0].RunID {
			return fmt.Errorf("%s and %s are parts of different runs, expected one scenario, scale, seed, worker list and start time", pathsByWorker[parts[0].Statistics.Worker], path)
		}
		if earlier, isSeen := pathsByWorker[part.Statistics.Worker]; isSeen {
			return fmt.Errorf("%s and %s are both parts of worker %d, expected one", earlier, path, part.Statistics.Worker)
		}
		parts, pathsByWorker[part.Statistics.Worker] = append(parts, part), path
		return nil
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, visit); err != nil {
			return nil, err
		}
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("%v holds no %s file, expected the output of `bench worker`", paths, fileExtension)
	}
	slices.SortFunc(parts, func(left, right *Part) int { return cmp.Compare(left.Statistics.Worker, right.Statistics.Worker) })
	return parts, nil
}

func listMissingWorkers(parts []*Part) (missing []int) {
	for worker := range parts[0].WorkerCount {
		if !slices.ContainsFunc(parts, func(part *Part) bool { return part.Statistics.Worker == worker }) {
			missing = append(missing, worker)
		}
	}
	return missing
}

// workerFigures is a report's description of one worker.
type workerFigures struct {
	Statistics
	LateShare  float64                   `json:"late_stage_share"`
	StealShare float64                   `json:"steal_share"`
	LagP99     map[string]checker.Figure `json:"lag_p99_ms"`
}

// summarizeWorkers returns the report's figures on the testbed itself. lags is the sum over parts.
func summarizeWorkers(parts []*Part, lags *Lags) (extra map[string]any, lostShare float64) {
	var total Statistics
	var workers []workerFigures
	for _, part := range parts {
		worker := part.Statistics
		total.CPUSeconds += worker.CPUSeconds
		total.SentCount += worker.SentCount
		total.ReceivedCount += worker.ReceivedCount
		total.ClockErrorBound = max(total.ClockErrorBound, worker.ClockErrorBound)
		workers = append(workers, workerFigures{worker, part.Lags.GetLateShare(ObservedLag), sample.Sum(part.Samples...).GetTimeShare(sample.StealTime), part.Lags.getPercentiles(0.99)})
	}
	lostShare = float64(total.SentCount-total.ReceivedCount) / float64(max(total.SentCount, 1))
	slices.SortStableFunc(workers, func(left, right workerFigures) int { return cmp.Compare(right.LateShare, left.LateShare) })
	stageCount, _ := lags[ObservedLag].CountAbove(LateThreshold)
	return map[string]any{
		"worker_count":         len(workers),
		"worker_cpu_seconds":   total.CPUSeconds,
		"socket_packet_count":  total.SentCount,
		"socket_loss_share":    lostShare,
		"stage_count":          stageCount,
		"late_stage_share":     lags.GetLateShare(ObservedLag),
		"lag_p99_ms":           lags.getPercentiles(0.99),
		"clock_error_bound_ms": total.ClockErrorBound,
		"slowest_workers":      workers[:min(len(workers), maxListedCount)],
	}, lostShare
}
