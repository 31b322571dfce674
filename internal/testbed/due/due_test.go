package due_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/due"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

// describeLevels names the highest level that all attendees of each class are due in the first region.
func describeLevels(t *testing.T, text string, sinceWarmup time.Duration) string {
	t.Helper()
	source, err := scenario.Parse("../../../scenarios/test.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	var descriptions []string
	for class, quality := range due.NewModel(plan.New(source)).GetQualities(source.Warmup + sinceWarmup)[0] {
		levelCount, levels := 0, []stripe.Level{stripe.AudioLevel, stripe.PictureLevel, stripe.ThumbnailLevel, stripe.FullLevel}
		for levelCount < len(levels) && quality.GetShare(levels[levelCount]) == 1 {
			levelCount++
		}
		level := [...]string{"nothing", "audio", "picture", "thumbnails", "main"}[levelCount]
		descriptions = append(descriptions, fmt.Sprint(source.AccessClasses[class].Name, " ", level))
	}
	return strings.Join(descriptions, ", ")
}

func TestDueLevelsOfScenarios(t *testing.T) {
	const blocked = "extends: one-megabit.yaml\naccess_classes: [{name: proxy, share: 100%, uplink: 9Mbps, downlink: 9Mbps, nat: udp_blocked}]\n"
	for _, testCase := range []struct {
		text     string
		second   time.Duration
		expected string
	}{
		{"extends: all-hands.yaml", 0, "office main, branch main, fibre-open main, fibre main, cable main, dsl main, mobile main, proxy main"},
		{"extends: one-megabit.yaml", 0, "fibre picture, dsl picture"},
		{"extends: thin-opening.yaml", 45, "open main, cable main, dsl main, mobile main, proxy main"},
		{"extends: not-a-lan.yaml", 0, "vpn main, shop main, slow picture, open main, fibre main"},
		// 60% of 50 kbit/s is half of the audio, and the floor pays for 460 of 6,000.
		{"extends: uplink-outage.yaml", 3, "open nothing, cable nothing, dsl nothing, mobile nothing, proxy audio"},
		{"extends: downlink-outage.yaml", 5, "office picture, branch picture, fibre-open picture, fibre picture, cable picture, dsl picture, mobile picture, proxy picture"},
		// The floor is 18 Mbit/s for 1,000, whose audio needs 60, and 16.1 for 50, whose picture needs 12.4.
		{blocked, 0, "proxy nothing"},
		{strings.Replace(blocked, "nat: udp_blocked", "can_upload: true", 1), 0, "proxy main"},
		{strings.Replace(blocked, "nat: udp_blocked", "can_upload: false", 1), 0, "proxy nothing"},
		{blocked + "regions: [{name: europe, attendees: 50, speakers: 12, servers: 3, diameter: 30ms}]", 0, "proxy picture"},
	} {
		if actual := describeLevels(t, testCase.text, testCase.second*time.Second); actual != testCase.expected {
			t.Errorf("%q is due %q at second %d, expected %q", testCase.text, actual, testCase.second, testCase.expected)
		}
	}
}

func TestFirewalledOfficeNeedsOneCopy(t *testing.T) {
	const text = `extends: one-megabit.yaml
access_classes: [{name: office, share: 100%%, uplink: 50Mbps, downlink: 50Mbps, nat: udp_blocked, site: {size: %d, uplink: 9Mbps, downlink: 9Mbps}}]`
	for size, expected := range map[int]string{100: "office main", 2: "office nothing"} {
		if actual := describeLevels(t, fmt.Sprintf(text, size), 0); actual != expected {
			t.Errorf("offices of %d are due %q, expected %q", size, actual, expected)
		}
	}
}
