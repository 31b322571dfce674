package backbone

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// pendingGroupTimeout is how long parity waits for a resend that leaves one chunk missing.
	pendingGroupTimeout = 500 * time.Millisecond
	// maxPendingGroupCount holds the audio parity of pendingGroupTimeout and some video parity.
	maxPendingGroupCount = 64
	// maxRandomGapCount separates packet loss from the whole frames that a failed server leaves missing.
	maxRandomGapCount = 3
)

// repairSource requests the source's gaps from the siblings and, if it is this server's turn, from the
// speaker's region. Each attempt has another requester and another responder.
func (relay *Relay) repairSource(now clock.Instant, source *Source) {
	source.pendingGroups = slices.DeleteFunc(source.pendingGroups, func(group pendingGroup) bool { return now.Sub(group.arrivalTime) > pendingGroupTimeout })
	var roundTrip time.Duration
	isRemote := source.Region != relay.links.config.ID.Region
	if responder := relay.links.SelectPeer(now, source.Region, 0); isRemote && responder != nil {
		roundTrip = responder.Clock.GetSmoothedRoundTrip()
	}
	sendRequest := func(gaps livechunk.Range, attempt int) {
		relay.buffer = binenc.AppendBool(livechunk.AppendRange(append(relay.buffer[:0], requestType), gaps), attempt > 0)
		relay.links.BroadcastMessage(relay.links.GetSiblings(), relay.buffer)
		if isRemote && relay.links.isSelected(now, uint32(source.Speaker)+uint32(attempt)) {
			relay.links.SendToRegion(now, source.Region, gaps.FirstCounter+uint32(attempt), relay.buffer)
		}
	}
	for _, cache := range source.Caches {
		if !relay.sink.IsStreamNeeded(cache.GetStream()) {
			cache.RepairGaps(now, roundTrip, nil)
		} else if lostCount := cache.RepairGaps(now, roundTrip, sendRequest); lostCount > 0 {
			relay.counters.LostChunkCount += uint64(lostCount)
			relay.sink.HandleLoss(now, source, cache.GetStream().Kind)
		}
	}
}

func (relay *Relay) handleRequest(now clock.Instant, peer *Peer, body []byte) error {
	reader := binenc.NewReader(body)
	gaps, err := livechunk.ReadRange(&reader)
	if err != nil {
		return err
	}
	isRetry, cache := reader.ReadBool(), relay.GetCache(gaps.Stream)
	if cache == nil {
		return nil
	}
	// The video that a lossy server lacks would take the budget of its healthy siblings, which can supply it.
	isAvoided := peer.path.isLossy(now) && !relay.links.getReceivers(now, peer.ID.Region).Contains(peer.ID.Index)
	arrivalTime := now.Add(peer.Clock.GetMinRoundTrip() / 2)
	for chunk := range cache.GetChunks(gaps.FirstCounter, gaps.FirstCounter+uint32(gaps.Count)) {
		switch {
		case chunk.IsExpired(arrivalTime):
		case peer.IsSibling:
			relay.encodeChunk(sharedType, chunk)
			relay.links.SendMessage(peer, relay.buffer)
		case chunk.Stream.Kind != media.Audio && isAvoided:
		case chunk.Route.Region == relay.links.config.ID.Region:
			relay.resendChunk(now, peer, chunk, getResendReserve(gaps, isRetry))
		}
	}
	return nil
}

// getResendReserve returns the budget that the answer to a request must leave. A retry on a long link
// is sent before the first answer can arrive, so a large one must not displace first requests or smaller retries.
func getResendReserve(gaps livechunk.Range, isRetry bool) int {
	switch {
	case gaps.Stream.Kind == media.Audio:
		return 0
	case isRetry && gaps.Count > maxRandomGapCount:
		return min(videoResendReserveBytes+2*int(gaps.Count)*media.MaxBodyBytes, largeRetryReserveBytes)
	default:
		return videoResendReserveBytes
	}
}

func (relay *Relay) resendChunk(now clock.Instant, peer *Peer, chunk *livechunk.Chunk, reserveBytes int) {
	relay.encodeChunk(resendType, chunk)
	if relay.admitRepair(now, peer.ID.Region, chunk.Stream.Kind, len(relay.buffer), reserveBytes) {
		relay.links.SendMessage(peer, relay.buffer)
		relay.counters.ResentBytes += uint64(len(relay.buffer))
	}
}

func (relay *Relay) handleParity(now clock.Instant, peer *Peer, message []byte) error {
	group, err := parseParity(message[1:])
	if err != nil {
		return err
	}
	if !peer.IsSibling {
		relay.links.BroadcastMessage(relay.links.GetSiblings(), message)
	}
	stream := group.ranges[0].Stream
	source := relay.GetSource(stream.Speaker)
	if source == nil || source.Epoch != stream.Epoch || source.Region == relay.links.config.ID.Region {
		return nil
	}
	if _, missingCount := group.findMissingChunks(source); missingCount == 0 || len(source.pendingGroups) == maxPendingGroupCount {
		return nil
	}
	for _, chunks := range group.ranges {
		source.Caches[chunks.Stream.Kind].NoteExistence(now, chunks.FirstCounter+uint32(chunks.Count))
	}
	group.Data = slices.Clone(group.Data)
	source.pendingGroups = append(source.pendingGroups, pendingGroup{parityGroup: group, arrivalTime: now})
	relay.restoreChunks(now, source)
	return nil
}

// restoreChunks uses every pending group that lacks one chunk.
func (relay *Relay) restoreChunks(now clock.Instant, source *Source) {
	for index := 0; index < len(source.pendingGroups); {
		group := source.pendingGroups[index]
		missing, missingCount := group.findMissingChunks(source)
		if missingCount > 1 {
			index++
			continue
		}
		source.pendingGroups = slices.Delete(source.pendingGroups, index, index+1)
		if missingCount == 0 || !source.Caches[missing.Stream.Kind].IsNew(missing.Counter) {
			continue
		}
		if chunk, err := group.restoreChunk(source, missing); err == nil {
			relay.counters.RecoveredChunkCount++
			relay.addChunk(now, &chunk, false)
			index = 0
		}
	}
}
