package spool

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
)

const (
	// delayedFrameTimeout bounds the time after a delayed on-air frame for which more of them are expected.
	delayedFrameTimeout = time.Second
	// refreshDelay is the time after a command at which a closed record gets a new end. It exceeds the command's error bound.
	refreshDelay = time.Second
)

// Input is what a program knows of its source now.
type Input struct {
	// Epoch is 0 while the program has none. State then applies to its last one.
	Epoch media.Epoch
	State recording.AirState
	// HasSource is false if no delayed frame can follow.
	HasSource bool
	// Timestamp is the present, and EndTimestamp the time before which every frame has been added.
	Timestamp, EndTimestamp uint32
	// ControlVersion changes with each command that the program learns of.
	ControlVersion uint64
}

// trackedRecord is a recording.ClosingRecord with the state of its copies.
type trackedRecord struct {
	recording.ClosingRecord
	// requiredVersion is that of the last change that the servers and the disk must get. An open record also changes with each chunk.
	requiredVersion uint32
	// durableServers have stored requiredVersion. isSaved is true once they suffice.
	durableServers deployment.ServerSet
	isSaved        bool
	// writtenVersion is that of the file.
	writtenVersion uint32
}

func (record *trackedRecord) commitState(state recording.AirState) {
	record.Version++
	record.State, record.requiredVersion, record.durableServers, record.isSaved = state, record.Version, 0, false
}

// closingLog has the records of all epochs on the speaker's disk.
type closingLog struct {
	// own has the records of this start, of which the last is current. earlier has the others, once isLoaded.
	own, earlier []*trackedRecord
	isLoaded     bool
	// isResent is true once earlier has recording.Resent.
	isResent bool
	// The current record stays open until delayedFrameDeadline.
	delayedFrameDeadline, refreshTime clock.Instant
	controlVersion                    uint64
	// nextIndex is where the next poll continues among the records other than the current one.
	nextIndex int
}

func (log *closingLog) listRecords() []*trackedRecord { return slices.Concat(log.earlier, log.own) }

func (log *closingLog) findRecord(epoch media.Epoch) *trackedRecord {
	for _, records := range [...][]*trackedRecord{log.own, log.earlier} {
		if index := slices.IndexFunc(records, func(record *trackedRecord) bool { return record.Epoch == epoch }); index >= 0 {
			return records[index]
		}
	}
	return nil
}

func (log *closingLog) getCurrentRecord() *trackedRecord {
	if len(log.own) == 0 {
		return nil
	}
	return log.own[len(log.own)-1]
}

func (log *closingLog) hasUnsavedRecord() bool {
	isUnsaved := func(record *trackedRecord) bool { return !record.isSaved }
	return slices.ContainsFunc(log.own, isUnsaved) || slices.ContainsFunc(log.earlier, isUnsaved)
}

// selectEpoch finishes the current record and opens the next, unless epoch is 0 or the current one. It returns the current record, or nil.
func (spool *Spool) selectEpoch(now clock.Instant, epoch media.Epoch) *trackedRecord {
	log := &spool.closings
	previous := log.getCurrentRecord()
	if epoch == 0 || previous != nil && previous.Epoch == epoch {
		return previous
	}
	input := spool.config.GetInput(now)
	opened := &trackedRecord{ClosingRecord: recording.ClosingRecord{Speaker: spool.config.Speaker, Epoch: epoch, StartTimestamp: input.Timestamp}}
	if spool.config.HasEarlierLoss {
		opened.Flags = recording.FollowsLoss
	}
	if previous != nil {
		previous.commitState(recording.AirFinished)
		opened.PreviousEpoch = previous.Epoch
	} else if log.isLoaded {
		opened.PreviousEpoch = log.getLastEarlierEpoch()
	}
	opened.commitState(recording.AirOpen)
	log.own = append(log.own, opened)
	return opened
}

// recordChunk adds a chunk of this start to the record of its epoch.
func (spool *Spool) recordChunk(now clock.Instant, chunk media.Chunk) {
	record := spool.selectEpoch(now, chunk.Stream.Epoch)
	header, _, err := media.ParseBody(chunk.Body)
	if err != nil || header.Mark != media.OnAir {
		return
	}
	if record.AddChunk(chunk.Stream, chunk.Counter); record.State != recording.AirOpen {
		record.commitState(recording.AirOpen)
	}
	if header.Repeat == media.Original {
		delay := min(time.Duration(header.SourceAge)*media.TimestampUnit, delayedFrameTimeout)
		spool.closings.delayedFrameDeadline = max(spool.closings.delayedFrameDeadline, now.Add(delay))
	}
}

// AddRevision adds revision to the records of this start that it overlaps.
func (spool *Spool) AddRevision(revision recording.Revision) {
	for _, record := range slices.Backward(spool.closings.own) {
		record.Revisions.AddRevision(revision)
		record.commitState(record.State)
		if record.StartTimestamp <= revision.First {
			return
		}
	}
}

// updateCurrentRecord applies Config.GetInput.
func (spool *Spool) updateCurrentRecord(now clock.Instant) {
	log, input := &spool.closings, spool.config.GetInput(now)
	if input.HasSource && now < log.delayedFrameDeadline {
		input.State = recording.AirOpen
	}
	record := spool.selectEpoch(now, input.Epoch)
	switch {
	case record == nil:
		return
	case input.State != record.State:
		record.commitState(input.State)
		log.refreshTime = now.Add(refreshDelay)
	case input.State == recording.AirOpen:
		record.Version++
	case input.State != recording.AirEnded && now >= log.refreshTime:
		record.commitState(input.State)
		log.refreshTime = clock.Never
	default:
		if input.ControlVersion != log.controlVersion {
			log.controlVersion, log.refreshTime = input.ControlVersion, min(log.refreshTime, now.Add(refreshDelay))
		}
		return
	}
	if input.Epoch != 0 { // Without one, the clock can have stepped.
		record.EndTimestamp = max(record.EndTimestamp, input.EndTimestamp)
	}
}

// selectPolledRecords returns the current record, and as many others in turn as fit recording.MaxClosingBytes.
func (log *closingLog) selectPolledRecords() (selected []recording.ClosingRecord) {
	records := log.listRecords()
	if current := log.getCurrentRecord(); current != nil {
		selected, records = append(selected, current.ClosingRecord), records[:len(records)-1]
	}
	for range records {
		next := records[len(records)-1-log.nextIndex%len(records)].ClosingRecord
		if len(recording.AppendClosingRecords(nil, append(selected, next))) > recording.MaxClosingBytes {
			break
		}
		selected = append(selected, next)
		log.nextIndex++
	}
	return selected
}

func (spool *Spool) markRecordsDurable(server int, versions []protocol.RecordVersion) {
	for _, stored := range versions {
		if record := spool.closings.findRecord(stored.Epoch); record != nil && !record.isSaved && stored.Version >= record.requiredVersion && stored.Flags == record.Flags {
			record.durableServers.Add(uint8(server))
			record.isSaved = (record.durableServers & spool.getRegionServers(server)).CountServers() >= min(requiredCopyCount, spool.countOwnServers())
		}
	}
}

// isAirStatePending returns Status.IsAirStatePending.
func (spool *Spool) isAirStatePending(now clock.Instant) bool {
	current := spool.closings.getCurrentRecord()
	return spool.closings.hasUnsavedRecord() || current != nil && current.State != spool.config.GetInput(now).State
}
