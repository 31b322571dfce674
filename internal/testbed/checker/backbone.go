package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/meshrelay/internal/media"
)

const (
	// Parity and resent payload may be redundancyShare of the first copies plus redundancyRate in bit/s.
	redundancyShare, redundancyRate = 0.15, 100_000
	// Where packets are not readable, wire bytes may be wireFactor times the published payload plus
	// wireRate in bit/s.
	wireFactor, wireRate = 1.35, 200_000
)

// direction is the backbone from one region to another.
type direction struct {
	From, To uint8
}

func (key direction) String() string {
	return fmt.Sprintf("backbone from region %d to region %d", key.From, key.To)
}

// crossingLog counts, by counter, how often the chunks of a stream entered a region, and how often that
// region reported them lost.
type crossingLog struct {
	Copies, Requests []int32
	// PayloadBytes is the sum of the payload lengths of all copies of each chunk.
	PayloadBytes []int32
}

// backboneLog is the traffic of one direction during the whole run.
type backboneLog struct {
	WireBytes, ParityBytes int64
	Streams                map[media.StreamID]*crossingLog
}

func (log *backboneLog) getStream(stream media.StreamID) *crossingLog {
	if log.Streams == nil {
		log.Streams = map[media.StreamID]*crossingLog{}
	}
	return getOrCreate(log.Streams, stream)
}

func (log *backboneLog) mergeLog(other *backboneLog) {
	log.WireBytes += other.WireBytes
	log.ParityBytes += other.ParityBytes
	for stream, crossings := range other.Streams {
		sums := log.getStream(stream)
		sums.Copies, sums.Requests = addSlices(sums.Copies, crossings.Copies), addSlices(sums.Requests, crossings.Requests)
		sums.PayloadBytes = addSlices(sums.PayloadBytes, crossings.PayloadBytes)
	}
}

// BackboneTraffic is one direction's traffic during the whole run. The last three fields need decoded
// packets.
type BackboneTraffic struct {
	From           string `json:"from"`
	To             string `json:"to"`
	WireBytes      int64  `json:"wire_bytes"`
	PublishedBytes int64  `json:"published_bytes"`
	FirstCopyBytes int64  `json:"first_copy_bytes"`
	ResentBytes    int64  `json:"resent_bytes"`
	ParityBytes    int64  `json:"parity_bytes"`
}

func (evaluation *evaluation) checkBackbone() []BackboneTraffic {
	meeting, summary := evaluation.meeting, evaluation.summary
	publishedBytes := make([]int64, len(meeting.slots))
	for stream, log := range summary.Sent {
		publishedBytes[meeting.getSpeakerRegion(stream.Speaker)] += log.PayloadBytes
	}
	directions := slices.SortedFunc(maps.Keys(summary.Backbone), func(left, right direction) int {
		return cmp.Or(cmp.Compare(left.From, right.From), cmp.Compare(left.To, right.To))
	})
	traffic := make([]BackboneTraffic, len(directions))
	end := meeting.GetEndTime()
	for index, key := range directions {
		log, entry := summary.Backbone[key], &traffic[index]
		*entry = BackboneTraffic{
			From: meeting.scenario.Regions[key.From].Name, To: meeting.scenario.Regions[key.To].Name,
			WireBytes: log.WireBytes, PublishedBytes: publishedBytes[key.From], ParityBytes: log.ParityBytes,
		}
		for stream, crossings := range log.Streams {
			evaluation.checkCrossings(key, stream, crossings, entry)
		}
		description, actual, limit := "wire bytes", entry.WireBytes, wireFactor*float64(entry.PublishedBytes)+wireRate/8*end.Seconds()
		if summary.HasDecodedPackets {
			description, actual, limit = "bytes of parity and resent payload", entry.ParityBytes+entry.ResentBytes, redundancyShare*float64(entry.FirstCopyBytes)+redundancyRate/8*end.Seconds()
		}
		if float64(actual) > limit {
			summary.Violations.addViolation(BackboneDuplicate, end, key, "carried %d %s, expected at most %.0f", actual, description, limit)
		}
	}
	return traffic
}

func (evaluation *evaluation) checkCrossings(key direction, stream media.StreamID, crossings *crossingLog, traffic *BackboneTraffic) {
	meeting, summary := evaluation.meeting, evaluation.summary
	requests := extendSlice(crossings.Requests, len(crossings.Copies))
	for counter, copyCount := range crossings.Copies {
		if copyCount == 0 {
			continue
		}
		firstCopyBytes := int64(crossings.PayloadBytes[counter] / copyCount)
		traffic.FirstCopyBytes += firstCopyBytes
		traffic.ResentBytes += int64(crossings.PayloadBytes[counter]) - firstCopyBytes
		allowedCount := requests[counter]
		if meeting.getSpeakerRegion(stream.Speaker) == int(key.From) {
			allowedCount++
		}
		if copyCount > allowedCount {
			frame, _ := summary.Sent[stream].findFrame(uint32(counter))
			summary.Violations.addViolation(BackboneDuplicate, meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index), key,
				"carried %v counter %d %d times after %d loss reports, expected at most %d", stream, counter, copyCount, requests[counter], allowedCount)
		}
	}
}

func (shard *Shard) decodeBackbonePacket(direction, []byte) {}
