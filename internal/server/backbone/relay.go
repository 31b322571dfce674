package backbone

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
)

// Sink receives a Relay's output.
type Sink interface {
	// RecordChunk receives every chunk of this region's speakers, also late and superseded ones, at
	// least once. It must not retain the body.
	RecordChunk(now clock.Instant, chunk media.Chunk)
	// HandleChunk receives each chunk of a speaker's latest epoch at most once, unless it has expired.
	// It may retain chunk, whose capture time is on the local clock.
	HandleChunk(now clock.Instant, source *Source, chunk *livechunk.Chunk)
	// HandleLowerEpoch reports a chunk from region whose epoch is below the latest known one of speaker.
	HandleLowerEpoch(now clock.Instant, speaker media.SpeakerID, region uint8)
	// IsStreamNeeded reports whether the losses of stream are worth parity and requests.
	IsStreamNeeded(stream media.StreamID) bool
	// HandleLoss reports that a needed stream has a gap that will not be filled.
	HandleLoss(now clock.Instant, source *Source, kind media.Kind)
}

// Counters count a Relay's events since the start.
type Counters struct {
	// ExpiredChunkCount counts the chunks that arrived too late to play.
	ExpiredChunkCount uint64
	// LostChunkCount counts the chunks of needed streams that never arrived.
	LostChunkCount uint64
	// RecoveredChunkCount counts the chunks restored from parity, also where it overtook the chunk.
	RecoveredChunkCount uint64
	// ShedChunkCount counts the first copies that a congested link to another region did not get.
	ShedChunkCount uint64
	// FirstCopyBytes, ResentBytes and ParityBytes are the message bytes sent to other regions.
	FirstCopyBytes, ResentBytes, ParityBytes uint64
}

// Relay brings each live chunk to every server.
type Relay struct {
	links    *Links
	sink     Sink
	settings settings.Settings
	// remoteRegions has the index of every other region.
	remoteRegions []uint8
	// sources is ordered by speaker.
	sources []*Source
	budget  *budget
	// backlogEnd is the capture time before which this server forwards nothing. An earlier process may
	// have forwarded such a chunk, or the other regions have requested it from a sibling.
	backlogEnd clock.Instant
	counters   Counters
	buffer     []byte
	audioGroup parityGroup
}

// NewRelay returns a relay that forwards the chunks captured from now on.
func NewRelay(now clock.Instant, links *Links, relaySettings settings.Settings, sink Sink) *Relay {
	relay := &Relay{links: links, sink: sink, settings: relaySettings, budget: newBudget(now, len(links.regions), links.config.ID.Index), backlogEnd: now}
	for region := range links.regions {
		if region != int(links.config.ID.Region) {
			relay.remoteRegions = append(relay.remoteRegions, uint8(region))
		}
	}
	return relay
}

// GetCounters returns a copy of the counters.
func (relay *Relay) GetCounters() Counters { return relay.counters }

// DiscardBacklog stops the forwarding of the chunks captured before now, and the use of round trips
// that began before now as clock samples.
func (relay *Relay) DiscardBacklog(now clock.Instant) {
	relay.backlogEnd, relay.links.wakeTime = now, now
}

func (relay *Relay) findSource(speaker media.SpeakerID) (index int, isFound bool) {
	return slices.BinarySearchFunc(relay.sources, speaker, func(source *Source, speaker media.SpeakerID) int { return cmp.Compare(source.Speaker, speaker) })
}

// GetSource returns the latest known epoch of speaker, or nil.
func (relay *Relay) GetSource(speaker media.SpeakerID) *Source {
	if index, isFound := relay.findSource(speaker); isFound {
		return relay.sources[index]
	}
	return nil
}

// GetCache returns the recent chunks of stream, or nil unless it is of the latest known epoch.
func (relay *Relay) GetCache(stream media.StreamID) *livechunk.Cache {
	if source := relay.GetSource(stream.Speaker); source != nil && source.Epoch == stream.Epoch {
		return source.Caches[stream.Kind]
	}
	return nil
}

// NoteEpoch records that speaker publishes epoch in region. It returns nil if a later epoch is known.
func (relay *Relay) NoteEpoch(now clock.Instant, speaker media.SpeakerID, epoch media.Epoch, region uint8) *Source {
	index, isFound := relay.findSource(speaker)
	switch {
	case !isFound:
		relay.sources = slices.Insert(relay.sources, index, newSource(now, speaker, epoch, region))
	case epoch > relay.sources[index].Epoch:
		relay.sources[index] = newSource(now, speaker, epoch, region)
	case epoch < relay.sources[index].Epoch:
		return nil
	}
	return relay.sources[index]
}

// AddSpeakerChunk processes a chunk from a speaker of this region. It does not retain chunk.
func (relay *Relay) AddSpeakerChunk(now clock.Instant, chunk *livechunk.Chunk) {
	chunk.Route.Region = relay.links.config.ID.Region
	relay.addChunk(now, chunk, true)
}

// HandleMessage processes a message from peer whose type is below FirstOwnerType.
func (relay *Relay) HandleMessage(now clock.Instant, peer *Peer, message []byte) error {
	peer.path.receivedCount++
	switch messageType, body := message[0], message[1:]; messageType {
	case heartbeatType:
		return relay.links.handleHeartbeat(now, peer, body)
	case firstCopyType, resendType, sharedType:
		return relay.handleChunk(now, peer, body)
	case requestType:
		return relay.handleRequest(now, peer, body)
	case parityType:
		return relay.handleParity(now, peer, message)
	case delegatedType:
		return relay.handleDelegated(now, peer, body)
	default:
		return fmt.Errorf("message type is %d, expected %d to %d", messageType, heartbeatType, delegatedType)
	}
}

func (relay *Relay) handleChunk(now clock.Instant, peer *Peer, body []byte) error {
	chunk, err := livechunk.ParseChunk(body)
	if err != nil {
		return err
	}
	if region := chunk.Route.Region; int(region) >= len(relay.links.regions) || (!peer.IsSibling && region != peer.ID.Region) {
		return fmt.Errorf("chunk from region %d has region %d, expected the sender's or, from a sibling, one below %d", peer.ID.Region, region, len(relay.links.regions))
	}
	if relay.translateCaptureTime(now, peer, &chunk) {
		relay.addChunk(now, &chunk, !peer.IsSibling)
	}
	return nil
}

// translateCaptureTime moves chunk from peer's clock to the local one. It returns false if the offset is unknown.
func (relay *Relay) translateCaptureTime(now clock.Instant, peer *Peer, chunk *livechunk.Chunk) bool {
	offset, isKnown := peer.Clock.GetOffset(now)
	if isKnown {
		chunk.CaptureTime = chunk.CaptureTime.Add(-offset - relay.links.getClockMargin(now, peer))
	}
	return isKnown
}

// addChunk sends before it does local work, in the order of the remaining path's length.
func (relay *Relay) addChunk(now clock.Instant, chunk *livechunk.Chunk, mustShare bool) {
	chunk.CaptureTime = min(chunk.CaptureTime, now)
	isLocal := chunk.Route.Region == relay.links.config.ID.Region
	source := relay.NoteEpoch(now, chunk.Stream.Speaker, chunk.Stream.Epoch, chunk.Route.Region)
	var stored *livechunk.Chunk
	switch {
	case source == nil:
		relay.sink.HandleLowerEpoch(now, chunk.Stream.Speaker, chunk.Route.Region)
	case source.Caches[chunk.Stream.Kind].GetChunk(chunk.Counter) != nil:
		return
	default:
		stored = source.Caches[chunk.Stream.Kind].AddChunk(now, chunk)
	}
	isLive := stored != nil && !stored.IsExpired(now)
	if isLive && isLocal {
		relay.forwardChunk(now, source, stored)
	}
	if mustShare {
		relay.encodeChunk(sharedType, chunk)
		relay.links.BroadcastMessage(relay.links.GetSiblings(), relay.buffer)
	}
	if isLocal && chunk.Stream.Kind.IsRecorded() {
		relay.sink.RecordChunk(now, chunk.Chunk)
	}
	if !isLive {
		relay.counters.ExpiredChunkCount++
		if stored != nil {
			source.ExpiredArrivalTime = now
		}
		return
	}
	source.NoteRegion(chunk.CaptureTime, chunk.Route.Region)
	source.referenceTimestamp, source.referenceCaptureTime = stored.Header.GetLiveTimestamp(), stored.CaptureTime
	relay.sink.HandleChunk(now, source, stored)
	relay.restoreChunks(now, source)
}

// encodeChunk puts a message with chunk into relay.buffer.
func (relay *Relay) encodeChunk(messageType byte, chunk *livechunk.Chunk) {
	relay.buffer = livechunk.AppendChunk(append(relay.buffer[:0], messageType), chunk, 0)
}

// HandleTick requests missing chunks and sends the parity that is due.
func (relay *Relay) HandleTick(now clock.Instant) {
	for _, source := range relay.sources {
		relay.repairSource(now, source)
		if len(source.openGroup.ranges) > 0 && now.Sub(source.openGroupTime) >= maxGroupDuration {
			relay.sendVideoParity(now, source)
		}
	}
}
