package cell_test

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/cell"
)

func TestRefusalOfAViewerNamesTheHealthOfTheServer(t *testing.T) {
	meeting, _ := startClients(t, 0)
	target := meeting.Servers[0].Cells[0]
	for health, expected := range map[wire.Health]string{wire.Congested: "congested", wire.CutOff: "cut off"} {
		target.HandleHealth(meeting.Now, health)
		if err := target.AdmitViewer(meeting.Now, cell.ViewerConfig{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with health %d AdmitViewer returned %v, expected a refusal with %q", health, err, expected)
		}
	}
}
