package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/backbone"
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

// crossing counts how often one chunk entered a region, and how often that region reported it lost.
type crossing struct {
	// UnaskedCount is the number of the CopyCount copies that were not sent as answers.
	CopyCount, UnaskedCount, RequestCount uint16
	PayloadBytes                          uint16
}

// backboneLog is the traffic of one direction during the whole run.
type backboneLog struct {
	WireBytes, ParityBytes int64
	// Streams is indexed by stream and counter.
	Streams map[media.StreamID][]crossing
}

func (log *backboneLog) addCrossing(stream media.StreamID, counter int, added crossing) {
	if log.Streams == nil {
		log.Streams = map[media.StreamID][]crossing{}
	}
	crossings := log.Streams[stream]
	if counter >= len(crossings) {
		crossings = extendSlice(crossings, counter+1)
		log.Streams[stream] = crossings
	}
	sum := &crossings[counter]
	*sum = crossing{sum.CopyCount + added.CopyCount, sum.UnaskedCount + added.UnaskedCount, sum.RequestCount + added.RequestCount, max(sum.PayloadBytes, added.PayloadBytes)}
}

func (log *backboneLog) mergeLog(other *backboneLog) {
	log.WireBytes += other.WireBytes
	log.ParityBytes += other.ParityBytes
	for stream, crossings := range other.Streams {
		for counter, added := range slices.Backward(crossings) {
			log.addCrossing(stream, counter, added)
		}
	}
}

func (shard *Shard) decodeBackbonePacket(key direction, packet []byte) {
	plaintext, _ := session.PeekPlaintext(packet)
	message := backbone.InspectPacket(plaintext)
	if message.Kind == backbone.Other || !shard.meeting.isPossibleChunk(message.Stream, message.FirstCounter) {
		return
	}
	log, counter := getOrCreate(shard.summary.Backbone, key), int(message.FirstCounter)
	switch {
	case message.Kind == backbone.Request:
		log = getOrCreate(shard.summary.Backbone, direction{key.To, key.From})
		for offset := range message.Count {
			log.addCrossing(message.Stream, counter+offset, crossing{RequestCount: 1})
		}
	case message.Kind == backbone.Resend:
		log.addCrossing(message.Stream, counter, crossing{CopyCount: 1, PayloadBytes: uint16(message.PayloadBytes)})
	case message.Kind == backbone.Parity && message.Count >= 2:
		log.ParityBytes += int64(message.PayloadBytes)
	default: // Parity over one chunk is a copy.
		log.addCrossing(message.Stream, counter, crossing{CopyCount: 1, UnaskedCount: 1, PayloadBytes: uint16(message.PayloadBytes)})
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
		if fallback := meeting.scenario.Regions[meeting.getSpeakerRegion(stream.Speaker)].FallbackRegion; fallback != nil {
			publishedBytes[*fallback] += log.estimateFallbackBytes()
		}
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

func (evaluation *evaluation) checkCrossings(key direction, stream media.StreamID, crossings []crossing, traffic *BackboneTraffic) {
	meeting, summary := evaluation.meeting, evaluation.summary
	region := meeting.getSpeakerRegion(stream.Speaker)
	isFallbackCopy := evaluation.newFallbackCopyTest(key, stream)
	for counter, chunk := range crossings {
		if chunk.CopyCount == 0 {
			continue
		}
		var freeCount uint16 // Only the speaker's region, or its fallback region instead, sends a copy that nobody asked for.
		if region == int(key.From) || isFallbackCopy(counter) {
			freeCount = 1
		}
		traffic.FirstCopyBytes += int64(chunk.PayloadBytes)
		traffic.ResentBytes += int64(chunk.PayloadBytes) * int64(chunk.CopyCount-1)
		if chunk.UnaskedCount > freeCount || chunk.CopyCount > freeCount+chunk.RequestCount {
			frame, _ := summary.Sent[stream].findFrame(uint32(counter))
			summary.Violations.addViolation(BackboneDuplicate, meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index), key,
				"carried %v counter %d %d times, %d of them unasked, after %d loss reports", stream, counter, chunk.CopyCount, chunk.UnaskedCount, chunk.RequestCount)
		}
	}
}
