package textlog

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock/timeutil"
)

const (
	// catchUpTimeout is how long a store waits for a further reply or record. It exceeds two roundIntervals.
	catchUpTimeout = 5 * time.Second
	// catchUpInterval is the time between two comparisons of the log with the replies.
	catchUpInterval = 20 * time.Millisecond
)

// IsCaughtUp is false while a server that has just started may lack records of Config.Meeting that others have.
func (log *Log) IsCaughtUp() bool { return log.store.isCaughtUp.Load() }

// runCatchUp returns once the store has what one server that has caught up, or every server, held at its first reply. It gives up
// after catchUpTimeout without progress. That time counts only once the policies are known, which needs enough servers to be running.
func (store *Store) runCatchUp(ctx context.Context) {
	var queries sync.WaitGroup
	defer queries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals := make(chan PushReply, len(store.config.Peers))
	for _, peer := range store.config.Peers {
		queries.Go(func() { store.sendCatchUpQuery(ctx, peer, arrivals) })
	}
	var replies []PushReply
	lastMissingCount, deadline := 0, time.Now().Add(catchUpTimeout)
	for !store.isCaughtUp.Load() && timeutil.SleepUnlessDone(ctx, catchUpInterval) {
		hasProgressed := len(arrivals) > 0
		for len(arrivals) > 0 {
			replies = append(replies, <-arrivals)
		}
		held, missingCount, hasWholeLog := store.readHeld(store.config.Meeting), 0, false
		for _, reply := range replies {
			hasWholeLog = hasWholeLog || reply.IsCaughtUp && held.includesVector(reply.Held)
			for origin, count := range reply.Held {
				missingCount += max(count-held[origin], 0)
			}
		}
		if hasProgressed || missingCount != lastMissingCount || store.config.GetPolicies() == nil {
			lastMissingCount, deadline = missingCount, time.Now().Add(catchUpTimeout)
		}
		store.isCaughtUp.Store(hasWholeLog || len(replies) == len(store.config.Peers) && missingCount == 0 || !time.Now().Before(deadline))
	}
}

// sendCatchUpQuery repeats its request until peer has replied or ctx ends.
func (store *Store) sendCatchUpQuery(ctx context.Context, peer string, arrivals chan<- PushReply) {
	for isRunning := true; isRunning; isRunning = timeutil.SleepUnlessDone(ctx, retryDelay) {
		if reply, err := store.config.SendPush(ctx, peer, Push{Meeting: store.config.Meeting, IsCatchUpQuery: true}); err == nil {
			arrivals <- reply
			return
		}
	}
}

// answerCatchUpQuery also starts the rounds, of which one sends the records that the caller lacks.
func (store *Store) answerCatchUpQuery(meeting string) PushReply {
	isCaughtUp := meeting == store.config.Meeting && store.isCaughtUp.Load()
	held := store.readHeld(meeting)
	for _, peerSender := range store.senders {
		if len(held) > 0 {
			sendWakeup(peerSender.roundWakeup)
		}
	}
	return PushReply{Held: held, IsCaughtUp: isCaughtUp}
}

// readHeld returns what the log of meeting holds, or nil if there is none.
func (store *Store) readHeld(meeting string) Vector {
	store.mutex.Lock()
	log := store.logs[meeting]
	store.mutex.Unlock()
	if log == nil {
		return nil
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.held == nil {
		log.loadFile()
	}
	return maps.Clone(log.held)
}
