package control_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/control"
)

func TestRegionThatMissedTheEndOpensTheMeetingAsEnded(t *testing.T) {
	cluster := startMeeting(t, 2, 2)
	first, second := cluster.servers[:2], cluster.servers[2:]
	first[0].submit(control.Action{Kind: control.GoLive})
	cluster.runFor(settleDuration)
	cluster.stop(second...)
	first[0].submit(control.Action{Kind: control.EndMeeting}, control.Action{Kind: control.RecordEnd, Meeting: meetingName}, newStart("q2", meetingName))
	cluster.runFor(settleDuration)
	cluster.start(second...)
	cluster.checkMeeting("q2")
	cluster.stop(first...)
	second[0].submit(newStart(meetingName, "q2"))
	cluster.runFor(2 * settleDuration)
	cluster.checkSnapshots("the first meeting as ended", func(snapshot *control.Snapshot) bool {
		return snapshot.Meeting == meetingName && snapshot.Phase == control.Ended
	})
}
