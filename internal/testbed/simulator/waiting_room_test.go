package simulator_test

import "testing"

// The floor admits these pages in 10 s only if it follows the queues of handshakes, and no page gets links in a cell that it
// must leave. The region splits twice meanwhile.
func TestWaitingRoomHasItsLinksBeforeGoLive(t *testing.T) {
	t.Parallel()
	options := newOptions(parseScenario(t, `warmup: 6s
go_live_at: 5s
duration: 12s
browser_share: 100%
regions: [{name: east, attendees: 1500, speakers: 2, servers: 3, diameter: 40ms}]
backbone: {default: {delay: 40ms}}`))
	options.Settings.Cells.MinGroupSize, options.Settings.Cells.MaxGroupSize = 100, 300
	result := runSimulation(t, options).Result
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.985)
	checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.97)
	if result.CountViolations() > 0 {
		t.Errorf("violations are %v, expected none", result.Examples)
	}
}
