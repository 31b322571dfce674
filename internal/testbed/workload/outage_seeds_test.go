package workload_test

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/testutil"
	"example.com/meshrelay/internal/testbed/workload"
)

func TestOutageSeedsDrawValidScenariosOfEachKind(t *testing.T) {
	counts := map[string]int{"fallback_region: remote": 0, "nat: udp_blocked, site": 0, "link: 1kbps": 0, "loss: 100%": 0}
	for offset := range uint64(100) {
		text := workload.Draw(workload.FirstOutageSeed + offset).FormatScenario()
		_, err := scenario.Parse("workload.yaml", []byte(text))
		testutil.CheckNoError(t, err)
		for fragment := range counts {
			counts[fragment] += min(strings.Count(text, fragment), 1)
		}
	}
	for fragment, count := range counts {
		if count < 20 {
			t.Errorf("%d of 100 scenarios have %q, expected at least 20", count, fragment)
		}
	}
}
