package workload_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/workload"
)

func TestDrawnWorkloadsAreValidScenariosOfEverySize(t *testing.T) {
	largeCount, actions := 0, map[scenario.Action]bool{}
	for seed := range uint64(500) {
		text := workload.Draw(seed).FormatScenario()
		parsed, err := scenario.Parse("workload.yaml", []byte(text))
		if err != nil || text != workload.Draw(seed).FormatScenario() {
			t.Fatalf("seed %d gives the error %v, expected none and the same file each time:\n%s", seed, err, text)
		}
		if parsed.Regions[0].AttendeeCount > 5000 {
			largeCount++
		}
		for _, event := range parsed.Events {
			if actions[event.Action] = true; event.At+event.For+25*time.Second > parsed.Duration {
				t.Errorf("seed %d has %+v and lasts %v, expected 25 s after it", seed, event, parsed.Duration)
			}
		}
	}
	if largeCount != 50 || len(actions) != 11 {
		t.Errorf("500 seeds give %d workloads of over 5,000 attendees and the actions %v, expected 50 and 11 actions", largeCount, actions)
	}
}

func TestDrawnWorkloadsHavePagesUnderEachFaultOfAWholeRegion(t *testing.T) {
	faultCounts := map[scenario.Action]int{}
	for seed := range uint64(100) {
		parsed, err := scenario.Parse("workload.yaml", []byte(workload.Draw(seed).FormatScenario()))
		if err != nil {
			t.Fatal(err)
		}
		eventCounts := map[scenario.Action]int{}
		for _, event := range parsed.Events {
			eventCounts[event.Action]++
			isReload := event.Action == scenario.ActionLeave && event.Select.Count > 0
			if parsed.BrowserShare > 0 && (isReload || eventCounts[event.Action] == parsed.Regions[0].ServerCount) {
				faultCounts[event.Action]++
			}
		}
	}
	for _, action := range []scenario.Action{scenario.ActionPauseServer, scenario.ActionKillServer, scenario.ActionLeave} {
		if faultCounts[action] < 5 {
			t.Errorf("%d of 100 workloads have pages and %v in the whole region, expected at least 5", faultCounts[action], action)
		}
	}
}

func TestDrawnWorkloadsHaveAQuarterThatCannotUpload(t *testing.T) {
	var shares []float64
	for seed := range uint64(100) {
		parsed, err := scenario.Parse("workload.yaml", []byte(workload.Draw(seed).FormatScenario()))
		if err != nil {
			t.Fatal(err)
		}
		for _, class := range parsed.AccessClasses {
			if class.IsReceiveOnly {
				shares = append(shares, class.Share)
			}
		}
	}
	if len(shares) < 20 || slices.Max(shares) < 0.24 {
		t.Errorf("100 workloads have classes without upload with the shares %v, expected at least 20 and one of 25%%", shares)
	}
}

func TestOnlyNewSeedsDrawStallsPolicersAndLargeOfficesOnWiFi(t *testing.T) {
	for firstSeed, isExpected := range map[uint64]bool{workload.FirstStallSeed - 100: false, workload.FirstStallSeed: true} {
		isDrawn := map[string]bool{}
		for seed := firstSeed; seed < firstSeed+100; seed++ {
			parsed, err := scenario.Parse("workload.yaml", []byte(workload.Draw(seed).FormatScenario()))
			if err != nil {
				t.Fatalf("seed %d gives the error %v, expected none", seed, err)
			}
			for _, stall := range parsed.ProcessStalls {
				isDrawn[string(stall.Scope)] = true
			}
			for _, class := range parsed.AccessClasses {
				isDrawn["policer"] = isDrawn["policer"] || class.UDPRate > 0
				isDrawn["office"] = isDrawn["office"] || class.Site.Size > 1000 && class.Stall.Duration > 0
			}
		}
		for _, name := range []string{"page", "machine", "server", "policer", "office"} {
			if isDrawn[name] != isExpected {
				t.Errorf("100 seeds from %d have %s: %t, expected %t", firstSeed, name, isDrawn[name], isExpected)
			}
		}
	}
}

// Links that take longer than the deadline fail whatever the audience and the faults are.
func TestFailingWorkloadShrinksToItsCause(t *testing.T) {
	t.Parallel()
	failing := workload.DrawWithAgents(9)
	failing.AttendeeCount, failing.Classes = 60, slices.Repeat(failing.Classes[:1], 2)
	failing.Classes[1].Delay = 600 * time.Millisecond
	failing.Events = []workload.Event{{Start: 0, End: 1, Keys: "action: change_address, select: {share: 2%}"}}
	shrunk, err := failing.Shrink(t.Context(), simulator.Options{Settings: settings.GetDefaults()}, "due_audio")
	if err != nil {
		t.Fatal(err)
	}
	actual := fmt.Sprint(shrunk.AttendeeCount, len(shrunk.Classes), len(shrunk.Events), shrunk.Classes[0].Delay)
	if expected := "30 1 0 600ms"; actual != expected {
		t.Errorf("the attendees, classes, events and delay are %s, expected %s:\n%s", actual, expected, shrunk.FormatScenario())
	}
}
