package textlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// The errors of AppendRecord that no retry resolves.
var (
	ErrFull    = fmt.Errorf("the meeting has reached its limit of about %d captions, questions and votes", MaxRecordCount)
	ErrDeleted = errors.New("the meeting was deleted")
)

// Log is one meeting's records on one server. Its methods are safe for concurrent use.
type Log struct {
	store   *Store
	meeting string
	// diskMutex serializes the writes of the file. It is taken before mutex.
	diskMutex sync.Mutex
	// pinCount keeps the log loaded, and so its origin unchanged, while Store.SaveRecords waits.
	pinCount atomic.Int32

	mutex sync.Mutex
	// records is nil while the log is not loaded. held describes it, and durable the file.
	records       recordSet
	held, durable Vector
	// submitted ends after each origin's last record that is no seal.
	submitted   Vector
	recordCount int
	// origin is that of this server's new records. Each load has its own, so no index is used twice.
	origin Origin
	// generation rises when a record changes or disappears.
	generation int
	policy     Policy
	file       fileState
	// peerCounts has each other server's durable prefix of origin. openCounts has the same from before that server closed the meeting.
	peerCounts, openCounts map[string]int
	// closure is this server's. closedIndex is the index of its first record after the meeting's end.
	closure     Closure
	closedIndex int
	seals       []seal
	// isMasked is true once Policy.NewMask has replaced the records.
	isMasked bool
	// progress is closed and replaced when durable or peerCounts changes.
	progress chan struct{}
	// saveWaiters has the calls of WaitUntilSaved, sorted by index.
	saveWaiters []saveWaiter
}

// saveWaiter waits for the record of the log's origin at index.
type saveWaiter struct {
	index int
	saved chan struct{}
}

// Cursor is a reader's position. The zero value precedes all records.
type Cursor struct {
	generation int
	read       Vector
}

// ReadRecords calls visit for each record after cursor, and advances it. If earlier records have changed, it calls reset and
// starts again. Neither function may call the log.
func (log *Log) ReadRecords(cursor *Cursor, reset func(), visit func(payload []byte)) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.loadFile()
	if cursor.read == nil || cursor.generation != log.generation {
		*cursor = Cursor{generation: log.generation, read: Vector{}}
		reset()
	}
	for origin, count := range log.held {
		for _, payload := range log.records[origin][cursor.read[origin]:count] {
			if payload[0] != sealKind {
				visit(payload)
			}
		}
		cursor.read[origin] = count
	}
}

// CountRecords returns the number of records that the log holds.
func (log *Log) CountRecords() int {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.recordCount
}

// AppendRecord adds payload, which has 1 to MaxPayloadBytes and does not start with a 0, and starts to save and replicate it. The result is the argument of WaitUntilSaved.
func (log *Log) AppendRecord(payload []byte, urgency Urgency) (index int, err error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	switch log.loadFile(); {
	case log.policy.IsDeleted:
		return 0, ErrDeleted
	case log.recordCount >= MaxRecordCount:
		return 0, ErrFull
	case len(payload) == 0 || len(payload) > MaxPayloadBytes:
		return 0, fmt.Errorf("payload is %d bytes, expected 1 to %d", len(payload), MaxPayloadBytes)
	}
	index = log.held[log.origin]
	log.acceptEntry(entry{origin: log.origin, index: index, payload: payload})
	log.store.wakeSenders(urgency)
	return index, nil
}

// acceptEntry needs the mutex and a loaded log.
func (log *Log) acceptEntry(added entry) {
	if added = log.redactEntry(added); log.addEntry(added) {
		log.queueWrite(added)
	}
}

func (log *Log) redactEntry(source entry) entry {
	if log.policy.RedactRecord != nil {
		source.payload = log.policy.RedactRecord(source.payload)
	}
	return source
}

func (log *Log) addEntry(added entry) (isNew bool) {
	if !log.records.addEntry(added) {
		return false
	}
	payloads, count := log.records[added.origin], log.held[added.origin]
	for count < len(payloads) && payloads[count] != nil {
		count++
	}
	log.held[added.origin], log.recordCount = count, log.recordCount+1
	if parsed, isSeal := parseSeal(added.payload); isSeal {
		log.seals = append(log.seals, parsed)
	} else {
		log.submitted[added.origin] = max(log.submitted[added.origin], added.index+1)
	}
	return true
}

// WaitUntilSaved returns once the record at index is on the disks that Config.hasQuorum requires. A server that got the record
// after it had closed the meeting does not count, since its region's seal may lack the record.
func (log *Log) WaitUntilSaved(ctx context.Context, index int) error {
	waiter := saveWaiter{index: index, saved: make(chan struct{})}
	log.mutex.Lock()
	position, _ := slices.BinarySearchFunc(log.saveWaiters, index, func(other saveWaiter, index int) int { return cmp.Compare(other.index, index) })
	log.saveWaiters = slices.Insert(log.saveWaiters, position, waiter)
	log.wakeSaveWaiters()
	log.mutex.Unlock()
	select {
	case <-waiter.saved:
		return nil
	case <-ctx.Done():
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if position = slices.Index(log.saveWaiters, waiter); position < 0 {
		return nil
	}
	log.saveWaiters = slices.Delete(log.saveWaiters, position, position+1)
	return ctx.Err()
}

// wakeSaveWaiters wakes only those whose record is saved, since thousands can wait. A record is saved no earlier than the one before it.
// It needs the mutex.
func (log *Log) wakeSaveWaiters() {
	for len(log.saveWaiters) > 0 && log.isSaved(log.saveWaiters[0].index) {
		close(log.saveWaiters[0].saved)
		log.saveWaiters = log.saveWaiters[1:]
	}
}

// isSaved needs the mutex.
func (log *Log) isSaved(index int) bool {
	isOpen := !log.closure.hasEnded() || index < log.closedIndex
	return log.store.config.hasQuorum(isOpen && log.durable[log.origin] > index, func(peer string) bool { return log.openCounts[peer] > index })
}

// WaitUntilAmended is WaitUntilSaved for a record that was submitted after the meeting's end, and that no seal has to list.
func (log *Log) WaitUntilAmended(ctx context.Context, index int) error {
	return log.waitUntil(ctx, func() bool {
		return log.store.config.hasQuorum(log.durable[log.origin] > index, func(peer string) bool { return log.peerCounts[peer] > index })
	})
}

// waitUntil calls isSatisfied, with the mutex, after each progress.
func (log *Log) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	for {
		log.mutex.Lock()
		isDone, progress := isSatisfied(), log.progress
		log.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (log *Log) signalProgress() {
	log.wakeSaveWaiters()
	close(log.progress)
	log.progress = make(chan struct{})
}

// getVectors returns what the log holds, and the part of that which this server has added since the load.
func (log *Log) getVectors() (held, own Vector) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return maps.Clone(log.held), Vector{log.origin: log.held[log.origin]}
}

// encodeEntries returns the records after from and within limit, up to about maxBytes. hasMore is true if that has cut them off.
func (log *Log) encodeEntries(from, limit Vector, maxBytes int) (entries [][]byte, hasMore bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.loadFile()
	for _, origin := range slices.Sorted(maps.Keys(limit)) {
		for index := from[origin]; index < min(limit[origin], log.held[origin]); index++ {
			if maxBytes <= 0 {
				return entries, true
			}
			encoded := encodeEntry(entry{origin: origin, index: index, payload: log.records[origin][index]})
			entries, maxBytes = append(entries, encoded), maxBytes-len(encoded)
		}
	}
	return entries, false
}

func (log *Log) noteReply(peer string, reply PushReply) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.peerCounts[peer] = reply.Durable[log.origin]
	if !reply.Closure.hasEnded() {
		log.openCounts[peer] = reply.Durable[log.origin]
	}
	log.signalProgress()
}

// acceptPush returns what the log holds afterwards.
func (log *Log) acceptPush(push Push) (Vector, error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.policy.IsDeleted {
		return nil, ErrDeleted
	}
	if log.held == nil || len(push.Entries) > 0 {
		log.loadFile()
	}
	for _, encoded := range push.Entries {
		added, err := parseEntry(encoded)
		if err != nil {
			return nil, err
		}
		log.acceptEntry(added)
	}
	return maps.Clone(log.held), nil
}
