package backbone

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/livechunk"
	"example.com/meshrelay/internal/media"
)

const (
	// resendOverhead is what a resent chunk needs beside three crossings of the link: the speaker's
	// uplink, the detection of the gap, and the mesh.
	resendOverhead = 250 * time.Millisecond
	// failoverDelay is how long a speaker takes to replace a failed forwarder. An audio resend starts
	// that much later, and late audio is useless.
	failoverDelay = 150 * time.Millisecond
	// maxGroupChunkCount and maxGroupDuration bound a group of video chunks. A frame of a key frame's
	// size has several groups.
	maxGroupChunkCount, maxGroupDuration = 10, 45 * time.Millisecond
	// frameParityBalanceBytes is the budget above which a group ends with each frame, so that no
	// restored chunk waits for the next frame.
	frameParityBalanceBytes = 2 * videoParityReserveBytes
)

// getRotation spreads a stream's frames over a region's servers. A failed receiver then leaves gaps
// that its siblings see at once, and never both an audio chunk and its parity.
func getRotation(chunk *livechunk.Chunk) uint32 {
	if chunk.Stream.Kind == media.Audio {
		return chunk.Counter
	}
	const goldenRatio = 0x9e3779b1 // Fibonacci hashing, since frame sizes can be multiples of the server count.
	return chunk.GetFrameStart() * goldenRatio >> 16
}

// forwardChunk does this server's duties for a new chunk of a speaker of this region.
func (relay *Relay) forwardChunk(now clock.Instant, source *Source, chunk *livechunk.Chunk) {
	if chunk.CaptureTime < relay.backlogEnd {
		return
	}
	ownIndex := relay.links.config.ID.Index
	isForwarder, credit := chunk.Route.Forwarder == ownIndex, len(chunk.GetPayload())*budgetPercent/100
	relay.encodeChunk(firstCopyType, chunk)
	for _, region := range relay.remoteRegions {
		receiver := relay.links.SelectPeer(now, region, getRotation(chunk))
		if receiver == nil {
			continue
		}
		relay.budget.buckets[region].AddBytes(now, credit)
		if isForwarder {
			relay.links.SendMessage(receiver, relay.buffer)
			relay.counters.FirstCopyBytes += uint64(len(relay.buffer))
		}
	}
	// Regions agree on the main video, but each selects its own thumbnails.
	switch {
	case !relay.settings.Backbone.Parity || (chunk.Stream.Kind == media.MainVideo && !relay.sink.IsStreamNeeded(chunk.Stream)):
	case chunk.Stream.Kind == media.Audio && chunk.Route.Backup == ownIndex:
		relay.sendAudioParity(now, source, chunk)
	case chunk.Stream.Kind != media.Audio && isForwarder:
		relay.addToVideoGroup(now, source, chunk)
	}
}

// sendAudioParity sends the XOR of chunk and its predecessor, from another server and to another
// server than chunk. A receiver that has any one chunk of the chain can restore the others, so the
// failure of the forwarder or of a receiver costs no audio.
func (relay *Relay) sendAudioParity(now clock.Instant, source *Source, chunk *livechunk.Chunk) {
	previous := source.Caches[media.Audio].GetChunk(chunk.Counter - 1)
	if previous == nil || chunk.Header.Level >= media.SilentLevel {
		return
	}
	relay.audioGroup.reset()
	relay.audioGroup.addChunk(previous)
	relay.audioGroup.addChunk(chunk)
	relay.sendParity(now, &relay.audioGroup, getRotation(chunk)+1, resendOverhead+failoverDelay, 0)
}

func (relay *Relay) addToVideoGroup(now clock.Instant, source *Source, chunk *livechunk.Chunk) {
	group := &source.openGroup
	if !group.addChunk(chunk) {
		relay.sendVideoParity(now, source)
		group.addChunk(chunk)
	}
	count := group.getChunkCount()
	if count == 1 {
		source.openGroupTime = now
	}
	isFrameEnd := chunk.Header.Index+1 == chunk.Header.Count
	mayEnd := isFrameEnd && count >= 2 && (now.Sub(source.openGroupTime) >= maxGroupDuration/2 || relay.hasFrameParityBudget(now))
	if mayEnd || count >= maxGroupChunkCount {
		relay.sendVideoParity(now, source)
	}
}

func (relay *Relay) hasFrameParityBudget(now clock.Instant) bool {
	for _, region := range relay.remoteRegions {
		if relay.links.SelectPeer(now, region, 0) != nil && relay.budget.buckets[region].GetBalance(now) < frameParityBalanceBytes {
			return false
		}
	}
	return true
}

// sendVideoParity closes the source's group. A group of one chunk stays open, since its parity would
// be a second copy.
func (relay *Relay) sendVideoParity(now clock.Instant, source *Source) {
	if source.openGroup.getChunkCount() >= 2 {
		relay.sendParity(now, &source.openGroup, source.openGroup.ranges[0].FirstCounter, resendOverhead, videoParityReserveBytes)
		source.openGroup.reset()
	}
}

// sendParity sends group to each region to which a resend, with overhead added, would be late.
func (relay *Relay) sendParity(now clock.Instant, group *parityGroup, rotation uint32, overhead time.Duration, reserveBytes int) {
	relay.buffer = appendParity(relay.buffer[:0], group)
	for _, region := range relay.remoteRegions {
		receiver := relay.links.SelectPeer(now, region, rotation)
		if receiver == nil || receiver.Clock.GetMinRoundTrip()*3/2+overhead <= relay.settings.Playout.Delay {
			continue
		}
		if relay.budget.consumeBytes(now, region, len(relay.buffer), reserveBytes) {
			relay.links.SendMessage(receiver, relay.buffer)
			relay.counters.ParityBytes += uint64(len(relay.buffer))
		}
	}
}
