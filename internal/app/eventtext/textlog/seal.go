package textlog

import (
	"context"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// MarkerPath exists in the data directory of a server that seals the log of each meeting, also an empty one. There an absent
	// log is unknown, whereas in the directory of an earlier release it is empty.
	MarkerPath = "text-sealing"
	// sealKind is the first byte of a seal's payload. JSON follows.
	sealKind = 0
	// maxSealOriginCount origins and a region's name fit MaxPayloadBytes.
	maxSealOriginCount = 100
	// sealInterval is the least time between two attempts. It doubles up to roundInterval while they fail.
	sealInterval = 100 * time.Millisecond
	// siblingTimeout is how long a sibling can delay an attempt.
	siblingTimeout = time.Second
)

// Closure is whether a server takes submissions for a meeting.
type Closure struct {
	// IsClosed is true if the meeting has ended, or the server runs another.
	IsClosed bool `json:"is_closed"`
	// Generation is the segment.Seal.Generation of the meeting's recording.
	Generation uint32 `json:"generation"`
	// IsStale is true while the server may have a lost or old disk.
	IsStale bool `json:"is_stale"`
	// IsUnproved is true after a restore from a backup without a seal of the log, or if the log has lost its final seal.
	// The region then adds none.
	IsUnproved bool `json:"is_unproved,omitempty"`
}

func (closure Closure) hasEnded() bool { return closure.Generation == segment.EndedGeneration }

// SealConfig tells a store which logs to seal. Its functions are safe for concurrent use.
type SealConfig struct {
	// ListEarlierMeetings returns the meetings that have run, other than Config.Meeting.
	ListEarlierMeetings func() []string
	// GetClosure must be cheap for an open meeting.
	GetClosure func(meeting string) Closure
}

// seal is a record which states that Held includes every record that two disks of Region have confirmed. A long vector
// continues in the preceding records of the same origin, which have IsPartial.
type seal struct {
	Region     string `json:"region"`
	Generation uint32 `json:"generation"`
	Held       Vector `json:"held"`
	IsPartial  bool   `json:"is_partial,omitempty"`
	// origin is that of the record. Only Union sets it.
	origin Origin
}

func parseSeal(payload []byte) (parsed seal, isSeal bool) {
	if payload[0] != sealKind {
		return seal{}, false
	}
	if json.Unmarshal(payload[1:], &parsed) != nil {
		return seal{IsPartial: true}, true
	}
	return parsed, true
}

// encodeSeal returns the payloads of a seal, which get consecutive indexes of one origin.
func encodeSeal(region string, generation uint32, held Vector) (payloads [][]byte) {
	origins := slices.Sorted(maps.Keys(held))
	for isPartial := true; isPartial; {
		count := min(len(origins), maxSealOriginCount)
		isPartial = count < len(origins)
		part := seal{Region: region, Generation: generation, Held: Vector{}, IsPartial: isPartial}
		for _, origin := range origins[:count] {
			part.Held[origin] = held[origin]
		}
		encoded, _ := json.Marshal(part) // It is plain data.
		payloads, origins = append(payloads, append([]byte{sealKind}, encoded...)), origins[count:]
	}
	return payloads
}

func hasSeal(seals []seal, region string, generation uint32) bool {
	return slices.ContainsFunc(seals, func(next seal) bool { return !next.IsPartial && next.Region == region && next.Generation >= generation })
}

// IsSealingDirectory reports whether the data directory files has MarkerPath.
func IsSealingDirectory(files fs.FS) bool {
	_, err := fs.Stat(files, MarkerPath)
	return err == nil
}

// Summary is what one file proves for one region.
type Summary struct {
	// MissingCount is Union.CountMissingRecords. Damage and HasInteriorDamage are as in Union.
	MissingCount      int
	Damage            error
	HasInteriorDamage bool

	region string
	seals  []seal
	// lengths ends after each origin's last record.
	lengths Vector
}

// SummarizeFile returns an error only for a file of another format.
func SummarizeFile(data []byte, region string) (Summary, error) {
	var union Union
	err := union.AddFile(data, func([]byte) {})
	lengths := Vector{}
	for origin, payloads := range union.records {
		lengths[origin] = len(payloads)
	}
	return Summary{
		MissingCount: union.CountMissingRecords(region), Damage: union.Damage, HasInteriorDamage: union.HasInteriorDamage, region: region, seals: union.seals,
		lengths: lengths,
	}, err
}

// IncludesVector reports whether the file has the records of expected, other than those in MissingCount.
func (summary Summary) IncludesVector(expected Vector) bool {
	return summary.lengths.includesVector(expected)
}

// HasSeal is Union.HasSeal.
func (summary Summary) HasSeal(generation uint32) bool {
	return hasSeal(summary.seals, summary.region, generation)
}

// runSealer closes and seals the log of each meeting that is over. The earlier meetings have their own goroutine, so that many of
// them do not delay the current one.
func (store *Store) runSealer(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		directory := store.config.DataDirectory
		for hasMarker, delay := false, sealInterval; ; delay = min(2*delay, roundInterval) {
			hasMarker = hasMarker || IsSealingDirectory(os.DirFS(directory)) || durable.CreateFile(filepath.Join(directory, MarkerPath), 0o600, nil) == nil
			for _, meeting := range store.config.Sealing.ListEarlierMeetings() {
				store.sealLog(ctx, meeting)
			}
			if !timeutil.SleepUnlessDone(ctx, delay) {
				return
			}
		}
	})
	for delay := sealInterval; timeutil.SleepUnlessDone(ctx, delay); {
		if delay = min(2*delay, roundInterval); !store.sealLog(ctx, store.config.Meeting) {
			delay = sealInterval
		}
	}
}

// sealLog adds the region's seal to the log of meeting if it lacks one, and reports whether the meeting is closed.
func (store *Store) sealLog(ctx context.Context, meeting string) (isClosed bool) {
	store.mutex.Lock()
	log := store.logs[meeting]
	store.mutex.Unlock()
	if ctx.Err() != nil || log != nil && log.isFinal() {
		if ctx.Err() == nil {
			log.writeSealMarker()
		}
		return true
	}
	closure := store.config.Sealing.GetClosure(meeting)
	if !closure.IsClosed {
		return false
	}
	log, isNew := store.getOrAddLog(meeting)
	if isNew {
		_ = store.ApplyPolicies() // Run reports a failure.
	}
	wasSealed := HasSealMarker(os.DirFS(store.config.DataDirectory), meeting)
	if !log.setClosure(closure, wasSealed) {
		return true
	}
	closure.IsUnproved = closure.IsUnproved || wasSealed
	if expected, isKnown := store.querySiblings(ctx, log, closure); isKnown && log.appendSeal(expected) {
		if store.wakeSenders(Immediate); meeting != store.config.Meeting {
			for _, peerSender := range store.senders {
				sendWakeup(peerSender.roundWakeup)
			}
		}
	}
	return true
}

// querySiblings returns the records of the region's other servers. A confirmed record is on two servers, so isKnown needs all
// of them to have closed the meeting, or all but one if none of those is stale.
func (store *Store) querySiblings(ctx context.Context, log *Log, own Closure) (held Vector, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, siblingTimeout)
	defer cancel()
	push := Push{Meeting: log.meeting}
	replies := make([]PushReply, len(store.config.Peers))
	var queries sync.WaitGroup
	for index, peer := range store.config.Peers {
		if store.config.isSibling(peer) {
			queries.Go(func() { replies[index], _ = store.config.SendPush(ctx, peer, push) }) // After a failure the sibling counts as open.
		}
	}
	queries.Wait()
	held, openCount, hasStaleServer := Vector{}, 0, own.IsStale
	for index, reply := range replies {
		held.addVector(reply.Held)
		if reply.Closure.IsClosed && reply.Closure.Generation >= own.Generation {
			hasStaleServer = hasStaleServer || reply.Closure.IsStale
		} else if store.config.isSibling(store.config.Peers[index]) {
			openCount++
		}
	}
	isUnproved := own.IsUnproved || slices.ContainsFunc(replies, func(reply PushReply) bool { return reply.Closure.IsUnproved })
	return held, !isUnproved && (openCount == 0 || openCount == 1 && !hasStaleServer)
}

// isFinal reports whether the log needs no further seal.
func (log *Log) isFinal() bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.policy.IsDeleted || log.closure.hasEnded() && hasSeal(log.seals, log.store.config.Region, segment.EndedGeneration)
}

// setClosure reports whether the log lacks a seal of that generation. A server whose file is unreadable stays open, and so
// takes no part in a seal. wasSealed is HasSealMarker.
func (log *Log) setClosure(closure Closure, wasSealed bool) (needsSeal bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.held == nil {
		log.loadFile()
	}
	if log.file.readError != nil {
		return false
	}
	if !log.closure.hasEnded() {
		log.closedIndex = log.held[log.origin]
	}
	needsSeal = !hasSeal(log.seals, log.store.config.Region, closure.Generation)
	log.closure = closure
	log.closure.IsUnproved = closure.IsUnproved || wasSealed && needsSeal
	return needsSeal
}

// appendSeal seals all that the log holds, if that includes expected.
func (log *Log) appendSeal(expected Vector) (isAdded bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.policy.IsDeleted || !log.held.includesVector(expected) {
		return false
	}
	previous := maps.Clone(log.held)
	if log.loadFile(); !log.held.includesVector(previous) || hasSeal(log.seals, log.store.config.Region, log.closure.Generation) {
		return false
	}
	for _, payload := range encodeSeal(log.store.config.Region, log.closure.Generation, previous) {
		log.acceptEntry(entry{origin: log.origin, index: log.held[log.origin], payload: payload})
	}
	return true
}
