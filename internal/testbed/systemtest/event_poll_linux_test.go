package systemtest_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// eventPoll is a poll of a faultyEvent that closes while people vote on every server.
type eventPoll struct {
	event       *faultyEvent
	id          board.ID
	clients     sync.WaitGroup
	stopClients context.CancelFunc

	mutex sync.Mutex
	// minCounts counts each person's last confirmed vote, unless a later one got no answer. maxCounts counts both of such a person.
	minCounts, maxCounts [2]int
	// finalCounts has the different totals that a server has called final.
	finalCounts [][]int
}

// startPoll returns once each server has confirmed a vote.
func (event *faultyEvent) startPoll() *eventPoll {
	t, producer := event.t, event.newClient(0, auth.Producer, "ann")
	producer.HTTPClient = http.DefaultClient
	id, err := submitText(t.Context(), producer, http.MethodPost, "console/polls",
		eventtext.PollRequest{Text: fmt.Sprint("poll ", len(event.record.closedCounts)), Options: []string{"a", "b"}, Nonce: "0123456789abcdef"})
	testutil.CheckNoError(t, err)
	_, err = submitText(t.Context(), producer, http.MethodPatch, "console/polls", eventtext.StateRequest[board.PollState]{ID: id, State: board.Open})
	testutil.CheckNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	poll := &eventPoll{event: event, id: id, stopClients: cancel}
	t.Cleanup(poll.clients.Wait)
	for index := range event.servers {
		testutil.WaitUntil(t, "the server takes a vote", func() bool {
			return event.newClient(index, auth.Attendee, fmt.Sprint("first-", index)).Call(ctx, http.MethodPost, "audience/votes", eventtext.VoteRequest{ID: id, Choice: new(0)}, &struct{}{}) == nil
		})
	}
	poll.minCounts[0], poll.maxCounts[0] = len(event.servers), len(event.servers)
	for index := range event.servers {
		poll.clients.Go(func() {
			for count := 0; timeutil.SleepUnlessDone(ctx, 100*time.Millisecond); count++ {
				poll.voteTwice(index, fmt.Sprintf("voter-%d-%d", index, count), count%2)
			}
		})
		poll.clients.Go(func() {
			for timeutil.SleepUnlessDone(ctx, 100*time.Millisecond) {
				poll.readFinalCounts(index)
			}
		})
	}
	return poll
}

// voteTwice sends firstChoice to the server with serverIndex, and once that is confirmed the other choice to the next server.
func (poll *eventPoll) voteTwice(serverIndex int, subject string, firstChoice int) {
	var minCounts, maxCounts [2]int
	for index := range 2 {
		choice := (firstChoice + index) % 2
		vote := eventtext.VoteRequest{ID: poll.id, Choice: &choice, Revision: uint32(index + 1), ClientID: "laptop"}
		err := poll.event.newClient(serverIndex+index, auth.Attendee, subject).Call(poll.event.t.Context(), http.MethodPost, "audience/votes", vote, &struct{}{})
		if err == nil {
			minCounts = [2]int{1 - choice, choice}
			maxCounts = minCounts
			continue
		}
		problem, isProblem := errors.AsType[*httpapi.Problem](err)
		if isRefused := isProblem && problem.Status == http.StatusConflict || errors.Is(err, syscall.ECONNREFUSED); !isRefused {
			minCounts, maxCounts[choice] = [2]int{}, 1
		}
		break
	}
	poll.mutex.Lock()
	defer poll.mutex.Unlock()
	for choice := range 2 {
		poll.minCounts[choice] += minCounts[choice]
		poll.maxCounts[choice] += maxCounts[choice]
	}
}

// readFinalCounts notes the totals of the server with serverIndex if it calls them final, and reports whether it does.
func (poll *eventPoll) readFinalCounts(serverIndex int) bool {
	var overview eventtext.Overview
	_ = poll.event.newClient(serverIndex, auth.Producer, "ann").Call(poll.event.t.Context(), http.MethodGet, "console/audience", nil, &overview) // A failure lists no poll.
	index := slices.IndexFunc(overview.Polls, func(status board.PollStatus) bool {
		return status.ID == poll.id && (status.State == board.Closed || status.State == board.Hidden) && len(status.PendingServers) == 0
	})
	if index < 0 {
		return false
	}
	poll.mutex.Lock()
	defer poll.mutex.Unlock()
	poll.finalCounts = slices.CompactFunc(append(poll.finalCounts, overview.Polls[index].Counts), slices.Equal)
	return true
}

// closeVoting starts to ask one server after another, beginning with a random one, until one has saved the closing.
func (poll *eventPoll) closeVoting() {
	event, firstIndex := poll.event, poll.event.random.IntN(len(poll.event.servers))
	// Hidden closes it too, and leaves room for the next poll.
	request := eventtext.StateRequest[board.PollState]{ID: poll.id, State: board.Hidden}
	poll.clients.Go(func() {
		event.repeatRequest(firstIndex, auth.Producer, "ann", http.MethodPatch, "console/polls", request)
	})
}

// checkIsProvisional expects that no server has called the totals final, since one is unavailable.
func (poll *eventPoll) checkIsProvisional() {
	poll.mutex.Lock()
	defer poll.mutex.Unlock()
	if len(poll.finalCounts) > 0 {
		poll.event.t.Errorf("the totals %v are final during the fault, expected them to wait for every server", poll.finalCounts)
	}
}

// checkTotals waits until every server calls the totals final. They must never have changed since the first did, and have each confirmed vote.
func (poll *eventPoll) checkTotals() {
	t := poll.event.t
	for index := range poll.event.servers {
		testutil.WaitUntil(t, "the totals are final", func() bool { return poll.readFinalCounts(index) })
	}
	poll.stopClients()
	poll.clients.Wait()
	counts := poll.finalCounts[0]
	t.Logf("the final totals are %v, within the bounds %v and %v", counts, poll.minCounts, poll.maxCounts)
	for choice, count := range counts {
		if len(poll.finalCounts) > 1 || count < poll.minCounts[choice] || count > poll.maxCounts[choice] {
			t.Errorf("the final totals are %v, expected one result from %v to %v", poll.finalCounts, poll.minCounts, poll.maxCounts)
		}
	}
	poll.event.record.closedCounts = append(poll.event.record.closedCounts, counts...)
}
