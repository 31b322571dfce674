package audit

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// pageSpeaker runs in a browser, where it has no observer. Only its order, its gaps and the equality of its stored copies are checked.
type pageSpeaker struct {
	id       media.SpeakerID
	region   int
	playTime clock.Instant
}

// SetPageSpeaker names the speaker that runs in a page, in the region at index region.
func (audit *Audit) SetPageSpeaker(id media.SpeakerID, region int) {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	audit.page = pageSpeaker{id: id, region: region}
}

// GetPagePlayTime returns when an attendee last played a frame of that speaker, or 0.
func (audit *Audit) GetPagePlayTime() clock.Instant {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	return audit.page.playTime
}

// adoptStoredChunk takes the first stored copy of a chunk as what was sent.
func (audit *Audit) adoptStoredChunk(chunk media.Chunk) {
	if audit.streams[chunk.Stream] == nil {
		audit.streams[chunk.Stream] = &sentStream{region: audit.page.region}
	}
	sent := audit.streams[chunk.Stream]
	for len(sent.chunks) <= int(chunk.Counter) {
		sent.chunks = append(sent.chunks, sentChunk{})
	}
	if _, payload, err := media.ParseBody(chunk.Body); err == nil && sent.chunks[chunk.Counter].payloadHash == 0 {
		sent.chunks[chunk.Counter].payloadHash = audit.hashPayload(payload)
		sent.payloadBytes += int64(len(payload))
	}
}
