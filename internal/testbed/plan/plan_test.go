package plan_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

const scenarioDirectory = "../../../scenarios"

func loadPlan(t *testing.T, name string, scale float64, seed uint64) *plan.Plan {
	t.Helper()
	loaded, err := scenario.Load(filepath.Join(scenarioDirectory, name+".yaml"))
	if err == nil {
		loaded, err = loaded.ApplyScale(scale)
	}
	if err != nil {
		t.Fatal(err)
	}
	loaded.Seed = seed
	return plan.New(loaded)
}

func isPresent(attendee plan.Attendee, elapsed time.Duration) bool {
	return attendee.Start <= elapsed && elapsed < attendee.Leave
}

func countAttendees(run *plan.Plan, isCounted func(plan.Attendee) bool) int {
	return len(slices.DeleteFunc(slices.Clone(run.Attendees), func(attendee plan.Attendee) bool { return !isCounted(attendee) }))
}

func TestPlanDependsOnlyOnItsInputs(t *testing.T) {
	first := loadPlan(t, "stale-maps", 0.05, 1)
	if !reflect.DeepEqual(first, loadPlan(t, "stale-maps", 0.05, 1)) {
		t.Error("two plans of one seed differ, expected them to be equal")
	}
	if reflect.DeepEqual(first.Attendees, loadPlan(t, "stale-maps", 0.05, 2).Attendees) {
		t.Error("seeds 1 and 2 give the same attendees, expected different ones")
	}
	if !reflect.DeepEqual(first.Turns, loadPlan(t, "stale-maps", 0.01, 1).Turns) {
		t.Error("the turns depend on the scale, expected equal turns")
	}
}

func TestAllHandsHasTheStatedPopulationAndChurn(t *testing.T) {
	run := loadPlan(t, "all-hands", 1, 1)
	isInitial := func(attendee plan.Attendee) bool { return attendee.Start < 30*time.Second }
	for name, testCase := range map[string]struct {
		isCounted           func(plan.Attendee) bool
		expected, tolerance int
	}{
		"initial":              {isInitial, 40000, 0},
		"arrived after 15s":    {func(a plan.Attendee) bool { return a.Start < 15*time.Second }, 20000, 0},
		"initial DSL in India": {func(a plan.Attendee) bool { return isInitial(a) && a.Region == 2 && a.Class == 5 }, 630, 0},
		"churn joins":          {func(a plan.Attendee) bool { return !isInitial(a) }, 1500, 6},
		"churn leaves":         {func(a plan.Attendee) bool { return a.Leave != plan.Never }, 1500, 6},
		"silent leaves":        {func(a plan.Attendee) bool { return a.IsLeaveSilent }, 750, 80},
		"in the inner half of the radius": {func(a plan.Attendee) bool {
			return isInitial(a) && a.Region == 0 && a.Site == plan.NoSite && a.Position.GetDelay(plan.Position{}) < 10*time.Millisecond
		}, 1950, 160},
	} {
		if actual := countAttendees(run, testCase.isCounted); actual < testCase.expected-testCase.tolerance || actual > testCase.expected+testCase.tolerance {
			t.Errorf("%s: count is %d, expected %d ± %d", name, actual, testCase.expected, testCase.tolerance)
		}
	}
}

func TestTurnsFollowTheSwitchRules(t *testing.T) {
	for seed := range uint64(200) {
		run := loadPlan(t, "starved-region", 0.0001, seed)
		for index, turn := range run.Turns[1:] {
			previous := run.Turns[index]
			length := turn.Start - previous.Start
			if length < 10*time.Second || length > 30*time.Second || turn.Speaker == previous.Speaker {
				t.Fatalf("seed %d: turn %+v follows %+v, expected another speaker after 10s to 30s", seed, turn, previous)
			}
			if !run.IsTalking(previous.Speaker, turn.Start+time.Second-1) || run.IsTalking(previous.Speaker, turn.Start+time.Second) || run.IsTalking(turn.Speaker, turn.Start-1) {
				t.Fatalf("seed %d: turns %+v and %+v do not overlap for exactly 1s", seed, previous, turn)
			}
		}
		second := run.Turns[run.GetTurnIndex(run.Scenario.Warmup)+2]
		if region := run.Speakers[second.Speaker].Region; region != 2 {
			t.Fatalf("seed %d: the second measured turn is in region %d, expected 2, which has the longest link", seed, region)
		}
	}
}

func TestSwitchEventsStartTurns(t *testing.T) {
	run := loadPlan(t, "rescue-storm", 0.001, 4)
	for _, second := range []time.Duration{70, 73, 76, 79, 120} {
		if turn := run.Turns[run.GetTurnIndex(second*time.Second)]; turn.Start != second*time.Second {
			t.Errorf("the turn at %v started at %v, expected at that time", second*time.Second, turn.Start)
		}
	}
}

func TestJoinAndLeaveEventsChangeThePopulation(t *testing.T) {
	run := loadPlan(t, "opening", 0.1, 3)
	for elapsed, expected := range map[time.Duration]float64{25 * time.Second: 400, 50 * time.Second: 2200, 109 * time.Second: 4000, 115 * time.Second: 3340, 121 * time.Second: 2680} {
		if actual := countAttendees(run, func(attendee plan.Attendee) bool { return isPresent(attendee, elapsed) }); math.Abs(float64(actual)-expected) > 12 {
			t.Errorf("%d attendees are present at %v, expected %v ± 12", actual, elapsed, expected)
		}
	}
}

func TestSiteSelectionTakesWholeSites(t *testing.T) {
	run := loadPlan(t, "stale-maps", 0.1, 6)
	event := &run.Events[2]
	if len(event.Targets) < 55 || len(event.Targets) > 85 {
		t.Errorf("target count is %d, expected 10%% of about 600, rounded up to whole sites", len(event.Targets))
	}
	for _, target := range event.Targets {
		for _, member := range run.Sites[run.Attendees[target.Attendee].Site].Attendees {
			if attendee := run.Attendees[member]; attendee.Class != 1 || isPresent(attendee, event.Start) {
				t.Fatalf("attendee %+v of a selected site is present, expected a branch attendee that has left", attendee)
			}
		}
	}
}

func TestTopUploaderCountIsIndependentOfWorkerCount(t *testing.T) {
	run := loadPlan(t, "rescue-storm", 0.1, 4)
	event := &run.Events[3]
	const workerCount = 100
	var all []plan.Upload
	byWorker := make([][]plan.Upload, workerCount)
	for index, attendee := range run.Attendees {
		if upload := (plan.Upload{Attendee: index, SentBytes: int64(index)}); isPresent(attendee, event.Start) {
			all, byWorker[index%workerCount] = append(all, upload), append(byWorker[index%workerCount], upload)
		}
	}
	targets := run.SelectTopUploaders(event, all)
	if len(targets) < 20 || len(targets) > 21 {
		t.Fatalf("target count is %d, expected 2%% of about 1000", len(targets))
	}
	for _, upload := range all {
		isTarget := slices.ContainsFunc(targets, func(target plan.Target) bool { return target.Attendee == upload.Attendee })
		if expected := run.Attendees[upload.Attendee].Region == 1 && upload.Attendee >= targets[len(targets)-1].Attendee; isTarget != expected {
			t.Errorf("upload %+v is selected: %t, expected %t", upload, isTarget, expected)
		}
	}
	localCount := 0
	for _, uploads := range byWorker {
		localCount += len(run.SelectLocalTopUploaders(event, uploads, func(attendee int) int { return attendee % workerCount }))
	}
	if localCount != len(targets) {
		t.Errorf("%d workers select %d attendees, expected %d", workerCount, localCount, len(targets))
	}
}

func TestGetElapsedInvertsReadClock(t *testing.T) {
	for _, attendee := range loadPlan(t, "all-hands", 0.01, 1).Attendees {
		elapsed := attendee.Start + 3*time.Hour
		reading := attendee.Clock.ReadClock(elapsed)
		if actual := attendee.Clock.GetElapsed(reading); (actual-elapsed).Abs() > 2 || attendee.Clock.ReadClock(actual) < reading {
			t.Fatalf("%+v: GetElapsed(ReadClock(%d)) = %d, expected the same within 2ns and not early", attendee.Clock, elapsed, actual)
		}
	}
}

// FuzzScenarioToPlan checks that any file gives an error or a consistent plan.
func FuzzScenarioToPlan(f *testing.F) {
	base, err := os.ReadFile(filepath.Join(scenarioDirectory, "all-hands.yaml"))
	if err != nil {
		f.Fatal(err)
	}
	base = bytes.Replace(base, []byte("events: []"), nil, 1)
	for _, name := range []string{"opening", "stale-maps", "rescue-storm", "unreliable-peers", "server-faults"} {
		data, err := os.ReadFile(filepath.Join(scenarioDirectory, name+".yaml"))
		if err != nil {
			f.Fatal(err)
		}
		_, events, _ := bytes.Cut(data, []byte("events:"))
		f.Add(bytes.Replace(slices.Concat(base, []byte("events:"), events), []byte("duration: 2m"), []byte("duration: 3m"), 1))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if bytes.Contains(bytes.ToLower(data), []byte("extends")) {
			t.Skip("a generated path must not be opened")
		}
		parsed, err := scenario.Parse("fuzz.yaml", data)
		if err != nil {
			return
		}
		scaled, err := parsed.ApplyScale(0.002)
		if err != nil {
			t.Fatal(err)
		}
		run := plan.New(scaled)
		for index, attendee := range run.Attendees {
			if attendee.Leave < attendee.Start || attendee.Site != plan.NoSite && run.Sites[attendee.Site].Attendees[attendee.SiteHostIndex] != index {
				t.Fatalf("attendee %d is %+v, expected Leave from Start on and membership of its site", index, attendee)
			}
		}
	})
}
