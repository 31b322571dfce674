package recording_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The servers close one after the other, and each is listed at once, while the speakers go on publishing.
func TestListsOfClosedServersHaveEverySavedChunk(t *testing.T) {
	for seed := range uint64(8) {
		run := startMeeting(t, seed, 3, 2, 100)
		run.SetPhase(control.Waiting)
		run.RunFor(4 * time.Second)
		var listed ranges.Set
		for _, server := range run.Servers {
			if _, err := server.Store.ListMovedMeetings(); err == nil {
				t.Errorf("seed %d: a server that still saves has listed its meetings, expected an error", seed)
			}
			server.Store.RefuseSpeakers()
			meetings, err := server.Store.ListMovedMeetings()
			testutil.CheckNoError(t, err)
			ledger, err := segment.ParseLedger(meetings[segment.GetMeetingID(run.Meeting)].Ledger)
			testutil.CheckNoError(t, err)
			listed.AddSet(ledger.Held)
			run.RunFor(time.Duration(run.Random.IntN(300)) * time.Millisecond)
		}
		if run.RunFor(2 * time.Second); len(run.Saved) == 0 {
			t.Fatalf("seed %d: no chunk was saved, expected those from before the servers closed", seed)
		}
		run.requireSubset("the saved chunks in the lists", run.Saved, listed)

		run.SetPhase(control.Live)
		if _, err := run.Servers[0].Store.ListMovedMeetings(); err == nil || !strings.Contains(err.Error(), "live") {
			t.Errorf("seed %d: the list of a live meeting has the error %v, expected a refusal", seed, err)
		}
		run.SetPhase(control.Ended)
		if _, err := run.Servers[0].Store.ListMovedMeetings(); err == nil || !strings.Contains(err.Error(), "not yet sealed") {
			t.Errorf("seed %d: the list of an unsealed meeting has the error %v, expected a refusal", seed, err)
		}
	}
}
