package assignment

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/settings"
)

// BenchmarkPlanTable measures the tick of a balanced region, which runs on the goroutine that signs audio.
func BenchmarkPlanTable(b *testing.B) {
	for _, size := range []struct{ attendeeCount, serverCount, shardCount int }{{13_000, 3, 7}, {45_000, 8, 15}, {300_000, 16, 31}} {
		b.Run(fmt.Sprint(size.attendeeCount), func(b *testing.B) {
			servers := make([]announcement, size.serverCount)
			for index := range servers {
				servers[index] = announcement{isAvailable: true, isStable: true, shardCount: size.shardCount}
			}
			servers[0].census.AttendeeCount = size.attendeeCount
			coordinator, now := planner{settings: settings.GetDefaults().Cells}, clock.Instant(moveInterval)
			table := coordinator.planTable(now, nil, servers)
			for b.Loop() {
				if next := coordinator.planTable(now, table, servers); !next.isEqual(table) {
					table = next
				}
			}
			b.ReportMetric(float64(len(table.Groups)), "groups")
		})
	}
}
