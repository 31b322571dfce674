package promisetest_test

import (
	"maps"
	"slices"
	"testing"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
)

func cloneAttendee(original *attendeeRecord) *attendeeRecord {
	attendee := *original
	messages := *attendee.messageRecord
	messages.remoteIndexes, messages.messages = maps.Clone(messages.remoteIndexes), slices.Clone(messages.messages)
	messages.forwardedDigests, messages.receivedSpeakers = maps.Clone(messages.forwardedDigests), maps.Clone(messages.receivedSpeakers)
	attendee.events, attendee.messageRecord = slices.Clone(attendee.events), &messages
	return &attendee
}

// cloneRecord copies the first attendee, the first speaker's save events and the first export.
func cloneRecord(original *meetingRecord) *meetingRecord {
	record, speaker := *original, original.speakers[0]
	record.attendees, record.speakers, record.exports = slices.Clone(record.attendees), slices.Clone(record.speakers), slices.Clone(record.exports)
	record.attendees[0], record.exports[0] = cloneAttendee(original.attendees[0]), maps.Clone(record.exports[0])
	record.speakers[0] = &speakerRecord{region: speaker.region, captured: speaker.captured, sent: speaker.sent, saveEvents: slices.Clone(speaker.saveEvents)}
	return &record
}

// checkCorruptionsAreDetected expects each corruption of the record to add a violation to baseline's.
func checkCorruptionsAreDetected(t *testing.T, original *meetingRecord, baseline *checker) {
	events, saveEvents := original.attendees[0].events, original.speakers[0].saveEvents
	// audioIndex selects a played audio frame in the middle of the first turn.
	audioIndex := slices.IndexFunc(events, func(event playEvent) bool {
		return event.time > turnDuration/2 && !event.isSkip && event.first.stream.Kind == media.Audio
	})
	savedIndex := slices.IndexFunc(saveEvents, func(event saveEvent) bool { return event.isSaved })
	if audioIndex < 0 || savedIndex < 0 {
		t.Fatalf("audioIndex is %d and savedIndex is %d, expected played audio and a saved chunk", audioIndex, savedIndex)
	}
	savedChunk := saveEvents[savedIndex].first
	for _, corruption := range []struct {
		name, violation string
		corruptRecord   func(record *meetingRecord, attendee *attendeeRecord)
	}{
		{"duplicate frame", "order", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.events = slices.Insert(attendee.events, audioIndex, events[audioIndex])
		}},
		{"missing frame", "unreported_gap", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.events = slices.Delete(attendee.events, audioIndex, audioIndex+1)
		}},
		{"altered frame", "wrong_chunk", func(_ *meetingRecord, attendee *attendeeRecord) { attendee.events[audioIndex].digest++ }},
		{"audio 1 ns late", "late_audio", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.events[audioIndex].time = baseline.captured[events[audioIndex].digest].time + playDeadline + 1
		}},
		{"one acknowledging server", "saved_chunk_lost", func(record *meetingRecord, _ *attendeeRecord) {
			for index := range saveEvents {
				record.speakers[0].saveEvents[index].server.Index = 0
			}
		}},
		{"missing exported chunk", "saved_chunk_lost", func(record *meetingRecord, _ *attendeeRecord) { delete(record.exports[0], savedChunk) }},
		{"altered exported chunk", "wrong_chunk", func(record *meetingRecord, _ *attendeeRecord) { record.exports[0][savedChunk]++ }},
		{"egress burst", "egress_cap", func(_ *meetingRecord, attendee *attendeeRecord) { attendee.egressBytes[100] += 32 << 20 }},
		{"tripled backbone bytes", "backbone_duplicate", func(record *meetingRecord, _ *attendeeRecord) { record.backboneBytes[0] *= 3 }},
		{"unknown host", "cross_region_peer", func(_ *meetingRecord, attendee *attendeeRecord) { attendee.getRemoteIndex(node.Endpoint{}) }},
		{"a third more egress at the cap, or four times as much", "egress_cap", func(record *meetingRecord, attendee *attendeeRecord) {
			if original.hasProbers && !original.reachesRatio {
				index := slices.IndexFunc(original.attendees, func(other *attendeeRecord) bool { return other.region == 1 })
				attendee = cloneAttendee(original.attendees[index])
				record.attendees[index] = attendee
			}
			addedThirds := map[bool]int64{true: 1, false: 9}[original.hasProbers]
			for _, other := range original.attendees {
				for index, size := range other.egressBytes {
					if other.region == attendee.region {
						attendee.egressBytes[index] += addedThirds * size / 3
					}
				}
			}
		}},
		{"nothing saved", "unsaved_chunk", func(record *meetingRecord, _ *attendeeRecord) { record.speakers[0].saveEvents = nil }},
		{"nothing played", "audio_gap", func(_ *meetingRecord, attendee *attendeeRecord) { attendee.events, attendee.corruptsMedia = nil, false }},
		{"corrupt chunk forwarded", "wrong_chunk", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.forwardedDigests[1], attendee.corruptsMedia = true, false
		}},
		{"no demand", "unrequested_media", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.messages = slices.DeleteFunc(attendee.messages, func(event messageEvent) bool { return event.kind == sentDemand })
		}},
		{"short retry hint", "rescue_priority", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.addMessage(messageEvent{retryHint: minRetryHint - 1}, receivedRefusal, 0) // The first remote is a server.
		}},
		{"video after refused audio", "rescue_priority", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.addMessage(messageEvent{retryHint: minRetryHint}, receivedAudioRefusal, 0)
			attendee.addMessage(messageEvent{sendTimestamp: 1}, receivedRequestedMedia, 1)
		}},
		{"backstage media", "backstage_leak", func(_ *meetingRecord, attendee *attendeeRecord) {
			attendee.receivedSpeakers[backstageSpeakerIndex+1] = true
		}},
		{"media after removal", "removed_attendee", func(_ *meetingRecord, attendee *attendeeRecord) { attendee.isRemoved = true }},
	} {
		t.Run(corruption.name, func(t *testing.T) {
			t.Parallel()
			record := cloneRecord(original)
			corruption.corruptRecord(record, record.attendees[0])
			if count := len(checkRecord(record).violations[corruption.violation]); count <= len(baseline.violations[corruption.violation]) {
				t.Errorf("count of %s is %d, expected more than without the corruption", corruption.violation, count)
			}
		})
	}
}
