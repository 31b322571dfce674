package control

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

const (
	// writeRetryDelay is the time between two attempts to write to a failing disk.
	writeRetryDelay = time.Second
	// scrubInterval is how often a file is read back, and so how long damage can go unnoticed.
	scrubInterval = 5 * time.Second
	// loadTimeout is how long a read may take before the file counts as unreadable.
	loadTimeout = 3 * time.Second
)

var errFileChanged = errors.New("the contents differ from what was stored")

var errLoadTimeout = errors.New("the read has not completed after " + loadTimeout.String())

// storage is the state of a log's file, which each change replaces atomically.
type storage struct {
	fileName                     string
	isLoaded, isDirty, isWriting bool
	// isDamaged is true if entries may be missing from what was loaded. The file is then kept until the catch-up.
	isDamaged bool
	// writeErr is the error of the last write, which is repeated at retryTime.
	writeErr  error
	retryTime clock.Instant
	// contents is what the file should hold, or nil if it need not exist. scrubTime is when to compare them, or clock.Never during a comparison.
	contents  []byte
	scrubTime clock.Instant
	// onAirCount is the number of committed on-air commands in the file.
	onAirCount int
	// startsLive and isProvisional are those of File. They keep the loaded values until the catch-up.
	startsLive, isProvisional bool
	// hasStartedLive is File.HasStartedLive. It never becomes false again.
	hasStartedLive bool
	// isFromBackup and scheduleReset are those of File.
	isFromBackup  bool
	scheduleReset ScheduleReset
}

func (replica *Replica) loadLog(log *replicatedLog) {
	request := node.DiskRequest{Operation: node.DiskRead, Name: log.storage.fileName, Length: MaxFileBytes}
	replica.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		file, err := File{}, result.Err
		if err == nil {
			file, err = ParseFile(result.Data)
		}
		log.mergeFile(file)
		if !replica.isCaughtUp {
			log.storage.scheduleReset = file.scheduleReset
		}
		if log == replica.logs[meetingLog] && !replica.isCaughtUp {
			log.storage.startsLive, log.storage.isProvisional = file.StartsLive, file.isProvisional || file.Meeting == ""
			log.storage.isFromBackup = file.isFromBackup
			replica.restoreStartLive(file)
		}
		switch {
		case log.storage.isLoaded:
		case errors.Is(err, fs.ErrNotExist):
			// The export tells a region without commands from one whose log is missing by this file.
			log.storage.isLoaded, log.storage.isDirty = true, log == replica.logs[meetingLog]
		case err != nil:
			replica.markDamaged(log, err)
		default:
			log.local.stored.addClosure(log.local.received.heads...)
			log.storage.contents, log.storage.scrubTime = result.Data, now.Add(scrubInterval)
			log.storage.isLoaded, log.storage.onAirCount = true, log.countCommittedOnAirCommands()
			log.storage.isDirty = file.IsVersion1
		}
		replica.mergeHandover(log)
		replica.handleChange(now)
	})
}

func (log *replicatedLog) mergeFile(file File) {
	for index := range file.Entries {
		log.mergeEntry(&file.Entries[index])
	}
	for _, entry := range file.Entries {
		if file.committedIDs[entry.ID] {
			log.local.committed.addClosure(entry.ID)
		}
	}
}

func (replica *Replica) markDamaged(log *replicatedLog, err error) {
	replica.env.Logger.Error("control log is damaged or unreadable; it will be rewritten once this server has caught up",
		"file", log.storage.fileName, "error", err)
	log.storage.isLoaded, log.storage.isDamaged, log.storage.isDirty = true, true, true
	replica.damagedFileCount++
}

func (log *replicatedLog) countCommittedOnAirCommands() (count int) {
	for index, entry := range log.entries {
		if entry.Kind.IsOnAir() && log.local.committed.hasIndex(index) {
			count++
		}
	}
	return count
}

func (replica *Replica) getFile(log *replicatedLog) File {
	file := File{Entries: copyEntries(log.entries), committedIDs: map[EntryID]bool{}, scheduleReset: log.storage.scheduleReset}
	if log == replica.logs[meetingLog] {
		file.Meeting, file.StartsLive, file.isProvisional = replica.config.Meeting, log.storage.startsLive, log.storage.isProvisional
		file.HasStartedLive, file.isFromBackup = log.storage.hasStartedLive, log.storage.isFromBackup
	}
	for index, entry := range log.entries {
		if log.local.committed.hasIndex(index) {
			file.committedIDs[entry.ID] = true
		}
	}
	return file
}

// storeLog writes the file if it is out of date. Before the catch-up it leaves a damaged file as it is and creates
// no empty one, so that neither looks whole afterwards.
func (replica *Replica) storeLog(now clock.Instant, log *replicatedLog) {
	state := &log.storage
	if !state.isLoaded || !state.isDirty || state.isWriting || now < state.retryTime {
		return
	}
	if !replica.isCaughtUp && (state.isDamaged || len(log.entries) == 0) {
		return
	}
	heads := slices.Clone(log.local.received.heads)
	state.isDirty, state.isWriting, state.onAirCount = false, true, log.committedOnAirCount
	request := node.DiskRequest{Operation: node.DiskReplace, Name: state.fileName, Data: EncodeFile(replica.getFile(log))}
	replica.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		switch {
		case result.Err != nil && state.writeErr == nil:
			replica.env.Logger.Error("control log was not written", "file", request.Name, "error", result.Err)
		case result.Err == nil && (state.isDamaged || state.writeErr != nil):
			replica.env.Logger.Info("control log is repaired", "file", request.Name)
		}
		state.isWriting, state.writeErr = false, result.Err
		if result.Err != nil {
			state.isDirty, state.retryTime = true, now.Add(writeRetryDelay)
			return
		}
		state.isDamaged, state.contents, state.scrubTime = false, request.Data, now.Add(scrubInterval)
		log.local.stored.addClosure(heads...)
		replica.handleChange(now)
	})
}

// scrubLog reads the file back when that is due, and marks it for a rewrite if it has changed or gone.
func (replica *Replica) scrubLog(now clock.Instant, log *replicatedLog) {
	state := &log.storage
	if state.contents == nil || state.isDamaged || state.isWriting || now < state.scrubTime {
		return
	}
	expected := state.contents
	state.scrubTime = clock.Never
	request := node.DiskRequest{Operation: node.DiskRead, Name: state.fileName, Length: len(expected) + 1}
	replica.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		state.scrubTime = now.Add(scrubInterval)
		if result.Err == nil && bytes.Equal(result.Data, expected) {
			return
		}
		replica.markDamaged(log, cmp.Or(result.Err, errFileChanged))
		log.local.stored = log.newSet()
		replica.handleChange(now)
	})
}
