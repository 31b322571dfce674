package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
)

func TestRefusalOfAGuestsAudioStopsTheVideoRescuesOfTheWholeServer(t *testing.T) {
	const now = clock.Instant(time.Hour)
	config := egress.PoolConfig{CapShare: 0.25, ServerCount: 1, CellCount: 1, ProcessID: 1}
	config.HostPool = egress.NewPool(now, config)
	egress.NewBudget(egress.NewPool(now, config), 0).NoteAudioRefusal(now)
	if !egress.NewBudget(config.HostPool, 0).IsVideoBlocked(now) {
		t.Error("IsVideoBlocked is false in the server's own region, expected true")
	}
}
