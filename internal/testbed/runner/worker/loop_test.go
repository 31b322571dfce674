//go:build linux

package worker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/runner/machine"
	"example.com/meshrelay/internal/testbed/runner/part"
)

func TestWheelReturnsEachEventOnceItsBucketHasEnded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	var wheel timerWheel
	pending := map[int32]time.Duration{}
	for id, now := int32(0), time.Duration(0); id < 5000; {
		for range random.IntN(5) {
			// Some events are in the past, and some beyond the ring.
			at := now + time.Duration(random.Int64N(int64(400*time.Millisecond))) - 20*time.Millisecond
			wheel.pushEvent(event{at: at, host: id})
			pending[id], id = max(at, now), id+1
		}
		nextTime := wheel.getNextTime()
		now += time.Duration(random.Int64N(1 << random.IntN(30)))
		due, end := wheel.takeDueEvents(now, nil)
		if (len(due) > 0) != (nextTime <= now) {
			t.Fatalf("%d events are due at %v, and the next time was %v", len(due), now, nextTime)
		}
		for _, taken := range due {
			if at, isPending := pending[taken.host]; !isPending || at >= end {
				t.Fatalf("took %+v up to %v, expected a pending event before that", taken, end)
			}
			delete(pending, taken.host)
		}
		for id, at := range pending {
			if at < end {
				t.Fatalf("event %d at %v is pending at %v, expected it to be taken", id, at, end)
			}
		}
	}
}

// echoHost answers each datagram, and records when it saw it.
type echoHost struct {
	loop                *loop
	host                *link.Host
	dueTimes, seenTimes []time.Duration
}

func (echo *echoHost) ReceivePacket(at time.Duration, port uint16, source node.Endpoint, data []byte) {
	echo.dueTimes, echo.seenTimes = append(echo.dueTimes, at), append(echo.seenTimes, echo.loop.now)
	echo.host.SendPacket(echo.loop.now, port, source, data)
}

// startEcho returns a worker whose clock is 1 s past the start of an exchange between two hosts of a site, in loopCount loops.
func startEcho(t *testing.T, loopCount int) (*worker, [2]*echoHost) {
	t.Helper()
	run, _ := loadNetwork(t, 0.01)
	created, err := newWorker(t.Context(), Config{Plan: run, Hosts: []machine.Host{{Address: "127.0.0.1", Weight: 1}}, StartTime: time.Now().Add(-time.Second)})
	for range loopCount {
		if err == nil {
			_, err = created.addLoop(created.network)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	var echoes [2]*echoHost
	for index := range echoes {
		host, owner := run.GetAttendeeHost(run.Sites[0].Attendees[index]), created.loops[index%loopCount]
		owner.hasClients, owner.outboxes, owner.now, created.hosts[host] = true, make([][]event, loopCount), 0, &localHost{loop: owner}
		echoes[index] = &echoHost{loop: owner}
		echoes[index].host = owner.emulator.AttachHost(host, echoes[index])
		echoes[index].host.SetAccess(0, link.Access{Delay: 2 * time.Millisecond})
		created.meters.AddAttendee(owner.shard, echoes[index].host)
	}
	destination, _ := echoes[1].host.GetLocalAddress()
	echoes[0].host.SendPacket(0, link.ClientPort, node.Endpoint{Address: destination}, []byte("ping"))
	return created, echoes
}

func runBacklog(behind *loop) {
	for _, isBehind := behind.tryIteration(nil); isBehind; {
		_, isBehind = behind.tryIteration(nil)
	}
}

func TestBacklogWithinOneLoopIsNotObserved(t *testing.T) {
	created, echoes := startEcho(t, 1)
	runBacklog(created.loops[0])
	for _, echo := range echoes {
		if len(echo.dueTimes) < 100 || !slices.Equal(echo.seenTimes, echo.dueTimes) {
			t.Errorf("a host saw packets at %v, expected at least 100, at their due times %v", echo.seenTimes, echo.dueTimes)
		}
	}
	if lags := &created.loops[0].lags; lags.GetLateShare(part.ObservedLag) != 0 || lags.GetLateShare(part.RealTimeLag) < 0.5 {
		t.Errorf("%v of the stages were observed late and %v late in real time, expected none and most", lags.GetLateShare(part.ObservedLag), lags.GetLateShare(part.RealTimeLag))
	}
}

func TestBacklogOfTheSendersLoopIsObserved(t *testing.T) {
	created, echoes := startEcho(t, 2)
	receiver := created.hosts[echoes[1].host.GetInfo().Index]
	receiver.advanceTime(500 * time.Millisecond)
	runBacklog(created.loops[0])
	runBacklog(created.loops[1])
	if seen := echoes[1].seenTimes; !slices.Equal(seen, []time.Duration{receiver.now}) || receiver.loop.lags.GetLateShare(part.ObservedLag) != 1 {
		t.Errorf("the receiver saw packets at %v, and %v of its stages were observed late, expected one at %v and all", seen, receiver.loop.lags.GetLateShare(part.ObservedLag), receiver.now)
	}
}

func TestThreadRunsItsOwnLoopUnlessAnotherIsOverdue(t *testing.T) {
	own, other := &loop{index: 0}, &loop{index: 1}
	thread := &clientThread{worker: &worker{loops: []*loop{own, other}}, loops: []*loop{own}}
	for _, testCase := range []struct {
		// The times are ms from now.
		ownTime, otherTime int64
		isOtherRunning     bool
		expected           *loop
	}{
		{1, -2, false, nil}, {1, -4, false, other}, {1, -4, true, nil},
		{0, -50, false, own}, {-10, -50, false, other}, {-10, -11, false, own}, {-10, -50, true, own},
	} {
		own.resumeTime.Store(testCase.ownTime * int64(time.Millisecond))
		other.resumeTime.Store(testCase.otherTime * int64(time.Millisecond))
		other.isRunning.Store(testCase.isOtherRunning)
		if actual := thread.selectLoop(0); actual != testCase.expected {
			t.Errorf("%+v: the thread selects %p, and its own loop is %p", testCase, actual, own)
		}
	}
}
