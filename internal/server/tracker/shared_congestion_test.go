package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const congestionPageCount = 300

func newCellOfPages(t *testing.T, uplinkBits int) *cell {
	t.Helper()
	meeting := newCell(t, 1, 20e6)
	meeting.hasPages = true
	for range congestionPageCount {
		meeting.addPeer(wire.Cone, "", uplinkBits)
		meeting.runTicks(1)
	}
	meeting.runTicks(150)
	return meeting
}

func (cell *cell) reportMaxLevel(peerCount int, level stripe.Level) {
	for _, reporting := range cell.peers[:peerCount] {
		reporting.report.MaxLevel = level
		cell.tracker.HandleReport(cell.now, reporting.member, &reporting.report)
	}
}

func (cell *cell) checkLevelCount(phase string, level stripe.Level, expected int) {
	cell.t.Helper()
	cell.checkPaths(0)
	if count := cell.tracker.GetLevelCount(level); count != expected {
		cell.t.Errorf("%s: %d members have level %d, expected %d", phase, count, level, expected)
	}
}

func (cell *cell) getMaxAudioFanOut() (fanOut int) {
	counts := map[wire.PeerID]int{}
	for _, child := range cell.peers {
		if id := child.suppliers[stripe.Base]; id.IsAttendee() {
			counts[id]++
			fanOut = max(fanOut, counts[id])
		}
	}
	return fanOut
}

func TestCellWideCongestionEndsVideoForALimitedTime(t *testing.T) {
	const narrowCount = 240
	meeting := newCellOfPages(t, 30e6)
	meeting.reportMaxLevel(narrowCount, stripe.PictureLevel)
	meeting.runTicks(50)
	meeting.checkLevelCount("congested", stripe.AudioLevel, congestionPageCount)
	meeting.reportMaxLevel(narrowCount, stripe.FullLevel)
	meeting.runTicks(2)
	meeting.checkLevelCount("recovered", stripe.FullLevel, congestionPageCount)
	meeting.reportMaxLevel(narrowCount, stripe.PictureLevel)
	meeting.runTicks(200)
	meeting.checkLevelCount("congested for 20 s", stripe.FullLevel, congestionPageCount-narrowCount)
	meeting.checkLevelCount("congested for 20 s", stripe.PictureLevel, narrowCount)
}

func TestCongestedMinorityCostsTheOthersNoLevel(t *testing.T) {
	const narrowCount = 90
	meeting := newCellOfPages(t, 30e6)
	meeting.reportMaxLevel(narrowCount, stripe.AudioLevel)
	meeting.runTicks(20)
	meeting.checkLevelCount("congested", stripe.FullLevel, congestionPageCount-narrowCount)
}

func TestAudioFanOutOfPagesFitsANarrowDownlink(t *testing.T) {
	const maxFanOut = 8
	for _, uplinkBits := range []int{30e6, 4e6} {
		meeting := newCellOfPages(t, uplinkBits)
		initialFanOut := meeting.getMaxAudioFanOut()
		meeting.reportMaxLevel(congestionPageCount, stripe.AudioLevel)
		meeting.runTicks(40)
		if fanOut := meeting.getMaxAudioFanOut(); initialFanOut != maxFanOut || fanOut != maxFanOut {
			t.Errorf("with uplinks of %d bit/s the fan-out is %d before congestion and %d after it, expected %d", uplinkBits, initialFanOut, fanOut, maxFanOut)
		}
	}
}
