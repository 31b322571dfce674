package cell_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

func TestMaxLevelOfAViewerOutlastsItsCongestion(t *testing.T) {
	meeting, _ := startClients(t, 0)
	players, machine := addViewers(meeting, 1), meeting.Servers[0].Cells[0]
	machine.SetViewerMaxLevel(meeting.Now, players[0].viewer, stripe.AudioLevel)
	machine.SetViewerCongested(meeting.Now, players[0].viewer, false)
	if outage := measureVideoOutage(meeting, players, 20*time.Second); outage != 20*time.Second {
		t.Errorf("main video returned after %v at AudioLevel, expected none for 20s", outage)
	}
	machine.SetViewerMaxLevel(meeting.Now, players[0].viewer, stripe.FullLevel)
	if outage := measureVideoOutage(meeting, players, 5*time.Second); outage > 2*time.Second {
		t.Errorf("main video returned %v after the limit ended, expected at most 2s", outage)
	}
}

func TestRepetitionsStayUnderTheFloorAndLeaveLiveVideo(t *testing.T) {
	const batchBytes, floorBytes = 11_800, 5 * 16_000_000 / 8
	meeting, _ := startClients(t, 0)
	players, machine := addViewers(meeting, 1), meeting.Servers[0].Cells[0]
	paidBytes := 0
	for range 250 {
		for paidBytes <= floorBytes && machine.PayForRepetition(meeting.Now, media.MainChannel, 10, batchBytes) {
			paidBytes += batchBytes
		}
		if meeting.RunFor(20 * time.Millisecond); meeting.Now.Sub(players[0].lastFrameTime) > 100*time.Millisecond {
			t.Fatalf("live video paused for over 100ms after %d bytes of repetitions", paidBytes)
		}
	}
	if paidBytes < media.MaxRepeatBytes || paidBytes > floorBytes {
		t.Errorf("repetitions got %d bytes in 5 s, expected %d to %d", paidBytes, media.MaxRepeatBytes, floorBytes)
	}
}
