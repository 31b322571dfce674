package checker

import (
	"hash/crc32"
	"iter"
	"sort"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
)

const (
	// saveDeadline is the longest time from capture to saved for a chunk that counts in saved_share.
	saveDeadline = 2 * time.Second
	// savedCopyCount is the number of acknowledgments that make a chunk saved.
	savedCopyCount = 2
)

type sentChunk struct {
	// SaveTime is set if IsSaved is true.
	SaveTime time.Duration
	Checksum uint32
	// AcknowledgedBy has the indices that Meeting.findServerIndex returns.
	AcknowledgedBy deployment.ServerSet
	// SentTo has the regions to which the speaker sent it live. It is 0 unless Meeting.canChangeServingRegion is true.
	SentTo servingRegions
	// IsMarked is true if the speaker marked the chunk as off air.
	IsSaved, IsMarked bool
}

// streamLog is what a speaker sent in one stream.
type streamLog struct {
	// Frames is sorted by FirstCounter, and Chunks is indexed by counter.
	Frames       []numberedFrame
	Chunks       []sentChunk
	PayloadBytes int64
	// Headers has the header of each frame's first chunk, for PackSummary. It is empty if packets are decoded.
	Headers []media.Header
	// StartTime is when the first frame was numbered. A program holds its frames until it has reached a server.
	StartTime time.Duration
	// Computer is that of the Speaker that sent the stream.
	Computer int
	// IsProvisional is true for frames that a program wrote ahead, and did not withdraw before it ended.
	IsProvisional bool
	// IsRestored is true for withdrawn provisional frames that an old copy of the disk has brought back.
	IsRestored bool
	// HasLostSpool is true if Speaker.NoteSpoolLoss was called after the stream's first frame.
	HasLostSpool bool
}

// findFrame returns the frame that contains the chunk at counter. log may be nil.
func (log *streamLog) findFrame(counter uint32) (frame numberedFrame, isFound bool) {
	if log == nil || int(counter) >= len(log.Chunks) {
		return numberedFrame{}, false
	}
	index := sort.Search(len(log.Frames), func(index int) bool { return log.Frames[index].FirstCounter > counter })
	return log.Frames[index-1], true
}

func (log *streamLog) getChunks(frame numberedFrame) []sentChunk {
	return log.Chunks[frame.FirstCounter:][:frame.ChunkCount]
}

// iterateRecordedLogs yields the elements of summary.Sent whose kind is recorded.
func (summary *Summary) iterateRecordedLogs() iter.Seq2[media.StreamID, *streamLog] {
	return func(yield func(media.StreamID, *streamLog) bool) {
		for stream, log := range summary.Sent {
			if stream.Kind.IsRecorded() && !yield(stream, log) {
				return
			}
		}
	}
}

// Speaker is the speaker.Observer of all programs that one speaker runs on one computer.
type Speaker struct {
	shard    *Shard
	host     Host
	computer int
}

// AddComputer returns the same speaker's observer on another computer, which has its own camera and disk. computer is above 0.
func (speaker *Speaker) AddComputer(computer int) *Speaker {
	return &Speaker{shard: speaker.shard, host: speaker.host, computer: computer}
}

// AddSpeaker returns the observer of the speaker with id.
func (shard *Shard) AddSpeaker(id media.SpeakerID) *Speaker {
	return &Speaker{shard: shard, host: Host{Role: RoleSpeaker, Region: uint8(shard.meeting.getSpeakerRegion(id)), Index: int32(id) - 1}}
}

func (meeting *Meeting) getSpeakerRegion(id media.SpeakerID) int {
	return meeting.config.Plan.Speakers[id-1].Region
}

func (speaker *Speaker) addViolation(violation Violation, format string, arguments ...any) {
	speaker.shard.summary.Violations.addViolation(violation, speaker.shard.getTime(), speaker.host, format, arguments...)
}

// NoteFrameSent logs the numbers that the speaker gave to the chunks of frame.
func (speaker *Speaker) NoteFrameSent(_ clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte) {
	descriptor, isValid := synthetic.ParseDescriptor(frame.Payload)
	if !isValid || descriptor.Speaker != stream.Speaker || descriptor.Kind != stream.Kind || int32(stream.Speaker) != speaker.host.Index+1 {
		speaker.addViolation(WrongChunk, "sent frame %+v in %v, expected a frame of that stream", descriptor, stream)
		return
	}
	log := getOrCreate(speaker.shard.summary.Sent, stream)
	if int(firstCounter) != len(log.Chunks) {
		speaker.addViolation(WrongChunk, "numbered a new frame of %v from counter %d, expected %d", stream, firstCounter, len(log.Chunks))
		return
	}
	if len(log.Frames) == 0 {
		log.StartTime, log.Computer = speaker.shard.getTime(), speaker.computer
	}
	log.Frames = append(log.Frames, numberedFrame{descriptor.Index, firstCounter, uint16(len(bodies)), descriptor.IsKey})
	log.PayloadBytes += int64(len(frame.Payload))
	for index, body := range bodies {
		header, _, _ := media.ParseBody(body) // An invalid body fails where it is played.
		if index == 0 && speaker.shard.decoder == nil {
			log.Headers = append(log.Headers, header)
		}
		log.Chunks = append(log.Chunks, sentChunk{Checksum: crc32.ChecksumIEEE(body), IsMarked: header.Mark != media.OnAir})
	}
}

// NoteProvisionalFrame implements speaker.ProvisionalObserver.
func (speaker *Speaker) NoteProvisionalFrame(now clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte) {
	speaker.NoteFrameSent(now, stream, firstCounter, frame, bodies)
	getOrCreate(speaker.shard.summary.Sent, stream).IsProvisional = true
}

// NoteEpochWithdrawn implements speaker.ProvisionalObserver. From now on, a chunk of epoch is one that the speaker did not send.
func (speaker *Speaker) NoteEpochWithdrawn(epoch media.Epoch) {
	for kind := range media.KindCount {
		delete(speaker.shard.summary.Sent, media.StreamID{Epoch: epoch, Speaker: media.SpeakerID(speaker.host.Index + 1), Kind: media.Kind(kind)})
	}
}

// NoteDiskCopy returns the function to call when that copy replaces the speaker's disk. It undoes the withdrawal of the
// provisional frames in the copy: no program can know of it, and they can be the only version that is left.
// So the recording may then have them twice, and the programme may not.
func (speaker *Speaker) NoteDiskCopy() (noteRestore func()) {
	sent, copied := speaker.shard.summary.Sent, map[media.StreamID]*streamLog{}
	for stream, log := range sent {
		if log.IsProvisional && int32(stream.Speaker) == speaker.host.Index+1 {
			copied[stream] = log
		}
	}
	return func() {
		for stream, log := range copied {
			if sent[stream] == nil {
				sent[stream], log.IsRestored = log, true
			}
		}
	}
}

// NoteSpoolLoss records that the speaker's spool was replaced or damaged, or was in memory at a crash.
func (speaker *Speaker) NoteSpoolLoss() {
	for stream, log := range speaker.shard.summary.Sent {
		log.HasLostSpool = log.HasLostSpool || int32(stream.Speaker) == speaker.host.Index+1
	}
}

// NoteAcknowledgment logs that server acknowledged the chunks from firstCounter up to endCounter.
func (speaker *Speaker) NoteAcknowledgment(_ clock.Instant, server deployment.ServerID, stream media.StreamID, firstCounter, endCounter uint32) {
	log := speaker.shard.summary.Sent[stream]
	index, isUsable := speaker.shard.meeting.findServerIndex(int(speaker.host.Region), server)
	if log == nil || !isUsable {
		return
	}
	for counter := int(firstCounter); counter < min(int(endCounter), len(log.Chunks)); counter++ {
		log.Chunks[counter].AcknowledgedBy.Add(index)
	}
}

// NoteChunksSaved checks that two servers acknowledged the chunks from firstCounter up to endCounter.
func (speaker *Speaker) NoteChunksSaved(_ clock.Instant, stream media.StreamID, firstCounter, endCounter uint32) {
	log, now := speaker.shard.summary.Sent[stream], speaker.shard.getTime()
	for counter := firstCounter; counter < endCounter; counter++ {
		if log == nil || int(counter) >= len(log.Chunks) {
			speaker.addViolation(SavedChunkLost, "counted %v counter %d as saved, expected a chunk that it has sent", stream, counter)
			return
		}
		chunk := &log.Chunks[counter]
		if chunk.IsSaved {
			continue
		}
		if serverCount := max((chunk.AcknowledgedBy & ownServers).CountServers(), (chunk.AcknowledgedBy &^ ownServers).CountServers()); serverCount < savedCopyCount {
			speaker.addViolation(SavedChunkLost, "counted %v counter %d as saved with acknowledgments from %d servers of its region, expected %d", stream, counter, serverCount, savedCopyCount)
		}
		chunk.IsSaved, chunk.SaveTime = true, now
	}
}
