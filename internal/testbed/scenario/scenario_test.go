package scenario_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
)

const scenarioDirectory = "../../../scenarios"

// parseDerived parses a file that extends all-hands and has text from line 2 on.
func parseDerived(text string) (*scenario.Scenario, error) {
	return scenario.Parse(filepath.Join(scenarioDirectory, "test.yaml"), []byte("extends: all-hands.yaml\n"+text))
}

func listScenarioFiles(t testing.TB) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(scenarioDirectory, "*.yaml"))
	if err != nil || len(paths) < 10 {
		t.Fatalf("found %d scenario files and error %v, expected at least 10 files", len(paths), err)
	}
	return paths
}

func TestLoadReadsEveryShippedScenario(t *testing.T) {
	for _, path := range listScenarioFiles(t) {
		loaded, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if loaded.Name+".yaml" != filepath.Base(path) {
			t.Errorf("%s has name %q, expected the file name", path, loaded.Name)
		}
	}
}

func TestLoadResolvesUnitsNamesAndInheritance(t *testing.T) {
	loaded, err := scenario.Load(filepath.Join(scenarioDirectory, "starved-region.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	for name, pair := range map[string][2]any{
		"own key":         {loaded.Seed, uint64(9)},
		"parent's key":    {loaded.AccessClasses[4].Uplink, scenario.Rate(500_000)},
		"ancestor's key":  {loaded.Media.Main, scenario.Video{Bitrate: 1_200_000, FramesPerSecond: 30, KeyFrameInterval: 2 * time.Second, KeyFrameRatio: 8}},
		"class shares":    {loaded.Regions[2].ClassShares, []float64{0.01, 0, 0.05, 0.88, 0.06}},
		"default shares":  {loaded.Regions[0].ClassShares, []float64{0.08, 0.25, 0.3, 0.3, 0.07}},
		"reverse link":    {loaded.Backbone[1][0], scenario.Link{Delay: 43 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.001, LossBurst: 1, Bandwidth: 1e9}},
		"default link":    {loaded.Backbone[0][2].Delay, 100 * time.Millisecond},
		"NAT":             {loaded.AccessClasses[4].NAT, scenario.NATSymmetric},
		"churn and clock": {[]any{loaded.Churn, loaded.Clock}, []any{scenario.Churn{PerMinute: 0.03, SilentShare: 0.5}, scenario.Clock{Offset: 5 * time.Second, DriftPPM: 100}}},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s is %+v, expected %+v", name, pair[0], pair[1])
		}
	}
}

func TestParseTreatsEquivalentSpellingsAlike(t *testing.T) {
	expected, err := parseDerived("speaker_access: {uplink: 1500kbps, downlink: 1Gbps, delay: 90ms, loss: 0.5%}\n")
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		"speaker_access: {uplink: 1.5 Mbps, downlink: 1000mbps, delay: 90 ms, loss: 0.5 %}\n",
		"Speaker_Access:\r\n  Uplink: '1500Kbps'\r\n  downlink: 1Gbps\r\n\r\n  delay: 0.09s\r\n  loss: 0.5%\r\n---\r\n",
		"speaker_access: {<<: [{uplink: 1kbps, delay: 90ms}, {delay: 1s}], uplink: 1500kbps, downlink: 1Gbps, loss: 0.5%}\nevents:\n",
	} {
		if actual, err := parseDerived(text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q gave %+v and error %v, expected %+v", text, actual, err, expected)
		}
	}
}

func TestParseErrorsNameTheLineAndValue(t *testing.T) {
	const event = "events:\n- {at: 1s, action: switch_speaker}\n- {at: 1s, action: "
	for text, expected := range map[string]string{
		"seed: 1\nwarmpu: 1s": `test.yaml:3: key "warmpu" is unknown`,
		"seed: 1\nseed: 2":    `test.yaml:3: key "seed" repeats line 2`,
		"warmup: 60":          `test.yaml:2: warmup is "60", expected a duration`,
		"churn:\n  per_minute: 3%\n  silent: 130%":                                 `test.yaml:4: churn.silent is "130%", expected 0% to 100%`,
		"churn: {per_minute: 0.03}":                                                `churn.per_minute is "0.03", expected 0% to`,
		"churn: {per_minute: NaN%}":                                                `churn.per_minute is "NaN%"`,
		"speaker_access: {uplink: 1MBps, downlink: 1Mbps}":                         `speaker_access.uplink is "1MBps", expected a rate`,
		"speaker_access: {uplink: 1Mbps}":                                          `test.yaml:2: speaker_access.downlink is missing`,
		"clock: &a {<<: *a}":                                                       `test.yaml:2: clock: merge key refers to a mapping, expected a mapping nested at most`,
		"regions: [{name: a, attendees: 1, servers: 2, diameter: 0}]":              `regions have 0 speakers`,
		"regions: [{name: ../a, attendees: 1, servers: 2, diameter: 0}]":           `regions[0].name is "../a"`,
		"regions: [{name: a, attendees: 1, speakers: 1, servers: 2, diameter: 0}]": `all-hands.yaml:17: backbone.links[0].between[0] is "north-america", expected one of: a`,
		"access_classes: [{name: a, share: 90%, uplink: 1Mbps, downlink: 1Mbps}]":  `add up to 90%, expected 100%`,
		"seed: 1\n---\nseed: 2":                                                    `test.yaml:3: a second YAML document`,
		"events: [{at: 3m, action: switch_speaker}]":                               `events[0].at is "3m", expected a duration from 0s to 2m0s`,
		event + "explode}":                                                         `test.yaml:4: events[1].action is "explode"`,
		event + "pause, select: {share: 1%}, disk: old}":                           `test.yaml:4: key "events[1].disk" is unknown`,
		event + "pause, select: {share: 1%, count: 2}}":                            `has both share and count`,
		event + "leave, select: {class: dsl, order: sites}}":                       `no selected class has a site`,
		event + "degrade, select: {count: 1}}":                                     `changes nothing`,
		event + "kill_server, server: {region: india, index: 3}}":                  `server.index is "3", expected an integer from 0 to 2`,
		event + "degrade_backbone, between: [india, india], loss: 1%}":             `expected two different regions`,
		event + "join, count: 2000000}":                                            `expected at most 2000000`,
		"#" + strings.Repeat("x", 2<<20):                                           `size exceeds the limit`,
	} {
		if _, err := parseDerived(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.200q gave error %v, expected one that contains %q", text, err, expected)
		}
	}
}

func TestLoadRejectsExtendsCycle(t *testing.T) {
	directory := t.TempDir()
	for index := range 2 {
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d.yaml", index)), fmt.Appendf(nil, "extends: %d.yaml\n", 1-index), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := scenario.Load(filepath.Join(directory, "0.yaml")); err == nil || !strings.Contains(err.Error(), "1.yaml:1: extends") {
		t.Errorf("error is %v, expected one about line 1 of 1.yaml", err)
	}
}

func TestApplyScaleRoundsAttendeeCountsUp(t *testing.T) {
	original, err := parseDerived("events:\n- {at: 1s, action: join, count: 100}\n- {at: 2s, action: leave, select: {count: 15}}\n- {at: 3s, action: switch_speaker, count: 4, interval: 1s}")
	if err != nil {
		t.Fatal(err)
	}
	scaled, err := original.ApplyScale(0.07)
	if err != nil {
		t.Fatal(err)
	}
	actual := []int{scaled.Regions[0].AttendeeCount, scaled.Regions[0].SpeakerCount, scaled.Events[0].Count, scaled.Events[1].Select.Count, scaled.Events[2].Count, original.Events[0].Count}
	if expected := []int{910, 5, 7, 2, 4, 100}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("counts are %v, expected %v", actual, expected)
	}
	for _, scale := range []float64{0, -1, 999} {
		if _, err := original.ApplyScale(scale); err == nil {
			t.Errorf("ApplyScale(%v) succeeded, expected an error", scale)
		}
	}
}

func TestInvalidProcessStallIsRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		"scope: rack, min: 1s, max: 1s": `process_stalls[0].scope is "rack"`,
		"scope: page, min: 2s, max: 1s": `process_stalls[0].max is "1s", expected a duration from 2s`,
	} {
		if _, err := parseDerived("process_stalls: [{share: 1%, interval: 1s, " + keys + "}]"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %q", keys, err, expected)
		}
	}
}
