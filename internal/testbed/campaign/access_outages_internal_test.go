package campaign

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/testutil"
)

func newTwoServerTrial(t *testing.T, faults ...Fault) *Trial {
	t.Helper()
	meeting := drawMeeting(0, rand.New(rand.NewPCG(0, 0)))
	meeting.Regions = []Region{{AttendeeCount: 3, SpeakerCount: 2, ServerCount: 2, FallbackRegion: "region1"}, {AttendeeCount: 3, ServerCount: 2}}
	run, err := meeting.BuildPlan()
	testutil.CheckNoError(t, err)
	return &Trial{Meeting: meeting, Plan: run, Faults: faults}
}

// Server 0 of the region's two is paused from 8 s on, and the poll is at 10 s.
func TestFallbackRegionIsPermittedOnlyWithoutAUsableServer(t *testing.T) {
	const second = time.Second
	poll := checker.Period{Start: 10 * second, End: 10*second + regionPollInterval}
	ofRegion, ofAttendee := []checker.AccessOutage{{Period: poll, Role: checker.RoleServer}}, []checker.AccessOutage{{Period: poll, Role: checker.RoleAttendee, Index: 2}}
	attendee := newTwoServerTrial(t).Plan.GetAttendeeHost(2)
	for name, test := range map[string]struct {
		fault Fault
		// readyTime is the last time at which server 1 is ready.
		readyTime time.Duration
		expected  []checker.AccessOutage
	}{
		"ready in a partition":                 {Fault{Kind: Partition, End: 12 * second}, poll.End, nil},
		"unready in a partition":               {Fault{Kind: Partition, End: 12 * second}, 7 * second, ofRegion},
		"unready after a healed partition":     {Fault{Kind: Partition, End: 5 * second}, 7 * second, nil},
		"unready since its restart":            {Fault{Kind: Crash, Host: 1, Start: 2 * second, End: 3 * second}, second, ofRegion},
		"unready again long after its restart": {Fault{Kind: Crash, Host: 1, Start: 2 * second, End: 3 * second}, 7 * second, nil},
		"blocked for one attendee":             {Fault{Kind: BlockPeer, Host: attendee, Peer: 1, End: 12 * second}, poll.End, ofAttendee},
		"no longer blocked for it":             {Fault{Kind: BlockPeer, Host: attendee, Peer: 1, End: 9 * second}, poll.End, nil},
		"the paused one is blocked for it":     {Fault{Kind: BlockPeer, Host: attendee, End: 12 * second}, poll.End, nil},
	} {
		trial := newTwoServerTrial(t, Fault{Kind: Pause, Start: 8 * second, End: 12 * second}, test.fault)
		poller := &regionPoller{trial: trial, readyTimes: []time.Duration{8 * second, test.readyTime}}
		if actual := poller.listOutages(poll, func(int) bool { return test.readyTime == poll.End }); !slices.Equal(actual, test.expected) {
			t.Errorf("with server 1 %s, the outages are %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestRegionWhoseServersAllRunIsLostOnlyBeforeItsFirstStart(t *testing.T) {
	trial := newTwoServerTrial(t, Fault{Kind: Partition, End: 2 * time.Second})
	for readyTime, expectedCount := range map[time.Duration]int{0: 1, regionPollInterval: 0} {
		poller := &regionPoller{trial: trial, readyTimes: []time.Duration{readyTime, readyTime}}
		if actual := poller.listOutages(checker.Period{Start: time.Second, End: time.Second + regionPollInterval}, func(int) bool { return false }); len(actual) != expectedCount {
			t.Errorf("with servers that were last ready at %v, the outages are %+v, expected %d", readyTime, actual, expectedCount)
		}
	}
}
