package audit

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

// position is where an attendee's playout of one speaker and kind stands.
type position struct {
	epoch       media.Epoch
	nextCounter uint32
}

// Attendee is a media.Player that checks order, gaps, payloads and the audio deadline.
type Attendee struct {
	audit *Audit
	name  string
	// positions is keyed by streams without their epoch.
	positions            map[media.StreamID]*position
	hasAudio, hasPicture bool
}

// NewAttendee returns the player of the attendee called name.
func (audit *Audit) NewAttendee(name string) *Attendee {
	attendee := &Attendee{audit: audit, name: name, positions: map[media.StreamID]*position{}}
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	audit.attendees = append(audit.attendees, attendee)
	return attendee
}

func getPositionKey(stream media.StreamID) media.StreamID {
	return media.StreamID{Speaker: stream.Speaker, Kind: stream.Kind}
}

// advancePosition checks that the chunks from firstCounter follow the last played or skipped ones.
func (attendee *Attendee) advancePosition(stream media.StreamID, firstCounter, endCounter uint32) {
	current := attendee.positions[getPositionKey(stream)]
	switch {
	case current == nil || stream.Epoch > current.epoch:
	case stream.Epoch < current.epoch || firstCounter < current.nextCounter:
		attendee.audit.addViolation(checker.Order, "%s got %v counter %d, expected at least epoch %016x counter %d", attendee.name, stream, firstCounter, uint64(current.epoch), current.nextCounter)
		return
	case firstCounter > current.nextCounter:
		attendee.audit.addViolation(checker.UnreportedGap, "%s got %v counter %d, expected counter %d", attendee.name, stream, firstCounter, current.nextCounter)
	}
	attendee.positions[getPositionKey(stream)] = &position{stream.Epoch, endCounter}
}

// PlayFrame implements media.Player.
func (attendee *Attendee) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	audit := attendee.audit
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	if frame.Skip != (media.Skip{}) {
		attendee.checkSkip(frame.Skip)
	}
	attendee.advancePosition(frame.Stream, frame.FirstCounter, frame.FirstCounter+uint32(len(frame.Payloads)))
	audit.report.PlayedFrameCounts[frame.Stream.Kind]++
	attendee.hasAudio = attendee.hasAudio || frame.Stream.Kind == media.Audio
	attendee.hasPicture = attendee.hasPicture || frame.Channels&media.PictureChannels != 0
	if audit.isUnobserved(frame.Stream.Speaker) {
		if frame.Header.Language == media.OriginalLanguage {
			audit.page.playTime = now
		}
		return
	}
	for index, payload := range frame.Payloads {
		counter := frame.FirstCounter + uint32(index)
		sent := audit.findChunk(frame.Stream, counter)
		if sent == nil || sent.payloadHash != audit.hashPayload(payload) {
			audit.addViolation(checker.WrongChunk, "%s played a payload that was not sent as %v counter %d", attendee.name, frame.Stream, counter)
		} else if delay := now.Sub(sent.captureTime); frame.Stream.Kind == media.Audio {
			audit.report.MaxAudioDelay = max(audit.report.MaxAudioDelay, delay)
			if delay > checker.PlayDeadline {
				audit.addViolation(checker.LateAudio, "%s played %v counter %d %v after capture, expected at most %v", attendee.name, frame.Stream, counter, delay, checker.PlayDeadline)
			}
		}
	}
}

// checkSkip checks the gap before a frame. A skip before the first frame of an epoch has no effect.
func (attendee *Attendee) checkSkip(skip media.Skip) {
	if current := attendee.positions[getPositionKey(skip.Stream)]; current == nil || current.epoch != skip.Stream.Epoch {
		return
	}
	attendee.advancePosition(skip.Stream, skip.FirstCounter, skip.EndCounter)
	if skip.Stream.Kind == media.Audio {
		attendee.audit.report.SkippedAudioCount += int(skip.EndCounter - skip.FirstCounter)
	}
}

// NoteAudioArrival implements media.Player.
func (attendee *Attendee) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

// SetReducedQuality implements media.Player.
func (attendee *Attendee) SetReducedQuality(clock.Instant, bool) {}
