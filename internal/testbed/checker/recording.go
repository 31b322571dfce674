package checker

import (
	"hash/crc32"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

// diskLossInterval is the time within which the loss of two disks of a region is outside the promise.
const diskLossInterval = 60 * time.Second

const recordingLabel label = "recording"

type recordedChunk struct {
	Checksum  uint32
	IsPresent bool
	// HasConflict tells that two copies differ.
	HasConflict bool
}

// NoteRecordedChunk adds a chunk of the exported recording. Chunks may repeat and come in any order.
func (shard *Shard) NoteRecordedChunk(chunk media.Chunk) {
	meeting := shard.meeting
	if !meeting.isPossibleChunk(chunk.Stream, chunk.Counter) {
		shard.summary.Violations.addViolation(WrongChunk, meeting.GetEndTime(), recordingLabel, "holds %v counter %d, which no speaker sent", chunk.Stream, chunk.Counter)
		return
	}
	shard.summary.addRecordedChunk(chunk.Stream, chunk.Counter, recordedChunk{Checksum: crc32.ChecksumIEEE(chunk.Body), IsPresent: true})
}

// isPossibleChunk reports whether a speaker of the meeting can reach counter, which bounds the logs.
func (meeting *Meeting) isPossibleChunk(stream media.StreamID, counter uint32) bool {
	return meeting.isKnownStream(stream) && int64(counter) < meeting.maxCounters[stream.Kind]
}

func (meeting *Meeting) countChunks(descriptor synthetic.Descriptor) int64 {
	return int64(meeting.source.GetPayloadBytes(descriptor)+media.MaxPayloadBytes-1) / media.MaxPayloadBytes
}

func (summary *Summary) addRecordedChunk(stream media.StreamID, counter uint32, chunk recordedChunk) {
	chunks := extendSlice(summary.Recorded[stream], int(counter)+1)
	summary.Recorded[stream] = chunks
	if known := chunks[counter]; known.IsPresent {
		chunk.HasConflict = chunk.HasConflict || known.HasConflict || known.Checksum != chunk.Checksum
	}
	chunks[counter] = chunk
}

// checkRecording compares the recording with the speakers' logs.
func (evaluation *evaluation) checkRecording() {
	meeting, summary := evaluation.meeting, evaluation.summary
	for stream, recorded := range summary.Recorded {
		log := summary.Sent[stream]
		for counter, chunk := range recorded {
			if chunk.IsPresent && (log == nil || counter >= len(log.Chunks) || chunk.HasConflict || chunk.Checksum != log.Chunks[counter].Checksum) {
				summary.Violations.addViolation(WrongChunk, meeting.GetEndTime(), recordingLabel, "holds %v counter %d with a body that the speaker did not send", stream, counter)
			}
		}
	}
	for stream, log := range summary.Sent {
		if log.IsProvisional {
			evaluation.checkProvisionalStream(stream, log)
		}
		region := meeting.getSpeakerRegion(stream.Speaker)
		recorded, getPromiseStart := summary.Recorded[stream], evaluation.newPromiseStartFunc(region)
		for counter, chunk := range log.Chunks {
			if !chunk.IsSaved || counter < len(recorded) && recorded[counter].IsPresent {
				continue
			}
			frame, _ := log.findFrame(uint32(counter))
			captureTime := meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
			hasIntactCopy := chunk.AcknowledgedBy&^evaluation.findLostDisks(region, captureTime) != 0
			isInBackup := func(saver int) bool { return evaluation.isInEachRestoredBackup(saver, captureTime, chunk.SaveTime) }
			if (captureTime >= getPromiseStart(chunk) || hasIntactCopy || slices.ContainsFunc(meeting.listSavingRegions(region, chunk), isInBackup)) && !evaluation.isDeletable(captureTime) {
				summary.Violations.addViolation(SavedChunkLost, captureTime, recordingLabel, "lacks %v counter %d, which the servers %08b acknowledged", stream, counter, chunk.AcknowledgedBy)
			}
		}
	}
}

// chunkPredicate reports whether the recording or a file has the chunk of stream at counter.
type chunkPredicate func(stream media.StreamID, counter uint32) bool

func (summary *Summary) isRecorded(stream media.StreamID, counter uint32) bool {
	return int(counter) < len(summary.Recorded[stream]) && summary.Recorded[stream][counter].IsPresent
}

// checkProvisionalStream checks that no other stream repeats a frame of provisional. A restored disk and another computer's
// capture of the same instant may repeat it in the recording, but not in the programme.
func (evaluation *evaluation) checkProvisionalStream(provisional media.StreamID, log *streamLog) {
	summary := evaluation.summary
	for stream, other := range summary.Sent {
		switch {
		case stream == provisional || stream.Speaker != provisional.Speaker || stream.Kind != provisional.Kind:
		case !log.IsRestored && other.Computer == log.Computer:
			evaluation.checkHeldOnce(provisional, stream, recordingLabel, summary.isRecorded)
		case summary.Export != nil:
			evaluation.checkHeldOnce(provisional, stream, programmeLabel, summary.Export.Programme.HasCounter)
		}
	}
}

// checkHeldOnce checks that holder has no part of a frame in both streams.
func (evaluation *evaluation) checkHeldOnce(provisional, stream media.StreamID, holder label, hasChunk chunkPredicate) {
	summary := evaluation.summary
	indices := summary.listHeldFrames(provisional, hasChunk)
	if len(indices) == 0 {
		return
	}
	for _, index := range summary.listHeldFrames(stream, hasChunk) {
		if slices.Contains(indices, index) {
			summary.Violations.addViolation(WrongChunk, evaluation.meeting.GetEndTime(), holder, "holds frame %d in %v and in %v, expected it once", index, provisional, stream)
		}
	}
}

// listHeldFrames returns the index of each sent frame of stream for a chunk of which hasChunk is true.
func (summary *Summary) listHeldFrames(stream media.StreamID, hasChunk chunkPredicate) (indices []uint32) {
	for counter := range summary.Sent[stream].Chunks {
		if frame, isFound := summary.Sent[stream].findFrame(uint32(counter)); isFound && hasChunk(stream, uint32(counter)) {
			indices = append(indices, frame.Index)
		}
	}
	return slices.Compact(indices)
}

// findLostDisks returns each server of region or its fallback region that has lost its disk at or after since.
func (evaluation *evaluation) findLostDisks(region int, since time.Duration) (servers deployment.ServerSet) {
	for _, outage := range evaluation.summary.ServerOutages {
		if index, isUsable := evaluation.meeting.findServerIndex(region, outage.Server); isUsable && outage.LosesDisk && outage.Start >= since {
			servers.Add(index)
		}
	}
	return servers
}

// isInEachRestoredBackup reports whether region has lost two disks since captureTime only in restores of backups from after saveTime.
func (evaluation *evaluation) isInEachRestoredBackup(region int, captureTime, saveTime time.Duration) bool {
	export := evaluation.summary.Export
	return export != nil && !evaluation.hasLostTwoDisks(region, captureTime) && !slices.ContainsFunc(export.Restores, func(restore Restore) bool {
		return restore.Region == region && restore.Time >= captureTime && restore.BackupTime <= saveTime
	})
}

// listSavingRegions returns those of region and its fallback region of which savedCopyCount servers have acknowledged chunk, a chunk
// of a speaker of region. Without any, it returns region.
func (meeting *Meeting) listSavingRegions(region int, chunk sentChunk) []int {
	switch fallback := meeting.scenario.Regions[region].FallbackRegion; {
	case (chunk.AcknowledgedBy &^ ownServers).CountServers() < savedCopyCount:
		return []int{region}
	case (chunk.AcknowledgedBy & ownServers).CountServers() < savedCopyCount:
		return []int{*fallback}
	default:
		return []int{region, *fallback}
	}
}

// newPromiseStartFunc returns a function that gives the capture time from which a region that saved chunk, of a speaker of region, must keep it.
func (evaluation *evaluation) newPromiseStartFunc(region int) func(chunk sentChunk) time.Duration {
	var lossTimes []time.Duration
	for index := range evaluation.meeting.scenario.Regions {
		lossTimes = append(lossTimes, evaluation.findLastDoubleDiskLoss(index))
	}
	return func(chunk sentChunk) time.Duration {
		start := plan.Never
		for _, saver := range evaluation.meeting.listSavingRegions(region, chunk) {
			start = min(start, lossTimes[saver])
		}
		return start
	}
}

// findLastDoubleDiskLoss returns when region last lost a disk within 60 s of another server's, or 0.
func (evaluation *evaluation) findLastDoubleDiskLoss(region int) (last time.Duration) {
	for _, first := range evaluation.summary.ServerOutages {
		for _, second := range evaluation.summary.ServerOutages {
			isPair := first.LosesDisk && second.LosesDisk && int(first.Server.Region) == region && int(second.Server.Region) == region && first.Server != second.Server
			if isPair && (second.Start-first.Start).Abs() <= diskLossInterval {
				last = max(last, second.Start)
			}
		}
	}
	return last
}

// savedCounts counts the chunks that were captured while their speaker could reach two servers.
type savedCounts struct {
	captured, savedInTime int64
}

// countSavedChunks returns the counts of each region and second. A frame that the source produced and
// the speaker never numbered counts as not saved.
func (evaluation *evaluation) countSavedChunks() [][]savedCounts {
	meeting := evaluation.meeting
	counts := make([][]savedCounts, len(meeting.slots))
	for region := range counts {
		counts[region] = make([]savedCounts, meeting.endSecond+1)
	}
	addFrame := func(descriptor synthetic.Descriptor, chunkCount, savedCount int64) {
		if captureTime := meeting.getCaptureTime(descriptor.Speaker, descriptor.Kind, descriptor.Index); evaluation.canSave(descriptor.Speaker, captureTime) {
			second := &counts[meeting.getSpeakerRegion(descriptor.Speaker)][meeting.getSecond(captureTime)]
			second.captured, second.savedInTime = second.captured+chunkCount, second.savedInTime+savedCount
		}
	}
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		for _, frame := range log.Frames {
			var savedCount int64
			for _, chunk := range log.getChunks(frame) {
				if chunk.IsSaved && chunk.SaveTime-meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index) <= saveDeadline {
					savedCount++
				}
			}
			addFrame(synthetic.Descriptor{Index: frame.Index, Speaker: stream.Speaker, Kind: stream.Kind}, int64(frame.ChunkCount), savedCount)
		}
	}
	for speaker, sentFrames := range evaluation.sentFrames {
		for kind, frames := range sentFrames[:media.RecordedKindCount] {
			for index, state := range frames {
				descriptor := synthetic.Descriptor{Index: uint32(index), Speaker: media.SpeakerID(speaker + 1), Kind: media.Kind(kind), IsKey: kind == int(media.Audio)}
				isCaptured := !meeting.isInterpreter(descriptor.Speaker)
				if descriptor.Kind == media.Audio {
					isCaptured = meeting.config.Plan.IsTalking(speaker, meeting.getCaptureTime(descriptor.Speaker, media.Audio, descriptor.Index))
				}
				if state == notSent && isCaptured {
					addFrame(descriptor, meeting.countChunks(descriptor), 0)
				}
			}
		}
	}
	return counts
}

func (evaluation *evaluation) countUnsavedChunks() []int64 {
	meeting := evaluation.meeting
	counts := make([]int64, len(meeting.phases))
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		for counter, chunk := range log.Chunks {
			if chunk.IsSaved {
				continue
			}
			if frame, _ := log.findFrame(uint32(counter)); meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index) < meeting.measured.End {
				counts[stream.Speaker-1]++
			}
		}
	}
	return counts
}

// canSave reports whether speaker was running and could reach two servers at instant.
func (evaluation *evaluation) canSave(speaker media.SpeakerID, instant time.Duration) bool {
	meeting := evaluation.meeting
	if slices.ContainsFunc(meeting.config.SourceOutages, func(outage SourceOutage) bool {
		return outage.Speaker == speaker && outage.Region == scenario.Any && outage.containsTime(instant)
	}) {
		return false
	}
	region := meeting.getSpeakerRegion(speaker)
	if fallback := meeting.scenario.Regions[region].FallbackRegion; fallback != nil && evaluation.countWorkingServers(region, instant) == 0 {
		region = *fallback
	}
	return evaluation.countWorkingServers(region, instant) >= savedCopyCount
}

func (evaluation *evaluation) countWorkingServers(region int, instant time.Duration) int {
	var failed deployment.ServerSet
	for _, outage := range evaluation.summary.ServerOutages {
		if int(outage.Server.Region) == region && (Period{outage.Start, outage.End}).containsTime(instant) {
			failed.Add(outage.Server.Index)
		}
	}
	return evaluation.meeting.scenario.Regions[region].ServerCount - failed.CountServers()
}
