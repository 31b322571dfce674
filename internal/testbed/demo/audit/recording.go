package audit

import (
	"context"
	"fmt"
	"io/fs"
	"os"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

// savedCopyCount is the number of servers that must hold a saved chunk.
const savedCopyCount = 2

// Speaker is the speaker.Observer of one speaker.
type Speaker struct {
	audit  *Audit
	region int
}

// NewSpeaker returns the observer of a speaker in the region at index region.
func (audit *Audit) NewSpeaker(region int) *Speaker { return &Speaker{audit: audit, region: region} }

// NoteFrameSent implements speaker.Observer.
func (speaker *Speaker) NoteFrameSent(_ clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte) {
	audit := speaker.audit
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	if audit.streams[stream] == nil {
		audit.streams[stream] = &sentStream{region: speaker.region}
	}
	sent := audit.streams[stream]
	if int(firstCounter) != len(sent.chunks) {
		audit.addViolation(checker.WrongChunk, "a frame of %v was numbered from %d, expected %d", stream, firstCounter, len(sent.chunks))
		return
	}
	for _, body := range bodies {
		_, payload, _ := media.ParseBody(body) // A malformed body matches nothing that is played.
		sent.chunks = append(sent.chunks, sentChunk{payloadHash: audit.hashPayload(payload), captureTime: frame.CaptureTime})
	}
	sent.payloadBytes += int64(len(frame.Payload))
	audit.report.SentChunkCount += len(bodies)
}

// NoteAcknowledgment implements speaker.Observer.
func (speaker *Speaker) NoteAcknowledgment(_ clock.Instant, server deployment.ServerID, stream media.StreamID, firstCounter, endCounter uint32) {
	speaker.audit.mutex.Lock()
	defer speaker.audit.mutex.Unlock()
	for counter := firstCounter; counter < endCounter && int(server.Region) == speaker.region; counter++ {
		if chunk := speaker.audit.findChunk(stream, counter); chunk != nil {
			chunk.acknowledgedBy.Add(server.Index)
		}
	}
}

// NoteChunksSaved implements speaker.Observer.
func (speaker *Speaker) NoteChunksSaved(_ clock.Instant, stream media.StreamID, firstCounter, endCounter uint32) {
	audit := speaker.audit
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	for counter := firstCounter; counter < endCounter; counter++ {
		chunk := audit.findChunk(stream, counter)
		if chunk == nil || chunk.acknowledgedBy.CountServers() < savedCopyCount {
			audit.addViolation(checker.SavedChunkLost, "%v counter %d was counted as saved, expected acknowledgments from %d servers of its region first", stream, counter, savedCopyCount)
		} else if !chunk.isSaved {
			chunk.isSaved = true
			audit.report.SavedChunkCount++
		}
	}
}

// CheckRecording reads the data directories of all servers, and checks that two of the speaker's region
// hold each saved chunk. The recording is then complete whichever one server is lost.
func (audit *Audit) CheckRecording(ctx context.Context, meeting string, directories map[deployment.ServerID]string) error {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	for server, directory := range directories {
		if err := archive.ReadDirectories(ctx, meeting, []fs.FS{os.DirFS(directory)}, func(chunk media.Chunk) error {
			audit.noteStoredChunk(server, chunk)
			return nil
		}); err != nil {
			return fmt.Errorf("read the recording in %s: %w", directory, err)
		}
	}
	for stream, sent := range audit.streams {
		for counter, chunk := range sent.chunks {
			if count := chunk.storedBy.CountServers(); chunk.isSaved && count < savedCopyCount {
				audit.addViolation(checker.SavedChunkLost, "%v counter %d is on %d disks of its region, expected %d", stream, counter, count, savedCopyCount)
			}
		}
	}
	return nil
}

func (audit *Audit) noteStoredChunk(server deployment.ServerID, chunk media.Chunk) {
	if audit.isUnobserved(chunk.Stream.Speaker) {
		audit.adoptStoredChunk(chunk)
	}
	sent := audit.findChunk(chunk.Stream, chunk.Counter)
	if _, payload, err := media.ParseBody(chunk.Body); err != nil || sent == nil || sent.payloadHash != audit.hashPayload(payload) {
		audit.addViolation(checker.WrongChunk, "the recording holds a payload that was not sent as %v counter %d", chunk.Stream, chunk.Counter)
	} else if int(server.Region) == audit.streams[chunk.Stream].region {
		sent.storedBy.Add(server.Index)
	}
}
