package cell_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/gateway"
	"example.com/meshrelay/internal/testutil"
)

func TestAudioFromBeforeAViewersAdmissionIsNotCountedAsMissed(t *testing.T) {
	meeting, _ := startClients(t, 0)
	server := meeting.Servers[0]
	server.CellHost.Post(func(now clock.Instant) {
		claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: "viewer", Role: auth.Attendee}
		_, err := server.Cells[0].AddViewer(now, cell.ViewerConfig{Claims: claims, Player: &gateway.Fanout{}})
		testutil.CheckNoError(t, err)
	})
	meeting.RunFor(3 * time.Second)
	if site := server.Cells[0].GetStatistics(meeting.Now).Sites[0]; site.AudioDueCount == 0 || site.AudioOnTimeCount != site.AudioDueCount {
		t.Errorf("%d of %d due audio chunks were on time, expected all and more than 0", site.AudioOnTimeCount, site.AudioDueCount)
	}
}
