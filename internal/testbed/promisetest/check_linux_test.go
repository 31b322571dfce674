package promisetest_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// The limits of docs/reference/promises.md.
const (
	playDeadline = 540 * time.Millisecond
	joinDuration = 2 * time.Second
	// maxAudioGap and minAudioShare bound what the faults may cost.
	maxAudioGap, minAudioShare = time.Second, 0.99
	// An egress window is 5 s, and is compared with the delivery windows that end within 2 s of it.
	windowBucketCount, toleranceBucketCount = 50, 20
	floorBitrate, attendeeFloorBitrate      = 16_000_000, 2000
	// The ratio counts as tested if minTightWindowCount windows are above the floor and use tightShare of their limit.
	minTightWindowCount, tightShare = 100, 0.7
	backboneFactor, backboneBitrate = 1.35, 200_000
)

// checker judges one meetingRecord.
type checker struct {
	record *meetingRecord
	// violations maps a violation's name to its occurrences.
	violations map[string][]string
	figures    []string
	captured   map[uint64]capturedFrame
	// frames is keyed by first chunk.
	frames       map[chunkID]sentFrame
	chunkDigests map[chunkID]uint64
}

func newChecker(record *meetingRecord) *checker {
	check := &checker{record: record, violations: map[string][]string{}, captured: map[uint64]capturedFrame{}, frames: map[chunkID]sentFrame{}, chunkDigests: map[chunkID]uint64{}}
	for _, speaker := range record.speakers {
		check.indexFrames(speaker)
	}
	return check
}

func checkRecord(record *meetingRecord) *checker {
	check := newChecker(record)
	check.checkRecording()
	for index, attendee := range record.attendees {
		check.checkOrder(index, attendee)
		check.checkRequests(attendee)
		check.checkModeration(attendee)
	}
	check.checkForwarding()
	for region := range regionCount {
		attendees := slices.DeleteFunc(slices.Clone(record.attendees), func(attendee *attendeeRecord) bool { return attendee.region != region })
		check.checkAudio(region, attendees)
		check.checkEgress(region, attendees)
		check.checkBackbone(region)
		check.checkRemotes(region, attendees)
		check.checkRefusals(region, attendees)
	}
	return check
}

// getFaultTimeShare returns the share of the meeting without workload.addedSeconds, which scales each allowance.
func (check *checker) getFaultTimeShare() float64 {
	return 1 - check.record.addedSeconds/check.record.duration.Seconds()
}

func (check *checker) reportResults(t *testing.T) {
	for _, figure := range check.figures {
		t.Log(figure)
	}
	for name, occurrences := range check.violations {
		t.Errorf("%d violations of %s, first: %q", len(occurrences), name, occurrences[:min(3, len(occurrences))])
	}
}

func (check *checker) addViolation(name, format string, arguments ...any) {
	check.violations[name] = append(check.violations[name], fmt.Sprintf(format, arguments...))
}

func (check *checker) addFigure(format string, arguments ...any) {
	check.figures = append(check.figures, fmt.Sprintf(format, arguments...))
}

func (check *checker) indexFrames(speaker *speakerRecord) {
	maps.Copy(check.captured, speaker.captured)
	for _, frame := range speaker.sent {
		if _, isCaptured := speaker.captured[frame.digest]; !isCaptured {
			check.addViolation("wrong_chunk", "frame %v has a payload that was not captured", frame.first)
		}
		check.frames[frame.first] = frame
		for index, digest := range frame.chunkDigests {
			id := chunkID{frame.first.stream, frame.first.counter + uint32(index)}
			if _, isUsed := check.chunkDigests[id]; isUsed {
				check.addViolation("wrong_chunk", "sequence number %v was assigned twice", id)
			}
			check.chunkDigests[id] = digest
		}
	}
}

// checkOrder checks promise 1.
func (check *checker) checkOrder(index int, attendee *attendeeRecord) {
	// lastEvents is keyed by streams without their epoch.
	lastEvents := map[media.StreamID]playEvent{}
	for _, event := range attendee.events {
		stream := event.first.stream
		key := media.StreamID{Speaker: stream.Speaker, Kind: stream.Kind}
		last := lastEvents[key]
		switch isNewEpoch := stream.Epoch > last.first.stream.Epoch; {
		case isNewEpoch && (event.isSkip || last.isSkip):
			check.addViolation("order", "attendee %d: %+v follows %+v, expected no skip outside an epoch's played frames", index, event, last)
		case isNewEpoch:
		case stream != last.first.stream || event.first.counter < last.endCounter || event.endCounter <= event.first.counter:
			check.addViolation("order", "attendee %d: %+v follows %+v", index, event, last)
		case event.first.counter > last.endCounter:
			check.addViolation("unreported_gap", "attendee %d: %+v follows %+v", index, event, last)
		}
		lastEvents[key] = event
		if sent := check.frames[event.first]; !event.isSkip && (sent.digest != event.digest || len(sent.chunkDigests) != int(event.endCounter-event.first.counter)) {
			check.addViolation("wrong_chunk", "attendee %d: %+v differs from the sent frame", index, event)
		}
	}
}

// checkAcknowledgments adds the chunks that speaker counted as saved to saved.
func (check *checker) checkAcknowledgments(speaker *speakerRecord, saved map[chunkID]bool) {
	serverSets := map[chunkID]uint8{}
	for _, event := range speaker.saveEvents {
		for id := event.first; id.counter < event.endCounter; id.counter++ {
			if event.isSaved {
				saved[id] = true
				if count := bits.OnesCount8(serverSets[id]); count < 2 {
					check.addViolation("saved_chunk_lost", "%v is saved with acknowledgments from %d servers, expected 2", id, count)
				}
			} else if int(event.server.Region) == speaker.region {
				serverSets[id] |= 1 << event.server.Index
			}
		}
	}
}

// checkRecording checks promise 2.
func (check *checker) checkRecording() {
	saved := map[chunkID]bool{}
	for _, speaker := range check.record.speakers {
		check.checkAcknowledgments(speaker, saved)
		for _, frame := range speaker.sent {
			for index := range uint32(len(frame.chunkDigests)) {
				if id := (chunkID{frame.first.stream, frame.first.counter + index}); !saved[id] && !speaker.hasCrashed {
					check.addViolation("unsaved_chunk", "%v was never saved, expected the speaker to resend it", id)
				}
			}
		}
	}
	if len(saved) < len(check.chunkDigests)/2 || len(saved) == 0 {
		check.addViolation("empty_record", "%d of %d chunks are saved, expected at least half", len(saved), len(check.chunkDigests))
	}
	for index, exported := range check.record.exports {
		for id := range saved {
			if _, isExported := exported[id]; !isExported {
				check.addViolation("saved_chunk_lost", "export %d lacks %v", index, id)
			}
		}
		for id, digest := range exported {
			if digest != check.chunkDigests[id] {
				check.addViolation("wrong_chunk", "export %d: %v differs from the sent chunk", index, id)
			}
		}
		check.addFigure("P2 export %d: %d chunks sent, %d saved, %d exported", index, len(check.chunkDigests), len(saved), len(exported))
	}
}

// listOwedAudio returns the digests of the audio frames that are owed to region, in capture order.
func (check *checker) listOwedAudio(region int) []uint64 {
	var owed []uint64
	for digest, frame := range check.captured {
		isPartitioned := frame.region != region && frame.time > check.record.partitionStart-playDeadline && frame.time < check.record.partitionEnd+joinDuration
		if frame.kind == media.Audio && frame.isOwed && !isPartitioned {
			owed = append(owed, digest)
		}
	}
	slices.SortFunc(owed, func(left, right uint64) int {
		return cmp.Compare(check.captured[left].time, check.captured[right].time)
	})
	return owed
}

// checkAudio checks promise 3. A gap is a run of owed frames that were not played on time.
func (check *checker) checkAudio(region int, attendees []*attendeeRecord) {
	owed := check.listOwedAudio(region)
	var delays []time.Duration
	var owedCount, missedCount, longestGapCount int
	var longestGapEnd time.Duration
	for _, attendee := range attendees {
		isOnTime := map[uint64]bool{}
		for _, event := range attendee.events {
			if frame, isCaptured := check.captured[event.digest]; isCaptured && frame.kind == media.Audio {
				delay := event.time - frame.time
				delays, isOnTime[event.digest] = append(delays, delay), delay <= playDeadline
				if delay > playDeadline {
					check.addViolation("late_audio", "%v was played at %v, %v after capture, expected at most %v", event.first, event.time, delay, playDeadline)
				}
			}
		}
		gapCount := 0
		for _, digest := range owed {
			captureTime := check.captured[digest].time
			if attendee.corruptsMedia || captureTime < attendee.startTime+joinDuration || captureTime > attendee.endTime-playDeadline {
				continue
			}
			owedCount++
			if !isOnTime[digest] && gapCount == int(maxAudioGap/audioInterval) {
				check.addViolation("audio_gap", "attendee %v (UDP blocked: %t) has missed all audio for %v at %v", attendee.address, attendee.isUDPBlocked, maxAudioGap, captureTime)
			}
			if isOnTime[digest] {
				gapCount = 0
			} else if missedCount, gapCount = missedCount+1, gapCount+1; gapCount > longestGapCount {
				longestGapCount, longestGapEnd = gapCount, captureTime
			}
		}
	}
	if missedCount >= owedCount/2 {
		check.addViolation("empty_record", "region %d missed %d of %d audio frames, expected under half", region, missedCount, owedCount)
		return
	}
	if float64(missedCount) > (1-minAudioShare)*float64(owedCount)*check.getFaultTimeShare() {
		check.addViolation("missed_audio", "region %d missed %d of %d audio frames, expected %v on time", region, missedCount, owedCount, minAudioShare)
	}
	slices.Sort(delays)
	check.addFigure("P3 region %d: %.2f%% of %d owed frames on time; delay p99 %v, maximum %v; longest gap %v, ending at %v",
		region, 100-100*float64(missedCount)/float64(owedCount), owedCount, delays[len(delays)*99/100], delays[len(delays)-1], time.Duration(longestGapCount)*audioInterval, longestGapEnd)
}

// addDeliveredBytes adds the payload that attendee played on time, could decode and displayed. A late
// frame is not delivered, but the frames after it can be decoded.
func (check *checker) addDeliveredBytes(attendee *attendeeRecord, buckets []int64) {
	nextCounters := map[media.StreamID]uint32{}
	for _, event := range attendee.events {
		frame, isCaptured := check.captured[event.digest]
		isDecodable := frame.isKey || nextCounters[event.first.stream] == event.first.counter
		if isCaptured && isDecodable {
			nextCounters[event.first.stream] = event.endCounter
			if event.isShown && event.time-frame.time <= playDeadline {
				buckets[event.time/bucketDuration] += int64(frame.size)
			}
		}
	}
}

func sumBuckets(buckets []int64, start, end int) (total int64) {
	for index := max(start, 0); index < min(end, len(buckets)); index++ {
		total += buckets[index]
	}
	return total
}

// checkEgress checks the sliding windows of promise 4.
func (check *checker) checkEgress(region int, attendees []*attendeeRecord) {
	egress, delivered := make([]int64, bucketCount), make([]int64, bucketCount)
	for _, attendee := range attendees {
		check.addDeliveredBytes(attendee, delivered)
		for index, size := range attendee.egressBytes {
			egress[index] += size
		}
	}
	floorBytes := int64(5 * (floorBitrate + attendeeFloorBitrate*check.record.attendeeCounts[region]) / 8)
	var worstShare float64
	var tightCount, nearFloorCount, worstEnd int
	for end := range bucketCount {
		limit := floorBytes
		for deliveryEnd := end - toleranceBucketCount; deliveryEnd <= end+toleranceBucketCount; deliveryEnd++ {
			limit = max(limit, sumBuckets(delivered, deliveryEnd-windowBucketCount, deliveryEnd)/4)
		}
		size := sumBuckets(egress, end-windowBucketCount, end)
		if share := float64(size) / float64(limit); share > worstShare {
			worstShare, worstEnd = share, end
		}
		if size > floorBytes && float64(size) >= tightShare*float64(limit) {
			tightCount++
		}
		if limit == floorBytes && float64(size) >= tightShare*float64(limit) {
			nearFloorCount++
		}
		if size > limit {
			check.addViolation("egress_cap", "region %d: %d bytes in the window that ends at %v, expected at most %d", region, size, time.Duration(end)*bucketDuration, limit)
		}
	}
	if check.record.reachesRatio && region == 0 && tightCount < minTightWindowCount {
		check.addViolation("empty_record", "%d windows are above the floor and near the cap, expected at least %d", tightCount, minTightWindowCount)
	}
	if check.record.hasProbers && region == 1 && nearFloorCount < minTightWindowCount {
		check.addViolation("empty_record", "%d windows are limited by the floor and near it, expected at least %d", nearFloorCount, minTightWindowCount)
	}
	egressBytes, deliveredBytes := sumBuckets(egress, 0, bucketCount), sumBuckets(delivered, 0, bucketCount)
	check.addFigure("P4 region %d: egress %d of %d delivered bytes (%.1f%%); worst window %.1f%% of its limit, ending at %v; %d windows above the floor and near the cap, %d near the floor",
		region, egressBytes, deliveredBytes, 100*float64(egressBytes)/float64(deliveredBytes), 100*worstShare, time.Duration(worstEnd)*bucketDuration, tightCount, nearFloorCount)
}

// checkBackbone bounds the bytes of promise 5. The packets are encrypted, so it cannot identify chunks.
func (check *checker) checkBackbone(region int) {
	var payloadBytes float64
	for _, speaker := range check.record.speakers {
		for _, frame := range speaker.captured {
			if speaker.region == region {
				payloadBytes += float64(frame.size)
			}
		}
	}
	wireBytes := float64(check.record.backboneBytes[region])
	if limit := payloadBytes + ((backboneFactor-1)*payloadBytes+backboneBitrate/8*check.record.duration.Seconds())*check.getFaultTimeShare(); wireBytes > limit {
		check.addViolation("backbone_duplicate", "region %d sent %.0f bytes, expected at most %.0f", region, wireBytes, limit)
	}
	check.addFigure("P5 region %d: backbone wire bytes are %.2f times the published payload", region, wireBytes/payloadBytes)
}
