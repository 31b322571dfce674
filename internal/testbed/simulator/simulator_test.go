package simulator_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

func loadScenario(tb testing.TB, path string, scale float64, overrides simulator.Overrides) *scenario.Scenario {
	tb.Helper()
	source, err := scenario.Load(path)
	if err == nil {
		source, err = source.ApplyScale(scale)
	}
	if err == nil {
		source, err = overrides.ApplyTo(source)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return source
}

func newOptions(source *scenario.Scenario) simulator.Options {
	options := simulator.Options{Plan: plan.New(source), Settings: settings.GetDefaults()}
	options.Settings.Layout.ThumbnailCount = source.Media.ThumbnailCount
	return options
}

// newQuietOptions returns a meeting of a few attendees without events.
func newQuietOptions(t *testing.T, duration time.Duration) simulator.Options {
	t.Helper()
	source := loadScenario(t, "testdata/events.yaml", 0.03, simulator.Overrides{Duration: duration})
	source.Events, source.Churn = nil, scenario.Churn{}
	return newOptions(source)
}

func runSimulation(tb testing.TB, options simulator.Options) *simulator.Outcome {
	tb.Helper()
	outcome, err := simulator.Run(tb.Context(), options)
	if err != nil {
		tb.Fatal(err)
	}
	if len(outcome.Warnings) > 0 || outcome.Cost.LatePacketCount > 0 {
		tb.Errorf("warnings are %q and %d packets arrived late, expected none", outcome.Warnings, outcome.Cost.LatePacketCount)
	}
	return outcome
}

func TestResultDependsOnTheSeedAndNotOnTheWorkerCount(t *testing.T) {
	t.Parallel()
	encodeResult := func(seed uint64, workerCount int) []byte {
		source := loadScenario(t, "testdata/events.yaml", 1, simulator.Overrides{})
		source.Seed = seed
		options := newOptions(source)
		if options.WorkerCount = workerCount; workerCount > 1 {
			options.ReportProgress = func(simulator.Progress) {}
		}
		outcome := runSimulation(t, options)
		if outcome.Cost.ShardCount < 4 || outcome.Result.CountViolations() > 0 {
			t.Errorf("seed %d has %d shards and the violations %v, expected at least 4 and none", seed, outcome.Cost.ShardCount, outcome.Result.Examples)
		}
		encoded, err := json.Marshal([]any{outcome.Result, outcome.Cost.PacketCount, outcome.Cost.EventCount})
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	expected := encodeResult(1, 1)
	if !bytes.Equal(encodeResult(1, 5), expected) {
		t.Error("5 workers give another result than 1, expected the same")
	}
	if bytes.Equal(encodeResult(2, 2), expected) {
		t.Error("seeds 1 and 2 give the same result, expected different ones")
	}
}

func getDiskBytes(target *simulator.Node) (total int64) {
	for _, file := range target.GetDisk().ExecuteRequest(&node.DiskRequest{Operation: node.DiskList}).Files {
		total += file.SizeBytes
	}
	return total
}

// observeUpload adds faults that store what host sends from start to end.
func observeUpload(options *simulator.Options, host int, start, end time.Duration) *int64 {
	sentBytes := new(int64)
	for sign, at := range map[int64]time.Duration{-1: start, 1: end} {
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
			*sentBytes += sign * simulation.GetNode(host).GetHost().GetUploadedBytes()
		}})
	}
	return sentBytes
}

func TestEventsReachTheirNodes(t *testing.T) {
	options := newOptions(loadScenario(t, "testdata/events.yaml", 0.2, simulator.Overrides{}))
	run, margin := options.Plan, time.Millisecond
	findEvent := func(action scenario.Action) plan.Event {
		return run.Events[slices.IndexFunc(run.Events, func(event plan.Event) bool { return event.Action == action })]
	}
	pause, kill, restart, move := findEvent(scenario.ActionPause), findEvent(scenario.ActionKillServer), findEvent(scenario.ActionRestartSpeaker), findEvent(scenario.ActionChangeAddress)
	silentUploads, laterUploads := map[scenario.Action]*int64{}, map[scenario.Action]*int64{}
	for event, host := range map[*plan.Event]int{&pause: run.GetAttendeeHost(pause.Targets[0].Attendee), &kill: run.GetServerHost(0, 1), &restart: run.GetSpeakerHost(restart.Speaker)} {
		silentUploads[event.Action] = observeUpload(&options, host, event.Start+200*margin, event.End)
		laterUploads[event.Action] = observeUpload(&options, host, event.End, event.End+time.Second)
	}
	var diskBytes []int64
	var addresses []string
	for _, offset := range []time.Duration{-margin, margin} {
		options.Faults = append(options.Faults, simulator.Fault{At: kill.Start + offset, Apply: func(simulation *simulator.Simulation) {
			diskBytes = append(diskBytes, getDiskBytes(simulation.GetNode(run.GetServerHost(0, 1))))
		}}, simulator.Fault{At: move.Start + offset, Apply: func(simulation *simulator.Simulation) {
			address, _ := simulation.GetNode(run.GetAttendeeHost(move.Targets[0].Attendee)).GetHost().GetLocalAddress()
			addresses = append(addresses, address.String())
		}})
	}
	runSimulation(t, options)
	for action, sentBytes := range silentUploads {
		if *sentBytes != 0 || *laterUploads[action] == 0 {
			t.Errorf("%s: the node sent %d bytes meanwhile and %d afterwards, expected 0 and more", action, *sentBytes, *laterUploads[action])
		}
	}
	if diskBytes[0] == 0 || diskBytes[1] != 0 {
		t.Errorf("disk bytes before and after kill_server are %v, expected some and 0", diskBytes)
	}
	if addresses[0] == addresses[1] {
		t.Errorf("address is %s before and after change_address, expected a new one", addresses[0])
	}
}

// The recording is read from the simulated disks, so damage that the relay cannot repair must show.
func TestLossOfAllRecordingsIsAViolation(t *testing.T) {
	options := newQuietOptions(t, 2*time.Second)
	for host := range options.Plan.Servers {
		options.Faults = append(options.Faults, simulator.Fault{At: options.Plan.End + 2900*time.Millisecond, Apply: func(simulation *simulator.Simulation) {
			simulation.GetNode(host).GetDisk().RestoreSnapshot(nil)
			simulation.GetNode(host).GetDisk().IsFull = true // Otherwise the server writes its open segment again from memory.
		}})
	}
	if violations := runSimulation(t, options).Result.Violations; violations["saved_chunk_lost"] == 0 {
		t.Errorf("violations are %v, expected saved_chunk_lost", violations)
	}
}

func TestSpareSpeakerSupersedesTheFirstProgram(t *testing.T) {
	options := newQuietOptions(t, 3*time.Second)
	first, spare := options.Plan.GetSpeakerHost(1), options.Plan.GetHostCount()
	states := map[int]speaker.State{}
	options.SpareSpeakers, options.WorkerCount = []int{1}, 1
	options.Faults = []simulator.Fault{{At: 4 * time.Second, Apply: func(simulation *simulator.Simulation) { simulation.GetNode(spare).Start() }}}
	for _, host := range []int{first, spare} {
		options.Faults = append(options.Faults, simulator.Fault{At: 7 * time.Second, Apply: func(simulation *simulator.Simulation) {
			simulation.GetNode(host).PostTask(func(now clock.Instant, machine any) {
				if program, isSpeaker := machine.(*speaker.Speaker); isSpeaker {
					states[host] = program.GetStatus(now).State
				}
			})
		}})
	}
	if runSimulation(t, options); states[first] != speaker.Superseded || states[spare] != speaker.Connected {
		t.Errorf("states are %v and %v, expected superseded and connected", states[first], states[spare])
	}
}

func TestLogHasSimulatedTimeAndOnlyTheSelectedNodes(t *testing.T) {
	var output bytes.Buffer
	options := newQuietOptions(t, time.Second)
	options.Logger, options.LogNodes = slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelDebug})), regexp.MustCompile("^server-south-")
	runSimulation(t, options)
	pattern := regexp.MustCompile(`^level=.* node=server-south-\d.* at=\d`)
	for line := range strings.SplitSeq(strings.TrimSpace(output.String()), "\n") {
		if !pattern.MatchString(line) {
			t.Fatalf("log line is %q, expected a match of %v", line, pattern)
		}
	}
}

func TestOverridesKeepOneRegionAndDropLaterEvents(t *testing.T) {
	source := loadScenario(t, "../../../scenarios/opening.yaml", 1, simulator.Overrides{Region: "india", Warmup: 5 * time.Second, Duration: time.Minute})
	if len(source.Events) != 1 || source.Events[0].Count != 6300 || source.Warmup != 5*time.Second {
		t.Errorf("events are %+v after a warmup of %v, expected one join of 6300 after 5s", source.Events, source.Warmup)
	}
	run := plan.New(source)
	if slices.ContainsFunc(run.Attendees, func(attendee plan.Attendee) bool { return attendee.Region != 2 }) || len(run.Speakers) != 12 {
		t.Errorf("plan has attendees outside india or %d speakers, expected none and 12", len(run.Speakers))
	}
	if _, err := (simulator.Overrides{Region: "mars"}).ApplyTo(source); err == nil || !strings.Contains(err.Error(), `"india"`) {
		t.Errorf("error is %v, expected one that lists the regions", err)
	}
}

func TestAttendeesWaitUntilTheScenarioGoesLive(t *testing.T) {
	t.Parallel()
	const goLiveSecond = 3
	source := newQuietOptions(t, 12*time.Second).Plan.Scenario
	source.GoLiveAt = new(goLiveSecond * time.Second)
	result := runSimulation(t, newOptions(source)).Result
	if total := result.Total; result.CountViolations() > 0 || !(total.AudioOnTime > 0.95 && total.PictureOnTime > 0.9) {
		t.Errorf("violations are %v, with %v of the audio and %v of the picture on time, expected none, 0.95 and 0.9",
			result.Examples, total.AudioOnTime, total.PictureOnTime)
	}
	for _, point := range result.TotalTimeline {
		if (point.DeliveredBytes > 0) != (point.Second >= goLiveSecond) {
			t.Errorf("second %d has %d delivered bytes, expected some from second %d on", point.Second, point.DeliveredBytes, goLiveSecond)
		}
	}
	if _, err := (simulator.Overrides{Duration: time.Second}).ApplyTo(source); err == nil || !strings.Contains(err.Error(), "go_live_at") {
		t.Errorf("a duration of 1s returned %v, expected an error that names go_live_at", err)
	}
}
