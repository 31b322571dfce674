package cell

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/server/tracker"
)

type addresslessSession struct{ peerlink.Session }

func (addresslessSession) GetEndpoint() node.Endpoint { return node.Endpoint{} }

func TestArrivalDuringASplitMovesWithItsSite(t *testing.T) {
	splitTime := clock.Instant(time.Hour)
	own := assigner{cellState: &cellState{tracker: tracker.New(settings.GetDefaults(), nil, nil)}}
	own.setTable(0, &assignment.Table{Groups: []assignment.Placement{{}}})
	own.setTable(splitTime, &assignment.Table{Groups: []assignment.Placement{{}, {Primary: wire.CellID{Server: 1}}}})
	arrival := &client{link: peerlink.Link{Session: addresslessSession{}}}
	arrival.applicant.Site, own.now = 0x8000_0001, splitTime.Add(time.Second)
	own.sendAssignment(arrival, wire.Ping{IsToPrimary: true, Assignment: wire.Assignment{GroupCount: 1}})
	if delay := own.table.GetSplitDelay(arrival.applicant); arrival.isMoving(own.now) || !arrival.isMoving(splitTime.Add(delay)) {
		t.Errorf("moveTime is %v after the split, expected %v", arrival.moveTime.Sub(splitTime), delay)
	}
}
