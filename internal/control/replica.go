package control

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/node"
)

const (
	// MaxEntryCount bounds the entries that one server issues or accepts from its own producers. Entries
	// of other servers are always merged, so that servers converge.
	MaxEntryCount = 20_000
	// maxMessageBytes lets a message fit one datagram.
	maxMessageBytes = 1180
	// maxReplyCount bounds the answer to one buckets message. The next exchange goes on from there.
	maxReplyCount = 64
	bucketCount   = 64
)

// The first byte of a message between two replicas.
const (
	bucketsType byte = iota + 1
	entriesType
)

// Replica is one server's copy of the log.
type Replica struct {
	env       node.Environment
	meeting   string
	startLive bool
	// entries is ordered by compareEntries.
	entries []Entry
	// buckets has the XOR of the random IDs of each bucket's entries.
	buckets  [bucketCount]uint64
	digest   uint64
	snapshot *Snapshot
	storage  storage
}

// NewReplica returns an empty replica, and starts loading the meeting's log from env.Disk. For
// startLive, see NewSnapshot.
func NewReplica(env node.Environment, meeting string, startLive bool) *Replica {
	replica := &Replica{env: env, meeting: meeting, startLive: startLive}
	replica.loadEntries()
	return replica
}

func compareEntries(left, right Entry) int {
	return cmp.Or(cmp.Compare(left.counter, right.counter), cmp.Compare(left.randomID, right.randomID))
}

// GetSnapshot returns the current state. The pointer changes only when an entry is added.
func (replica *Replica) GetSnapshot() *Snapshot {
	if replica.snapshot == nil {
		actions := make([]Action, len(replica.entries))
		for index := range actions {
			actions[index] = replica.entries[index].Action
		}
		replica.snapshot = NewSnapshot(replica.meeting, replica.startLive, actions...)
	}
	return replica.snapshot
}

// GetAuditLog returns the entries that producers issued, oldest first.
func (replica *Replica) GetAuditLog() []Entry {
	return slices.DeleteFunc(slices.Clone(replica.entries), func(entry Entry) bool { return entry.Actor == "" })
}

// GetDigest returns a value that is equal on replicas with the same entries.
func (replica *Replica) GetDigest() uint64 { return replica.digest }

// ApplyAction adds an entry that follows all known ones, and returns the message that carries it.
func (replica *Replica) ApplyAction(actor string, action Action) ([]byte, error) {
	wallMilliseconds := replica.env.GetWallTime().UnixMilli()
	entry := Entry{Action: action, Actor: actor, Time: time.UnixMilli(wallMilliseconds).UTC(), counter: uint64(max(wallMilliseconds, 0)), randomID: replica.env.Random.Uint64()}
	if err := entry.validate(); err != nil {
		return nil, err
	}
	count := len(replica.entries)
	if count >= MaxEntryCount && action.Kind != EndMeeting {
		return nil, fmt.Errorf("%v: the meeting's log has %d entries, expected fewer than %d", action.Kind, count, MaxEntryCount)
	}
	if count > 0 {
		entry.counter = max(entry.counter, replica.entries[count-1].counter+1)
	}
	replica.mergeEntries([]Entry{entry})
	return appendEntry([]byte{entriesType}, &entry), nil
}

func (replica *Replica) mergeEntries(entries []Entry) {
	for _, entry := range entries {
		if index, isKnown := slices.BinarySearchFunc(replica.entries, entry, compareEntries); !isKnown {
			replica.entries = slices.Insert(replica.entries, index, entry)
			replica.buckets[entry.randomID%bucketCount] ^= entry.randomID
			replica.digest ^= entry.randomID
			replica.snapshot, replica.storage.isDirty = nil, true
		}
	}
	replica.storeEntries()
}

// GetBucketsMessage returns the message that asks another replica for the entries that this one lacks.
func (replica *Replica) GetBucketsMessage() []byte {
	message := []byte{bucketsType}
	for _, bucket := range replica.buckets {
		message = binary.BigEndian.AppendUint64(message, bucket)
	}
	return message
}

// HandleMessage processes another replica's message, and returns the replies to that replica.
func (replica *Replica) HandleMessage(message []byte) (replies [][]byte, err error) {
	reader := binenc.NewReader(message)
	switch messageType := reader.ReadUint8(); {
	case messageType == entriesType:
		entries, err := parseEntries(reader.ReadRest())
		replica.mergeEntries(entries)
		return nil, err
	case messageType == bucketsType && reader.GetRemainingBytes() == 8*bucketCount:
		var isDifferent [bucketCount]bool
		for index, bucket := range replica.buckets {
			isDifferent[index] = reader.ReadUint64() != bucket
		}
		return replica.encodeBuckets(&isDifferent), nil
	default:
		return nil, fmt.Errorf("control message has type %d and %d bytes, expected entries or %d buckets", messageType, len(message), bucketCount)
	}
}

// encodeBuckets starts at a random entry, so that a truncated answer does not repeat itself.
func (replica *Replica) encodeBuckets(isSelected *[bucketCount]bool) (messages [][]byte) {
	count := len(replica.entries)
	start := replica.env.Random.IntN(max(count, 1))
	for offset := range count {
		entry := &replica.entries[(start+offset)%count]
		if !isSelected[entry.randomID%bucketCount] {
			continue
		}
		encoded := appendEntry(nil, entry)
		if len(messages) == 0 || len(messages[len(messages)-1])+len(encoded) > maxMessageBytes {
			if len(messages) == maxReplyCount {
				break
			}
			messages = append(messages, []byte{entriesType})
		}
		messages[len(messages)-1] = append(messages[len(messages)-1], encoded...)
	}
	return messages
}

// HandleTick repeats a write of the log that has failed.
func (replica *Replica) HandleTick(now clock.Instant) {
	if replica.storage.retryTime != 0 && now >= replica.storage.retryTime {
		replica.storage.retryTime = 0
		replica.storeEntries()
	}
}
