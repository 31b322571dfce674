package audit

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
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

// unknownRegion is the region of a guest, or of one of SetLaterSpeakers.
const unknownRegion = -1

// SetLaterSpeakers names the speakers whose links were issued after the start. They and guests are checked as the page's speaker is.
func (audit *Audit) SetLaterSpeakers(ids []media.SpeakerID) {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	audit.laterSpeakerIDs = ids
}

func (audit *Audit) isUnobserved(id media.SpeakerID) bool {
	return id == audit.page.id || id >= auth.FirstGuestSpeakerID || slices.Contains(audit.laterSpeakerIDs, id)
}

// adoptStoredChunk takes the first stored copy of a chunk as what was sent.
func (audit *Audit) adoptStoredChunk(chunk media.Chunk) {
	if audit.streams[chunk.Stream] == nil {
		region := unknownRegion
		if chunk.Stream.Speaker == audit.page.id {
			region = audit.page.region
		}
		audit.streams[chunk.Stream] = &sentStream{region: region}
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
