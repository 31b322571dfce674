package checker

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
)

// maxRunLength bounds the chunks that count as wrong because of one that is.
const maxRunLength = 128

// recordedRun stands for consecutive present elements of Summary.Recorded.
type recordedRun struct {
	FirstCounter, ChunkCount uint32
	// Checksum is the CRC-32 of the chunks' checksums.
	Checksum    uint32
	HasConflict bool
}

func extendRunChecksum(runChecksum, chunkChecksum uint32) uint32 {
	return crc32.Update(runChecksum, crc32.IEEETable, binary.BigEndian.AppendUint32(nil, chunkChecksum))
}

// PackSummary rewrites summary so that it compresses well; a checksum for each chunk alone would take megabytes. Only Encode and
// UnpackSummaries may follow. It rounds save and arrival times up, and keeps the bytes of a class only for whole seconds.
func (meeting *Meeting) PackSummary(summary *Summary) {
	summary.packGroups()
	summary.packArrivals()
	for stream, log := range summary.Sent {
		meeting.togglePredictedChecksums(stream, log)
		for index := range log.Chunks {
			log.Chunks[index].SaveTime = (log.Chunks[index].SaveTime + time.Millisecond - 1) / time.Millisecond
		}
		log.applyDifferences(-1)
	}
	summary.RecordedRuns = map[media.StreamID][]recordedRun{}
	for stream, chunks := range summary.Recorded {
		var runs []recordedRun
		for counter, chunk := range chunks {
			if !chunk.IsPresent {
				continue
			}
			if counter%maxRunLength == 0 || !chunks[counter-1].IsPresent {
				runs = append(runs, recordedRun{FirstCounter: uint32(counter)})
			}
			run := &runs[len(runs)-1]
			run.ChunkCount, run.Checksum, run.HasConflict = run.ChunkCount+1, extendRunChecksum(run.Checksum, chunk.Checksum), run.HasConflict || chunk.HasConflict
		}
		summary.RecordedRuns[stream] = runs
	}
	clear(summary.Recorded)
}

// UnpackSummaries inverts PackSummary for all summaries of a run. A recorded run that differs from the speaker's log gets a
// conflict in each of its chunks.
func (meeting *Meeting) UnpackSummaries(summaries []*Summary) {
	sent := map[media.StreamID]*streamLog{}
	for _, summary := range summaries {
		summary.unpackGroups()
		summary.unpackArrivals()
		for stream, log := range summary.Sent {
			log.applyDifferences(1)
			for index := range log.Chunks {
				log.Chunks[index].SaveTime *= time.Millisecond
			}
			meeting.togglePredictedChecksums(stream, log)
			sent[stream] = log
		}
	}
	for _, summary := range summaries {
		for stream, runs := range summary.RecordedRuns {
			for _, run := range runs {
				summary.addRecordedRun(stream, run, sent[stream])
			}
		}
		summary.RecordedRuns = nil
	}
}

// addRecordedRun takes the chunks' checksums from log, which may be nil.
func (summary *Summary) addRecordedRun(stream media.StreamID, run recordedRun, log *streamLog) {
	checksums, runChecksum := make([]uint32, run.ChunkCount), uint32(0)
	for offset := range checksums {
		if counter := int(run.FirstCounter) + offset; log != nil && counter < len(log.Chunks) {
			checksums[offset] = log.Chunks[counter].Checksum
		}
		runChecksum = extendRunChecksum(runChecksum, checksums[offset])
	}
	for offset, checksum := range checksums {
		summary.addRecordedChunk(stream, run.FirstCounter+uint32(offset), recordedChunk{Checksum: checksum, IsPresent: true, HasConflict: run.HasConflict || runChecksum != run.Checksum})
	}
}

// togglePredictedChecksums XORs each checksum with that of the body which the frame's header and the synthetic source predict.
func (meeting *Meeting) togglePredictedChecksums(stream media.StreamID, log *streamLog) {
	var payload, body []byte
	for frameIndex, header := range log.Headers {
		frame := log.Frames[frameIndex]
		payload = meeting.source.AppendPayload(payload[:0], synthetic.Descriptor{Index: frame.Index, Speaker: stream.Speaker, Kind: stream.Kind, IsKey: frame.IsKey})
		chunks := log.getChunks(frame)
		header.Index = 0
		for piece := range slices.Chunk(payload, (len(payload)+len(chunks)-1)/len(chunks)) {
			body = media.AppendBody(body[:0], header, piece)
			chunks[header.Index].Checksum ^= crc32.ChecksumIEEE(body)
			header.Index++
		}
	}
}

// applyDifferences replaces the increasing fields with their differences if sign is -1, and restores them if it is 1.
func (log *streamLog) applyDifferences(sign int) {
	visitPairs(log.Chunks, sign, func(previous, current *sentChunk) { current.SaveTime += time.Duration(sign) * previous.SaveTime })
	visitPairs(log.Headers, sign, func(previous, current *media.Header) { current.Timestamp += uint32(sign) * previous.Timestamp })
	visitPairs(log.Frames, sign, func(previous, current *numberedFrame) {
		current.Index += uint32(sign) * (previous.Index + 1)
		current.FirstCounter += uint32(sign) * (previous.FirstCounter + uint32(previous.ChunkCount))
	})
}

// visitPairs visits adjacent elements, from the last pair to the first if sign is -1, and in the other direction if it is 1.
func visitPairs[T any](values []T, sign int, visit func(previous, current *T)) {
	for step := 1; step < len(values); step++ {
		index := step
		if sign < 0 {
			index = len(values) - step
		}
		visit(&values[index-1], &values[index])
	}
}
