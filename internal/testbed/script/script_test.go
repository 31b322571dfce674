package script_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/script"
)

// The servers are hosts 0 to 3, the speaker is host 4, and the attendees are hosts 5 to 7.
const baseScenario = `extends: home-day.yaml
warmup: 40s
churn: {per_minute: 0%}
regions:
  - {name: a, attendees: 3, speakers: 1, servers: 2, diameter: 0, class_shares: {cable: 100%}}
  - {name: b, attendees: 0, servers: 1, diameter: 0}
  - {name: c, attendees: 0, servers: 1, diameter: 0}
backbone: {default: {delay: 50ms}}
events:
`

// getSentBytes ranks hosts 0 and 5 highest in total, and hosts 1 and 6 highest in any window.
func getSentBytes(host int, at time.Duration) int64 {
	switch host {
	case 0, 5:
		return 1e9
	case 1, 6:
		return at.Milliseconds()
	default:
		return 0
	}
}

func describeAction(action script.Action) string {
	details := map[script.Kind]string{
		script.Start: "start", script.ChangeAddress: "move", script.SaveDisk: "save",
		script.Stop:           fmt.Sprint("stop ", action.IsSilent),
		script.SetPaused:      fmt.Sprint("pause ", action.IsOn),
		script.SetIsolated:    fmt.Sprint("isolate ", action.IsOn),
		script.SetAccess:      fmt.Sprint("access ", action.Access.Uplink, action.Access.Queue),
		script.SetMisbehavior: fmt.Sprintf("mode %q", action.Mode),
		script.RestoreDisk:    fmt.Sprint("restore ", action.Disk),
		script.SetBackbone:    fmt.Sprint("backbone ", action.Regions, action.Backbone.Delay),
		script.SetPartitioned: fmt.Sprint("partition ", action.Regions, action.IsOn),
	}
	return fmt.Sprintf("%v %d %s", action.At.Seconds(), action.Host, details[action.Kind])
}

func TestEventsBecomeActions(t *testing.T) {
	const top = "select: {count: 1, order: top_uploaders}"
	for _, testCase := range []struct{ events, expected []string }{
		{
			[]string{"at: 0s, action: degrade, for: 4s, uplink: 1kbps, " + top, "at: 2s, action: degrade, for: 4s, queue: 1s, " + top},
			[]string{"40 6 access 1000 200ms", "42 6 access 1000 1s", "44 6 access 5000000 1s", "46 6 access 5000000 200ms"},
		},
		{
			[]string{"at: 0s, action: pause, for: 4s, " + top, "at: 2s, action: pause, for: 4s, " + top, "at: 7s, action: change_address, " + top},
			[]string{"40 6 pause true", "46 6 pause false", "47 6 move"},
		},
		{
			[]string{"at: 0s, action: pause, for: 4s, " + top, "at: 2s, action: leave, " + top},
			[]string{"40 6 pause true", "42 6 stop true"},
		},
		{
			[]string{"at: 0s, action: misbehave, for: 2s, mode: greedy, " + top, "at: 2s, action: misbehave, for: 1s, mode: corrupt, " + top},
			[]string{`40 6 mode "greedy"`, `42 6 mode ""`, `42 6 mode "corrupt"`, `43 6 mode ""`},
		},
		{
			[]string{"at: 0s, action: kill_server, for: 5s, disk: old, server: {region: a, index: busiest}", "at: 1s, action: pause_server, for: 9s, server: {region: a, index: 1}"},
			[]string{"10 0 save", "10 1 save", "40 1 stop true", "40 1 restore old", "45 1 start"},
		},
		{
			[]string{"at: 0s, action: restart_speaker, for: 2s", "at: 5s, action: isolate_server, server: {region: c, index: 0}"},
			[]string{"40 4 stop true", "42 4 start", "45 3 isolate true"},
		},
		{
			[]string{"at: 0s, action: partition, for: 2s, regions: [a, b]", "at: 1s, action: degrade_backbone, for: 2s, between: [c, a], delay: 1s"},
			[]string{
				"40 -1 partition [0 2] true", "40 -1 partition [1 2] true", "41 -1 backbone [0 2] 1s",
				"42 -1 partition [0 2] false", "42 -1 partition [1 2] false", "43 -1 backbone [0 2] 50ms",
			},
		},
	} {
		parsed, err := scenario.Parse("../../../scenarios/test.yaml", []byte(baseScenario+"- {"+strings.Join(testCase.events, "}\n- {")+"}"))
		if err != nil {
			t.Fatal(err)
		}
		var actual []string
		initialStartCount := 0
		for _, action := range script.New(plan.New(parsed), script.Config{GetSentBytes: getSentBytes}).Advance(time.Hour) {
			if action.Event == script.NoEvent && action.Kind == script.Start {
				initialStartCount++
			} else {
				actual = append(actual, describeAction(action))
			}
		}
		if !slices.Equal(actual, testCase.expected) || initialStartCount != 8 {
			t.Errorf("%q gave %d initial starts and %q, expected 8 and %q", testCase.events, initialStartCount, actual, testCase.expected)
		}
	}
}
