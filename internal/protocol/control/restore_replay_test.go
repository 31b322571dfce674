package control_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestRestoreKeepsAWithdrawalThatFollowedTheBackup(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "n-restore20", `^the replay is requested after the restore, expected it withdrawn$`)
	cluster := startMeeting(t, 3)
	cluster.servers[0].submit(control.NewReplayRequest("earlier", "a", false))
	cluster.runFor(settleDuration)
	cluster.restoreAfter(control.Action{Kind: control.WithdrawReplay, Meeting: "earlier"})
	cluster.runFor(2 * time.Second)
	if meeting, _ := cluster.servers[0].replica.GetSnapshot().Schedule.FindMeeting("earlier"); meeting.Replay.IsRequested() {
		bug.Error("the replay is requested after the restore, expected it withdrawn")
	}
}
