package tracker_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/wire"
)

// newFullCell returns a cell whose allowance pays for the audio of about half of its members.
func newFullCell(t *testing.T) *cell {
	t.Helper()
	meeting := newCell(t, 1, 4e6)
	for range 400 {
		meeting.addPeer(wire.Blocked, "", 0)
		meeting.runTicks(1)
	}
	meeting.runTicks(100)
	return meeting
}

func TestSmallerAllowanceTakesAudioFromTheLatestMembers(t *testing.T) {
	meeting := newFullCell(t)
	meeting.allowance /= 2
	meeting.runTicks(100)
	if reasons := meeting.getWaitReasons(); !slices.IsSorted(reasons) || reasons[0] != wire.NotWaiting {
		t.Errorf("wait reasons are %d, expected NotWaiting for the earliest members and CapWait for the others", reasons)
	}
}

func TestMemberThatReconnectsPrecedesLaterArrivals(t *testing.T) {
	meeting := newFullCell(t)
	previous, returning := meeting.getWaitReasons(), meeting.peers[0]
	meeting.removePeer(0)
	meeting.runTicks(100)
	returning.member = meeting.tracker.AddMember(meeting.now, returning, returning.profile, &wire.Join{}, &returning.report)
	meeting.peers = slices.Insert(meeting.peers, 0, returning)
	meeting.runTicks(100)
	if reasons := meeting.getWaitReasons(); !slices.IsSorted(reasons) || slices.Index(reasons, wire.CapWait) < slices.Index(previous, wire.CapWait) {
		t.Errorf("wait reasons are %d, expected NotWaiting for the earliest members, and for all that had it before the reconnection: %d", reasons, previous)
	}
}

func TestMembersThatReconnectDisplaceThoseAdmittedMeanwhile(t *testing.T) {
	meeting := newFullCell(t)
	returning := slices.Clone(meeting.peers[:50])
	for range returning {
		meeting.removePeer(0)
	}
	meeting.runTicks(100)
	for _, former := range returning {
		former.member = meeting.tracker.AddMember(meeting.now, former, former.profile, &wire.Join{}, &former.report)
	}
	meeting.peers = append(returning, meeting.peers...)
	meeting.runTicks(100)
	if reasons := meeting.getWaitReasons()[:160]; slices.Max(reasons) != wire.NotWaiting {
		t.Errorf("wait reasons of the earliest members are %d, expected NotWaiting for all", reasons)
	}
}
