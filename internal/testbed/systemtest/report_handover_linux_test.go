package systemtest_test

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestStoppingServerLeavesItsLatestFiguresWithASibling(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers := startServers(t, meeting, cluster)
	meeting.startSpeaker(t, nil)
	attendee := meeting.startAttendee(t, nil)
	names := []string{"lab-1", "lab-2"}
	readLastSecond := func(holderIndex, authorIndex int) (second int64) {
		store := statistics.OpenStore(filepath.Join(meeting.getDataDirectory(names[holderIndex]), "reports"), slog.New(slog.DiscardHandler))
		for _, header := range store.GetInventory().Headers {
			if header.Server == names[authorIndex] {
				second = max(second, header.LastSecond)
			}
		}
		return second
	}
	// Only the attendee's server has figures, and that can be either one.
	serverIndex, siblingIndex := 1, 0
	testutil.WaitUntil(t, "a server has saved figures that its sibling lacks", func() bool {
		serverIndex, siblingIndex = siblingIndex, serverIndex
		return readLastSecond(serverIndex, serverIndex) > readLastSecond(siblingIndex, serverIndex)
	})
	expected := readLastSecond(serverIndex, serverIndex)
	attendee.sendTermination(t)
	attendee.expectExit(t, 0, "")
	// Without an attendee the drain takes 1 s. Servers sample at whole seconds, so no sample sees most of this one.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1020 * time.Millisecond)))
	servers[serverIndex].sendTermination(t)
	servers[serverIndex].expectExit(t, 0, "")
	testutil.WaitUntil(t, "the sibling has the figures from before the stop", func() bool { return readLastSecond(siblingIndex, serverIndex) >= expected })
}
