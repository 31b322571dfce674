package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// fallbackGrace is the time after the return of a region's servers in which its attendees may still use the fallback region.
const fallbackGrace = 30 * time.Second

// AccessOutage is a period in which a fault keeps a participant from all servers of its region, although one may work.
type AccessOutage struct {
	Period
	// Role and Index select an attendee or a speaker of the plan. With RoleServer, Index is a region whose servers are all unreachable.
	Role  Role
	Index int
}

// NoteAccessOutages permits the affected participants to use their fallback region.
func (shard *Shard) NoteAccessOutages(outages ...AccessOutage) {
	shard.summary.AccessOutages = append(shard.summary.AccessOutages, outages...)
}

// ownServers has the results of findServerIndex for a region's own servers.
const ownServers deployment.ServerSet = 1<<deployment.FirstFallbackIndex - 1

// findServerIndex returns the index of server among the servers of region and of its fallback region.
func (meeting *Meeting) findServerIndex(region int, server deployment.ServerID) (index uint8, isFound bool) {
	if fallback := meeting.scenario.Regions[region].FallbackRegion; fallback != nil && *fallback == int(server.Region) {
		return deployment.FirstFallbackIndex + server.Index, true
	}
	return server.Index, int(server.Region) == region
}

// noteCrossRegionPacket takes a packet between an attendee and a host of another region. Only the evaluation knows all outages, so
// it judges those of the fallback region's servers.
func (shard *Shard) noteCrossRegionPacket(now time.Duration, from, to Host, wireBytes int) {
	attendee, other := from, to
	if from.Role != RoleAttendee {
		attendee, other = to, from
	}
	if _, isFallback := shard.meeting.findServerIndex(int(attendee.Region), deployment.ServerID{Region: other.Region}); !isFallback || other.Role != RoleServer {
		shard.summary.Violations.addViolation(CrossRegionPeer, now, from, "sent %d bytes to %v", wireBytes, to)
		return
	}
	addSlot(shard.summary.FallbackTicks, attendee, shard.meeting.getTick(now))
}

// listFallbackPeriods returns the times from each loss of all servers of the region of participant until fallbackGrace after the first
// has returned, and the participant's access outages with the same grace.
func (evaluation *evaluation) listFallbackPeriods(participant Host) (periods []Period) {
	region := int(participant.Region)
	for _, outage := range evaluation.summary.AccessOutages {
		if outage.Role == RoleServer && outage.Index == region || outage.Role == participant.Role && outage.Index == int(participant.Index) {
			periods = append(periods, Period{outage.Start, outage.End + fallbackGrace})
		}
	}
	outages := evaluation.summary.ServerOutages
	for _, last := range outages {
		if int(last.Server.Region) != region || evaluation.countWorkingServers(region, last.Start) > 0 {
			continue
		}
		end := evaluation.meeting.GetEndTime()
		for _, outage := range outages {
			if outage.End > last.Start && evaluation.countWorkingServers(region, outage.End) > 0 {
				end = min(end, outage.End)
			}
		}
		periods = append(periods, Period{last.Start, end + fallbackGrace})
	}
	return periods
}

// checkFallbackPackets counts one violation for each tick and region in which an attendee used its fallback region outside those periods.
func (evaluation *evaluation) checkFallbackPackets() {
	meeting, summary := evaluation.meeting, evaluation.summary
	isReported := map[[2]int]bool{}
	for _, attendee := range slices.SortedFunc(maps.Keys(summary.FallbackTicks), func(a, b Host) int { return cmp.Compare(a.Index, b.Index) }) {
		ticks, periods := summary.FallbackTicks[attendee], evaluation.listFallbackPeriods(attendee)
		for tick := range 64 * len(ticks) {
			containsTick := func(period Period) bool {
				return meeting.getTick(period.Start) <= tick && tick <= meeting.getTick(period.End-1)
			}
			if key := [2]int{int(attendee.Region), tick}; ticks.hasSlot(tick) && !isReported[key] && !slices.ContainsFunc(periods, containsTick) {
				isReported[key] = true
				summary.Violations.addViolation(CrossRegionPeer, meeting.origin+time.Duration(tick)*tickDuration, attendee,
					"exchanged packets with its fallback region, expected none except from the loss of its servers until %v after their return", fallbackGrace)
			}
		}
	}
}

// newFallbackCopyTest returns a function that reports whether the fallback region of the speaker of stream may send a chunk's first copy
// in the direction key: the chunk was live in one of those periods, and the speaker's own region has not sent it.
func (evaluation *evaluation) newFallbackCopyTest(key direction, stream media.StreamID) func(counter int) bool {
	meeting := evaluation.meeting
	region := meeting.getSpeakerRegion(stream.Speaker)
	_, isFallback := meeting.findServerIndex(region, deployment.ServerID{Region: key.From})
	periods := evaluation.listFallbackPeriods(Host{Role: RoleSpeaker, Region: uint8(region), Index: int32(stream.Speaker) - 1})
	ownLog := evaluation.summary.Backbone[direction{uint8(region), key.To}]
	return func(counter int) bool {
		if !isFallback || ownLog != nil && counter < len(ownLog.Streams[stream]) && ownLog.Streams[stream][counter].UnaskedCount > 0 {
			return false
		}
		frame, _ := evaluation.summary.Sent[stream].findFrame(uint32(counter))
		captureTime := meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
		return slices.ContainsFunc(periods, func(period Period) bool {
			return Period{period.Start - livechunk.GetMaxAge(stream.Kind), period.End}.containsTime(captureTime)
		})
	}
}

// estimateFallbackBytes returns the payload of the chunks that a server of the fallback region has acknowledged, from their mean size.
func (log *streamLog) estimateFallbackBytes() int64 {
	var chunkCount int64
	for _, chunk := range log.Chunks {
		if chunk.AcknowledgedBy&^ownServers != 0 {
			chunkCount++
		}
	}
	return log.PayloadBytes * chunkCount / int64(max(len(log.Chunks), 1))
}
