package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestAttendeesLeaveAServerThatLosesOnlyTheirPackets(t *testing.T) {
	meeting, attendees := servertest.StartMesh(t, 1)
	meeting.Servers[0].CellHost.IsPacketLost = func(*servertest.Host) bool { return meeting.Random.Float64() < 0.4 }
	meeting.RunFor(20 * time.Second)
	meeting.CheckPlayout(attendees, func() { meeting.RunFor(10 * time.Second) })
}

func setCellLoss(meeting *servertest.Meeting, serverIndex int, lossShare float64) {
	meeting.Servers[serverIndex].CellHost.IsPacketLost = func(*servertest.Host) bool { return meeting.Random.Float64() < lossShare }
}

func TestSiteLeavesAServerThatLosesOnlyItsPackets(t *testing.T) {
	t.Parallel()
	meeting := servertest.StartMeeting(t, 1)
	attendees := meeting.StartSiteAttendees(6)
	meeting.WaitForMainVideo(attendees)
	setCellLoss(meeting, 0, 0.4)
	meeting.RunFor(25 * time.Second)
	meeting.CheckPlayout(attendees, func() { meeting.RunFor(10 * time.Second) })
}

func TestLossOnBothPathsMovesNoGroup(t *testing.T) {
	t.Parallel()
	meeting, _ := servertest.StartMesh(t, 1)
	for _, lossShare := range []float64{0.15, 0.3} {
		setCellLoss(meeting, 0, lossShare)
		setCellLoss(meeting, 1, lossShare)
		checkPrimaryUnchanged(t, meeting, 15*time.Second, lossShare)
	}
}

func checkPrimaryUnchanged(t *testing.T, meeting *servertest.Meeting, duration time.Duration, lossShare float64) {
	t.Helper()
	for _, message := range meeting.RecordMessages(duration) {
		if message.Type != wire.AssignmentType {
			continue
		}
		if primary := servertest.ParseMessage(message, wire.ParseAssignment).Primary; primary.Server != 0 {
			t.Fatalf("with a loss of %v the primary is server %d, expected 0", lossShare, primary.Server)
		}
	}
}

func TestLossOfLargePacketsOnTheAttendeesLinkMovesNoGroup(t *testing.T) {
	t.Parallel()
	const lossShare = 0.4
	meeting := servertest.StartMeeting(t, 1)
	attendees := meeting.StartAttendees(1)
	meeting.WaitForMainVideo(attendees)
	attendees[0].IsInboundPacketLost = func(byteCount int) bool { return byteCount > 500 && meeting.Random.Float64() < lossShare }
	checkPrimaryUnchanged(t, meeting, 30*time.Second, lossShare)
}

func TestAttendeesReturnToAnAvoidedServerIfItsSiblingFails(t *testing.T) {
	t.Parallel()
	meeting, attendees := servertest.StartMesh(t, 1)
	setCellLoss(meeting, 0, 0.4)
	meeting.RunFor(15 * time.Second)
	setCellLoss(meeting, 0, 0)
	meeting.RunFor(3 * time.Second)
	meeting.Servers[1].CellHost.Isolate()
	meeting.Servers[1].IngestHost.Isolate()
	meeting.RunFor(2 * time.Second)
	if share := meeting.MeasurePlayedShares(attendees, 5*time.Second)[media.Audio]; share < 0.99 {
		t.Errorf("the audio share from 2 s after the failure is %v, expected at least 0.99", share)
	}
}
