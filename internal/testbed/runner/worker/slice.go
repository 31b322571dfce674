//go:build linux

package worker

import (
	"sync"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/runner/part"
)

const (
	// maxSliceDuration is below the least delay between two attendees in the scenarios. A loop of clients runs a backlog in slices of
	// that length, so that none of its clients gets further ahead of another.
	maxSliceDuration = 3 * time.Millisecond
	// prefetchCount is about the number of cache misses that a processor overlaps.
	prefetchCount = 16
	noHost        = -1
)

// slice holds the events that one iteration runs, chained by host.
type slice struct {
	events []event
	end    time.Duration
	// hosts lists each host that has an event.
	hosts []int32
	// first and last are indexed by host, and next by event. Each element is an index of events plus 1, or 0.
	first, last, next []int32
	// queue holds the events of runningHost before end.
	runningHost int32
	queue       eventQueue
	prefetched  []*link.Packet
}

func newSlice(hostCount int) slice {
	return slice{first: make([]int32, hostCount), last: make([]int32, hostCount), runningHost: noHost}
}

func (slice *slice) groupEvents() {
	slice.next, slice.hosts = slice.next[:0], slice.hosts[:0]
	for index := range slice.events {
		host := slice.events[index].host
		if slice.first[host] == 0 {
			slice.first[host], slice.hosts = int32(index+1), append(slice.hosts, host)
		} else {
			slice.next[slice.last[host]-1] = int32(index + 1)
		}
		slice.last[host], slice.next = int32(index+1), append(slice.next, 0)
	}
}

// collectPackets sets prefetched to the packets of the first few of hosts, and returns the others.
func (slice *slice) collectPackets(hosts []int32) []int32 {
	for slice.prefetched = slice.prefetched[:0]; len(slice.prefetched) < prefetchCount && len(hosts) > 0; hosts = hosts[1:] {
		for index := slice.first[hosts[0]]; index != 0; index = slice.next[index-1] {
			if packet := slice.events[index-1].packet; packet != nil {
				slice.prefetched = append(slice.prefetched, packet)
			}
		}
	}
	return hosts
}

func (slice *slice) selectHost(host int32) {
	for index := slice.first[host]; index != 0; index = slice.next[index-1] {
		slice.queue.pushEvent(slice.events[index-1])
	}
	slice.first[host], slice.runningHost = 0, host
}

// sharedSite guards the link of a site, whose hosts are in several loops.
type sharedSite struct {
	mutex sync.Mutex
	// now is the latest due time of a stage on the link. The link model treats an earlier one as due then.
	now time.Duration
}

// scheduleEvent adds an event of one of this loop's hosts.
func (loop *loop) scheduleEvent(added event) {
	if added.host == loop.slice.runningHost && added.at < loop.slice.end {
		loop.slice.queue.pushEvent(added)
	} else {
		loop.wheel.pushEvent(added)
	}
}

// runSlice runs the events that are due at realTime, or the oldest of them. It runs all of one host before those of the next,
// so that the host's state is loaded into the cache once.
func (loop *loop) runSlice(realTime time.Duration) {
	slice, end := &loop.slice, realTime
	if next := loop.wheel.getNextTime(); loop.hasClients && next < end {
		end = min(end, next+maxSliceDuration)
	}
	slice.events, slice.end = loop.wheel.takeDueEvents(end, slice.events[:0])
	slice.groupEvents()
	for hosts := slice.hosts; len(hosts) > 0; {
		laterHosts := slice.collectPackets(hosts)
		loop.emulator.PrefetchPackets(slice.prefetched)
		for ; len(hosts) > len(laterHosts); hosts = hosts[1:] {
			slice.selectHost(hosts[0])
			loop.runHostEvents(loop.worker.hosts[hosts[0]])
		}
	}
	slice.runningHost = noHost
	clear(slice.events)
}

// runHostEvents empties the slice's queue. A client sees each event's due time, and everything else the real time.
func (loop *loop) runHostEvents(local *localHost) {
	realTime := loop.readClock()
	for queue := &loop.slice.queue; len(queue.events) > 0; {
		due := queue.popEvent()
		if loop.hasClients {
			local.advanceTime(due.at)
		} else {
			realTime = loop.readClock()
		}
		switch {
		case due.packet != nil:
			loop.advancePacket(due.at, realTime, due.packet)
		case due.client != nil:
			due.client.handleWakeup(due.at)
		default:
			loop.worker.peers.flushMessages(int(due.peer))
		}
	}
}

func (loop *loop) advancePacket(at, realTime time.Duration, packet *link.Packet) {
	observedTime := loop.now
	if index := loop.network.DescribeHop(packet).Site; index != link.NoSite {
		site := &loop.worker.sites[index]
		site.mutex.Lock()
		defer site.mutex.Unlock()
		site.now = max(site.now, at)
		observedTime = max(observedTime, site.now)
	}
	loop.shard.NoteEmulatorLag(observedTime - at)
	loop.lags.AddSample(part.ObservedLag, observedTime-at)
	loop.lags.AddSample(part.RealTimeLag, realTime-at)
	if !loop.hasClients {
		loop.lags.AddSample(part.ServerLag, realTime-at)
	}
	loop.emulator.AdvancePacket(at, packet)
}
