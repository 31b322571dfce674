//go:build linux

package worker

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/plan"
)

// takeoverDelay is how long an iteration waits for its loop's own thread, which may be busy or on a virtual processor that the
// host is not running.
const takeoverDelay = loopInterval + time.Millisecond

// clientThread is a goroutine that runs some loops of clients, and every other loop that is overdue. A worker has several such loops
// for each thread, so that a backlog is shared by all processors.
type clientThread struct {
	worker     *worker
	loops      []*loop
	primitives signatureCache
}

// findOldestLoop returns the loop with the earliest resumeTime among those that are not running, or nil and plan.Never.
func findOldestLoop(loops []*loop) (oldest *loop, resumeTime time.Duration) {
	resumeTime = plan.Never
	for _, candidate := range loops {
		if candidateTime := time.Duration(candidate.resumeTime.Load()); candidateTime < resumeTime && !candidate.isRunning.Load() {
			oldest, resumeTime = candidate, candidateTime
		}
	}
	return oldest, resumeTime
}

// selectLoop returns the loop that the thread runs at now, or nil.
func (thread *clientThread) selectLoop(now time.Duration) *loop {
	own, ownTime := findOldestLoop(thread.loops)
	if ownTime <= now && ownTime >= now-takeoverDelay {
		return own
	}
	if oldest, oldestTime := findOldestLoop(thread.worker.loops); oldestTime < now-takeoverDelay && oldestTime < ownTime-loopInterval {
		return oldest
	}
	if ownTime <= now {
		return own
	}
	return nil
}

// serveLoops runs until the worker stops.
func (thread *clientThread) serveLoops() {
	for worker := thread.worker; !worker.isStopRequested.Load(); {
		now := worker.clock.getTime()
		if selected := thread.selectLoop(now); selected != nil {
			selected.tryIteration(&thread.primitives)
		} else {
			sleepBriefly(min(getNextMultiple(now, loopInterval)-now, loopInterval))
		}
	}
}

// getNextMultiple returns a multiple of interval after now, which is the first unless now is negative.
func getNextMultiple(now, interval time.Duration) time.Duration {
	return now.Truncate(interval) + interval
}

// serveSockets runs a loop without clients until the worker stops. Between its iterations it runs the overdue ones of other such loops.
func (loop *loop) serveSockets() {
	clock, interval := loop.worker.clock, loop.getInterval()
	for !loop.worker.isStopRequested.Load() {
		start := clock.getTime()
		hasRun, isBehind := loop.tryIteration(nil)
		if isBehind {
			continue
		}
		for _, other := range loop.worker.loops {
			if !other.hasClients && other.getIdleTime(start) < -takeoverDelay {
				other.tryIteration(nil)
			}
		}
		if remainder := start + interval - clock.getTime(); remainder > 0 {
			sleepBriefly(min(remainder, interval))
		}
		if hasRun && loop.getIdleTime(clock.getTime()) > interval {
			if err := loop.waitForEvents(); err != nil {
				loop.worker.noteProblem(fmt.Errorf("wait for sockets: %w", err))
				return
			}
		}
	}
}

// waitForEvents returns at resumeTime, or once a socket or the inbox has input. It reads neither.
func (loop *loop) waitForEvents() (err error) {
	if loop.setBlocked(true) {
		var ready [1]unix.EpollEvent
		timeout := max(loop.getIdleTime(loop.worker.clock.getTime()), 0)
		_, err = unix.EpollWait(loop.poller, ready[:], int((timeout+time.Millisecond-1)/time.Millisecond))
		loop.setBlocked(false)
	}
	if errors.Is(err, unix.EINTR) {
		return nil
	}
	return err
}
