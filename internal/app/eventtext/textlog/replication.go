package textlog

import (
	"context"
	"errors"
	"maps"
	"time"

	"example.com/meshrelay/internal/base/clock/timeutil"
)

const (
	// roundInterval is how often a server compares all logs with another. A record of a third server is passed on only
	// after a whole interval, since that server normally sends it itself.
	roundInterval = 2 * time.Second
	// maxPushBytes of entries encode to under 64 KiB of JSON, the limit of a request between servers.
	maxPushBytes = 32 << 10
	// diskTimeout bounds how long a slow disk delays the reply to a push, and so the next captions.
	diskTimeout = 200 * time.Millisecond
	// retryDelay follows a failed push.
	retryDelay = 250 * time.Millisecond
	// maxSlotPeriod is under roundInterval, so that a bulk record reaches every server before a third one passes it on.
	maxSlotPeriod = roundInterval / 2
)

// Urgency is how soon the other servers get a new record.
type Urgency int

const (
	// Immediate records are pushed to all servers at once.
	Immediate Urgency = iota
	// Bulk records are pushed to one server in each batchInterval, in rotation. The first push confirms them as soon as an Immediate
	// record, and the number of pushes does not grow with the square of the servers.
	Bulk
	urgencyCount
)

// Push carries records that the receiver lacks. Without Entries it only asks for a PushReply.
type Push struct {
	Meeting string   `json:"meeting"`
	Entries [][]byte `json:"entries"`
	// HasMore announces another push right after the reply, which therefore does not wait for the disk. A caption can be in the last.
	HasMore bool `json:"has_more,omitempty"`
	// IsCatchUpQuery asks only for PushReply.Held and PushReply.IsCaughtUp, and creates no log.
	IsCatchUpQuery bool `json:"is_catch_up_query,omitempty"`
	// RequestsHoldings asks only for PushReply.Holdings.
	RequestsHoldings bool `json:"requests_holdings,omitempty"`
}

// PushReply is the state of the receiver's log.
type PushReply struct {
	Incarnation uint64 `json:"incarnation"`
	Held        Vector `json:"held"`
	Durable     Vector `json:"durable"`
	IsDeleted   bool   `json:"is_deleted"`
	IsCaughtUp  bool   `json:"is_caught_up,omitempty"`
	// Closure is that of the time of Durable.
	Closure Closure `json:"closure,omitzero"`
	// Holdings has the records of all meetings.
	Holdings Holdings `json:"holdings,omitempty"`
}

// HandlePush adds the records of push, and unless it has Push.HasMore waits up to diskTimeout until they are durable.
func (store *Store) HandlePush(ctx context.Context, push Push) (reply PushReply, err error) {
	if push.IsCatchUpQuery {
		return store.answerCatchUpQuery(push.Meeting), nil
	}
	if push.RequestsHoldings {
		reply.Holdings, _ = store.GetHoldings()
		return reply, nil
	}
	log, isNew := store.getOrAddLog(push.Meeting)
	if isNew {
		_ = store.ApplyPolicies() // Run reports a failure.
	}
	reply.Held, err = log.acceptPush(push)
	if reply.Incarnation, reply.IsDeleted = store.incarnation.Load(), errors.Is(err, ErrDeleted); reply.IsDeleted {
		return reply, nil
	}
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	expected := reply.Held
	_ = log.waitUntil(ctx, func() bool { // After a timeout, the sender asks again.
		reply.Durable, reply.Closure = maps.Clone(log.durable), log.closure
		if reply.Closure.IsClosed {
			reply.Held = maps.Clone(log.held) // A seal needs all records from before the closure.
		}
		return push.HasMore || reply.Durable.includesVector(expected)
	})
	return reply, err
}

// sender pushes a store's records to one other server.
type sender struct {
	store *Store
	peer  string
	// The peer's slots for Bulk records start at slotOrigin, which is in the past, and after each slotPeriod.
	slotOrigin time.Time
	slotPeriod time.Duration
	wakeups    [urgencyCount]chan struct{}
	// roundWakeup requests a round at once.
	roundWakeup chan struct{}
	// replies has the last reply for each meeting, all from the peer's latest incarnation.
	replies     map[string]PushReply
	incarnation uint64
	// settled has what each log held at the previous round.
	settled map[string]Vector
}

func newSender(store *Store, peerIndex int) *sender {
	peers := store.config.Peers
	slotDuration := min(batchInterval, maxSlotPeriod/time.Duration(len(peers)))
	return &sender{
		store: store, peer: peers[peerIndex], replies: map[string]PushReply{}, settled: map[string]Vector{},
		slotOrigin: time.Now().Add(-time.Duration(peerIndex) * slotDuration), slotPeriod: time.Duration(len(peers)) * slotDuration,
		wakeups: [urgencyCount]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}, roundWakeup: make(chan struct{}, 1),
	}
}

func (store *Store) wakeSenders(urgency Urgency) {
	for _, peerSender := range store.senders {
		sendWakeup(peerSender.wakeups[urgency])
	}
}

func sendWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func (sender *sender) runSender(ctx context.Context) {
	rounds := time.NewTicker(roundInterval)
	defer rounds.Stop()
	for delay := time.Duration(0); timeutil.SleepUnlessDone(ctx, delay); {
		var err error
		select {
		case <-ctx.Done():
		case <-rounds.C:
			err = sender.runRound(ctx)
		case <-sender.roundWakeup:
			err = sender.runRound(ctx)
		case <-sender.wakeups[Immediate]:
			err = sender.sendOwnRecords(ctx)
		case <-sender.wakeups[Bulk]:
			sender.waitForSlot(ctx)
			err = sender.sendOwnRecords(ctx)
		}
		if delay = batchInterval; err != nil {
			delay = retryDelay // The next round or record repeats the push.
		}
	}
}

// waitForSlot returns at the start of the peer's next slot in the rotation, or when there is an Immediate record.
func (sender *sender) waitForSlot(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-sender.wakeups[Immediate]:
	case <-time.After(sender.slotPeriod - time.Since(sender.slotOrigin)%sender.slotPeriod):
	}
}

func (sender *sender) sendOwnRecords(ctx context.Context) error {
	log := sender.store.GetCurrentLog()
	_, own := log.getVectors()
	for !sender.hasSaved(log, own) {
		if err := sender.sendPush(ctx, log, own); err != nil {
			return err
		}
		if !sender.hasSaved(log, own) && sender.replies[log.meeting].Held.includesVector(own) {
			sendWakeup(sender.wakeups[Immediate]) // The peer's disk is slow or failing. The next query carries the newer records.
			break
		}
	}
	return nil
}

// runRound sends the records of all origins and meetings that the peer still lacks. One push also detects its restart.
func (sender *sender) runRound(ctx context.Context) error {
	hasAsked := false
	for _, log := range sender.store.listLogs() {
		limit := sender.settled[log.meeting]
		held, _ := log.getVectors()
		if log.meeting != sender.store.config.Meeting || len(limit) == 0 {
			limit = held // No server sends the records of an earlier meeting or process by itself.
		}
		if sender.settled[log.meeting] = held; len(held) == 0 || hasAsked && sender.hasSaved(log, limit) {
			continue
		}
		hasAsked = true
		err := sender.sendPush(ctx, log, nil)
		for err == nil && !sender.hasSaved(log, limit) {
			select {
			case <-sender.wakeups[Immediate]: // A long transfer delays no caption and no confirmation.
				err = sender.sendOwnRecords(ctx)
			case <-sender.wakeups[Bulk]:
				err = sender.sendOwnRecords(ctx)
			default:
			}
			err = errors.Join(err, sender.sendPush(ctx, log, limit))
			if sender.replies[log.meeting].Held.includesVector(limit) {
				break // The peer's disk may be failing.
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (sender *sender) hasSaved(log *Log, limit Vector) bool {
	reply := sender.replies[log.meeting]
	return reply.IsDeleted || reply.Durable.includesVector(limit)
}

// sendPush sends the next records within limit. The first push of a log only asks what the peer holds.
func (sender *sender) sendPush(ctx context.Context, log *Log, limit Vector) error {
	push := Push{Meeting: log.meeting}
	if previous, isKnown := sender.replies[log.meeting]; isKnown && !previous.Held.includesVector(limit) {
		if push.Entries, push.HasMore = log.encodeEntries(previous.Held, limit, maxPushBytes); len(push.Entries) == 0 {
			return errors.New("the log no longer holds the records to send")
		}
	}
	reply, err := sender.store.config.SendPush(ctx, sender.peer, push)
	if err != nil {
		return err
	}
	if reply.Incarnation != sender.incarnation {
		clear(sender.replies)
	}
	sender.replies[log.meeting], sender.incarnation = reply, reply.Incarnation
	log.noteReply(sender.peer, reply)
	return ctx.Err()
}
