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
	readLastSecond := func(holder string) (second int64) {
		store := statistics.OpenStore(filepath.Join(meeting.getDataDirectory(holder), "reports"), slog.New(slog.DiscardHandler))
		for _, header := range store.GetInventory().Headers {
			if header.Server == "lab-1" {
				second = max(second, header.LastSecond)
			}
		}
		return second
	}
	testutil.WaitUntil(t, "lab-1 has saved figures that lab-2 lacks", func() bool { return readLastSecond("lab-1") > readLastSecond("lab-2") })
	expected := readLastSecond("lab-1")
	attendee.sendTermination(t)
	attendee.expectExit(t, 0, "")
	// Without an attendee the drain takes 1 s. Servers sample at whole seconds, so no sample sees most of this one.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1020 * time.Millisecond)))
	servers[0].sendTermination(t)
	servers[0].expectExit(t, 0, "")
	testutil.WaitUntil(t, "lab-2 has the figures from before the stop", func() bool { return readLastSecond("lab-2") >= expected })
}
