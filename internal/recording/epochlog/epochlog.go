// Package epochlog keeps a record of each start of a speaker's program beside its spool. It performs no I/O.
//
// A program can end before any server has read its clock. The next start then reports how the starts follow each
// other, through which an export places the commands among that program's frames.
package epochlog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// FileNamePrefix starts the name of each file.
	FileNamePrefix = "epochs-"
	// maxStartCount is the number of earlier starts that are kept. maxFileBytes exceeds the size of their file.
	maxStartCount, maxFileBytes = 256, 1 << 16
	// startBytes is the size of an encoded programStart.
	startBytes = 48
	// writeInterval is the time between two writes in an offline epoch, and after a failure.
	writeInterval = time.Second
)

var fileFormat = record.Format{Magic: "MREP", Version: 1}

// State is what a program knows of its current epoch.
type State struct {
	Epoch media.Epoch
	// OriginTime has the timestamp 0.
	OriginTime clock.Instant
	// ControlVersion changes with each command that the program learns of.
	ControlVersion uint64
	// IsUnannounced is true while no server has confirmed an Epoch that is not offline.
	IsUnannounced bool
	// IsProvisional is true for an offline Epoch that has no frames once the next one follows.
	IsProvisional bool
}

// programStart is one run of the program or its offline part, which lasted from startTime until endTime or later.
type programStart struct {
	// epoch is its latest one.
	epoch                          media.Epoch
	bootID                         uint64
	originTime, startTime, endTime clock.Instant
	// wallOffset is Unix time minus the program's clock.
	wallOffset time.Duration
}

func (earlier programStart) linkTo(later programStart) Link {
	link := Link{
		Earlier: earlier.epoch, Later: later.epoch, Gap: later.startTime.Sub(earlier.endTime),
		EndTime: earlier.endTime - earlier.originTime, StartTime: later.startTime - later.originTime,
	}
	calendarGap := link.Gap + later.wallOffset - earlier.wallOffset
	link.IsExact = earlier.bootID != 0 && earlier.bootID == later.bootID && IsClockContinuous(link.Gap, calendarGap)
	if !link.IsExact {
		link.Gap = max(calendarGap, 0)
	}
	return link
}

// Log is the starts of one person's program in one meeting.
type Log struct {
	env      node.Environment
	fileName string
	earlier  []programStart
	current  programStart
	// previousEpoch is the last one in the file at this start.
	previousEpoch media.Epoch
	// writtenState is the state of the latest write. It is repeated at nextWriteTime.
	writtenState     State
	nextWriteTime    clock.Instant
	isBusy, isLoaded bool
}

// GetFileName returns the name of the log of the person and meeting in claims.
func GetFileName(claims auth.Claims) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %d %q", claims.Meeting, claims.Speaker, claims.Subject))
	return fmt.Sprintf("%s%x", FileNamePrefix, hash[:8])
}

// New returns the log of the program that starts at now, and begins to load the earlier starts from env.Disk.
func New(now clock.Instant, env node.Environment, claims auth.Claims) *Log {
	log := &Log{
		env: env, fileName: GetFileName(claims), current: programStart{bootID: env.BootID, startTime: now},
		nextWriteTime: clock.Never, isBusy: true, isLoaded: env.Disk == nil,
	}
	if env.Disk != nil {
		env.Disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: log.fileName, Length: maxFileBytes}, log.handleRead)
	}
	return log
}

func (log *Log) handleRead(_ clock.Instant, result node.DiskResult) {
	log.isBusy, log.isLoaded = false, true
	payloads, err := decodeRecords(result.Data)
	if err = cmp.Or(result.Err, err); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.env.Logger.Warn("record of earlier starts is damaged or unreadable; an export may withhold their offline media", "file", log.fileName, "error", err)
	}
	var loaded []programStart
	for _, payload := range payloads[max(len(payloads)-maxStartCount, 0):] {
		reader := binenc.NewReader(payload)
		start := programStart{
			epoch: media.Epoch(reader.ReadUint64()), bootID: reader.ReadUint64(), originTime: clock.Instant(reader.ReadUint64()),
			startTime: clock.Instant(reader.ReadUint64()), endTime: clock.Instant(reader.ReadUint64()), wallOffset: time.Duration(reader.ReadUint64()),
		}
		if reader.GetError() == nil {
			loaded = append(loaded, start)
		}
	}
	if len(loaded) > 0 {
		log.previousEpoch = loaded[len(loaded)-1].epoch
	}
	log.earlier = append(loaded, log.earlier...) // EndClock can precede the read.
}

// SetState writes the file if state has changed or a write is due. It ignores a state without an epoch.
func (log *Log) SetState(now clock.Instant, state State) {
	if log.isBusy || state.Epoch == 0 || state == log.writtenState && now < log.nextWriteTime {
		return
	}
	// The second write after a change lies beyond the error bound of the command that caused it.
	log.nextWriteTime = clock.Never
	if state != log.writtenState || state.Epoch.IsOffline() {
		log.nextWriteTime = now.Add(writeInterval)
	}
	log.updateStarts(now, state)
	log.writtenState, log.isBusy = state, true
	var payloads [][]byte
	for _, start := range log.listStarts() {
		var payload []byte
		for _, field := range [...]uint64{uint64(start.epoch), start.bootID, uint64(start.originTime), uint64(start.startTime), uint64(start.endTime), uint64(start.wallOffset)} {
			payload = binary.BigEndian.AppendUint64(payload, field)
		}
		payloads = append(payloads, payload)
	}
	request := node.DiskRequest{Operation: node.DiskReplace, Name: log.fileName, Data: fileFormat.EncodeFile(payloads)}
	log.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		if log.isBusy = false; result.Err != nil { // The spool reports a failing disk.
			log.nextWriteTime = now.Add(writeInterval)
		}
	})
}

func (log *Log) updateStarts(now clock.Instant, state State) {
	if log.current.epoch == 0 {
		log.current.wallOffset = time.Duration(log.env.GetWallTime().UnixNano()) - now.Sub(0)
	}
	if (log.current.epoch.IsOffline() && !log.writtenState.IsProvisional || log.writtenState.IsUnannounced) && state.Epoch != log.current.epoch {
		// The only readings of the offline epoch's clock can be lost with a server's memory, so it gets a link like an earlier start.
		// An unannounced epoch has no reading.
		log.current.endTime = now
		log.earlier = log.listStarts()
		log.current.startTime = now
	}
	log.current.epoch, log.current.originTime, log.current.endTime = state.Epoch, state.OriginTime, now
}

// EndClock ends the current start in state at endTime. The next one begins at now, and the time between the two is unknown.
func (log *Log) EndClock(endTime, now clock.Instant, state State) {
	if state.Epoch != 0 {
		log.updateStarts(endTime, state)
	}
	log.earlier = log.listStarts()
	log.current, log.writtenState = programStart{bootID: log.env.Random.Uint64(), startTime: now}, State{}
}

// listStarts adds the current start to the end of each branch.
func (log *Log) listStarts() (starts []programStart) {
	if log.current.epoch == 0 {
		return log.earlier
	}
	for index, start := range log.earlier {
		if starts = append(starts, start); isLastOfBranch(log.earlier, index) {
			starts = append(starts, log.current)
		}
	}
	if !slices.Contains(starts, log.current) {
		starts = append(starts, log.current)
	}
	return starts
}

// GetLinks returns the link from each start to the next.
func (log *Log) GetLinks() (links []Link) {
	starts := log.listStarts()
	for index := 1; index < len(starts); index++ {
		if starts[index-1].epoch != 0 && starts[index].epoch != 0 {
			links = append(links, starts[index-1].linkTo(starts[index]))
		}
	}
	if slices.Contains(starts, programStart{}) {
		return addBootLinks(links, starts)
	}
	return links
}

// GetStartTime returns when the program started, or left its offline epoch.
func (log *Log) GetStartTime() clock.Instant { return log.current.startTime }

// IsLoaded reports whether the earlier starts are known.
func (log *Log) IsLoaded() bool { return log.isLoaded }

// GetPreviousEpoch returns the latest epoch of the last earlier start that had one, or 0.
func (log *Log) GetPreviousEpoch() media.Epoch { return log.previousEpoch }

// HadOnlineEpoch reports whether a start or a clock step before the current one has had an epoch from a server.
func (log *Log) HadOnlineEpoch() bool {
	return slices.ContainsFunc(log.earlier, func(start programStart) bool { return start.epoch != 0 && !start.epoch.IsOffline() })
}

// NeedsEpoch reports whether the previous start ended in an offline epoch, and the current one has no epoch to link it to.
func (log *Log) NeedsEpoch() bool {
	for index, start := range log.earlier {
		if log.current.epoch == 0 && start.epoch.IsOffline() && isLastOfBranch(log.earlier, index) {
			return true
		}
	}
	return false
}
