package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
)

func TestNewProcessGetsOnlyTheFloorThatBothSourcesShowUnspent(t *testing.T) {
	const endTime, uptime = clock.Instant(time.Hour), 500 * time.Millisecond
	getSpareBytes := func(uptime time.Duration, silences map[egress.DowntimeSource]time.Duration) float64 {
		pool := egress.NewPool(endTime.Add(-uptime), egress.PoolConfig{CapShare: 0.25, ServerCount: 1, CellCount: 1, ProcessID: 1})
		for now := endTime.Add(-uptime); now <= endTime; now = now.Add(egress.SlotDuration) {
			pool.DistributeIncome(now, nil)
		}
		for range 2 {
			for source, silence := range silences {
				pool.NoteSilence(endTime, source, silence)
			}
		}
		return egress.NewBudget(pool, 0).GetSpareBytes(endTime, egress.EssentialPriority)
	}
	for name, testCase := range map[string]struct {
		silences map[egress.DowntimeSource]time.Duration
		// idleUptime is that of a process without egress which has as much room.
		idleUptime time.Duration
	}{
		"disk alone":      {map[egress.DowntimeSource]time.Duration{egress.DiskSource: time.Minute}, uptime},
		"attendees alone": {map[egress.DowntimeSource]time.Duration{egress.AttendeeSource: time.Minute}, uptime},
		"false attendees": {map[egress.DowntimeSource]time.Duration{egress.DiskSource: -time.Second, egress.AttendeeSource: time.Minute}, uptime},
		"old disk":        {map[egress.DowntimeSource]time.Duration{egress.DiskSource: time.Minute, egress.AttendeeSource: 2 * time.Second}, 2 * time.Second},
		"a long downtime": {map[egress.DowntimeSource]time.Duration{egress.DiskSource: 6 * time.Second, egress.AttendeeSource: 7 * time.Second}, 6 * time.Second},
	} {
		maxBytes := getSpareBytes(testCase.idleUptime, nil)
		minBytes := maxBytes - 3*egress.SlotDuration.Seconds()*egress.GetCapRate(0, 0, 0) // Partial slots do not count.
		if actual := getSpareBytes(uptime, testCase.silences); actual < minBytes || actual > maxBytes {
			t.Errorf("%s: %.0f bytes are spare, expected %.0f to %.0f", name, actual, minBytes, maxBytes)
		}
	}
}
