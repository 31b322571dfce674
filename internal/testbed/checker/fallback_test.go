package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/checker"
)

func TestFallbackRegionIsAllowedOnlyAfterTheLossOfAllServers(t *testing.T) {
	const lossTime, returnTime = 2 * time.Second, 4 * time.Second
	for name, test := range map[string]struct {
		lostCount uint8
		other     checker.Host
		sendTime  time.Duration
		isAllowed bool
	}{
		"before the loss":       {3, eastServer, lossTime - time.Second, false},
		"during the loss":       {3, eastServer, lossTime, true},
		"one server left":       {2, eastServer, lossTime, false},
		"an attendee":           {3, checker.Host{}, lossTime, false},
		"29 s after the return": {3, eastServer, returnTime + 29*time.Second, true},
		"30 s after the return": {3, eastServer, returnTime + 30*time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			run := newPlan()
			run.Scenario.Regions[1].FallbackRegion, run.Scenario.Duration, run.End = new(0), time.Minute, warmup+time.Minute
			h := newHistory(t, run, false)
			for index := range test.lostCount {
				h.shard.NoteServerOutage(checker.ServerOutage{Server: deployment.ServerID{Region: 1, Index: index}, Start: lossTime, End: returnTime})
			}
			h.now = test.sendTime
			h.shard.NotePacketSent(checker.Host{Region: 1, Index: 1}, test.other, 100, nil)
			if test.isAllowed {
				checkViolations(t, h.evaluateRun())
			} else {
				checkViolations(t, h.evaluateRun(), checker.CrossRegionPeer)
			}
		})
	}
}
