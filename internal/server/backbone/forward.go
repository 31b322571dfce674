package backbone

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// resendOverhead is what a resent chunk needs beside three crossings of the link: the speaker's
	// uplink, the detection of the gap, and the mesh.
	resendOverhead = 250 * time.Millisecond
	// failoverDelay is how long a speaker takes to replace a failed forwarder. An audio resend starts
	// that much later, and late audio is useless.
	failoverDelay = 150 * time.Millisecond
	// thumbnailGapDelay is a thumbnail's frame interval. Most of its frames are one chunk, whose loss only the next frame shows.
	// mainGapDelay is that of the other video, for the loss of a frame's last chunk.
	thumbnailGapDelay, mainGapDelay = 70 * time.Millisecond, 30 * time.Millisecond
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
	isForwarder, credit := chunk.Route.Forwarder == ownIndex, getCredit(chunk)
	relay.encodeChunk(firstCopyType, chunk)
	for _, region := range relay.remoteRegions {
		if relay.links.findDelegate(now, region) == nil && relay.links.SelectPeer(now, region, 0) == nil {
			continue
		}
		relay.budget.buckets[region].AddBytes(now, credit)
		if isForwarder && !relay.links.delegateMessage(now, region, relay.buffer) {
			relay.sendFirstCopy(now, region, chunk)
		}
	}
	// Regions agree on the main video, but each selects its own thumbnails.
	switch {
	case chunk.HasServerMark():
	case !relay.settings.Backbone.Parity || (chunk.Stream.Kind != media.ThumbnailVideo && !relay.sink.IsStreamNeeded(chunk.Stream)):
	case chunk.Stream.Kind == media.Audio && chunk.Route.Backup == ownIndex:
		relay.sendAudioParity(now, source, chunk)
	case chunk.Stream.Kind != media.Audio && isForwarder:
		relay.addToVideoGroup(now, source, chunk)
	}
}

// sendFirstCopy sends relay.buffer, which holds chunk, unless the link to region is too narrow for it.
func (relay *Relay) sendFirstCopy(now clock.Instant, region uint8, chunk *livechunk.Chunk) {
	receiver := relay.links.SelectPeer(now, region, getRotation(chunk))
	if receiver == nil {
		return
	}
	if chunk.Stream.Kind != media.Audio && !relay.links.admitVideo(now, region, relay.getVideoClass(chunk.Stream), len(relay.buffer)) {
		relay.budget.debitBytes(now, region, getCredit(chunk)) // Every server of the region has credited the chunk.
		relay.counters.ShedChunkCount++
		if source := relay.GetSource(chunk.Stream.Speaker); source != nil {
			source.ShedTime = now
		}
		return
	}
	relay.links.SendMessage(receiver, relay.buffer)
	relay.counters.FirstCopyBytes += uint64(len(relay.buffer))
}

func (relay *Relay) getVideoClass(stream media.StreamID) trafficClass {
	switch isShown := relay.sink.IsStreamNeeded(stream); {
	case isShown && !stream.Kind.IsThumbnail():
		return mainClass
	case isShown:
		return thumbnailClass
	case stream.Kind != media.ThumbnailVideo:
		return unshownClass
	default:
		return auxiliaryClass
	}
}

// sendAudioParity sends the XOR of chunk and its predecessor, from another server and to another
// server than chunk. A receiver that has any one chunk of the chain can restore the others, so the
// failure of the forwarder or of a receiver costs no audio.
func (relay *Relay) sendAudioParity(now clock.Instant, source *Source, chunk *livechunk.Chunk) {
	previous := source.Caches[media.Audio].GetChunk(chunk.Counter - 1)
	if previous == nil || previous.HasServerMark() || chunk.Header.Level >= media.SilentLevel {
		return
	}
	relay.audioGroup.reset()
	relay.audioGroup.addChunk(previous)
	relay.audioGroup.addChunk(chunk)
	relay.sendParity(now, &relay.audioGroup)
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
		relay.sendParity(now, &source.openGroup)
		source.openGroup.reset()
	}
}

func (relay *Relay) sendParity(now clock.Instant, group *parityGroup) {
	relay.buffer = appendParity(relay.buffer[:0], group)
	for _, region := range relay.remoteRegions {
		if !relay.links.delegateMessage(now, region, relay.buffer) {
			relay.sendParityToRegion(now, region, group, relay.buffer)
		}
	}
}

// sendParityToRegion sends message, which holds group, if a resend to region would be late. Audio parity also goes
// to the standby of a region with one receiver.
func (relay *Relay) sendParityToRegion(now clock.Instant, region uint8, group *parityGroup, message []byte) {
	first := group.ranges[0]
	rotation, overhead, reserveBytes := first.FirstCounter, resendOverhead, videoParityReserveBytes
	if first.Stream.Kind == media.Audio {
		// The rotation follows that of the group's second chunk.
		rotation, overhead, reserveBytes = first.FirstCounter+2, resendOverhead+failoverDelay, 0
	} else if !group.hasKind(media.MainVideo) {
		reserveBytes = thumbnailParityReserveBytes
	}
	receiver := relay.links.SelectPeer(now, region, rotation)
	if receiver == nil {
		return
	}
	sendTo := func(peer *Peer, reserveBytes int) {
		if peer != nil && relay.admitRepair(now, region, first.Stream.Kind, len(message), reserveBytes) {
			relay.links.SendMessage(peer, message)
			relay.counters.ParityBytes += uint64(len(message))
		}
	}
	switch slack := relay.settings.Playout.Delay - receiver.Clock.GetMinRoundTrip()*3/2 - overhead; {
	case slack < 0:
		sendTo(receiver, reserveBytes)
	case slack < thumbnailGapDelay && group.hasKind(media.ThumbnailVideo), slack < mainGapDelay && first.Stream.Kind != media.Audio:
		sendTo(receiver, thumbnailParityReserveBytes)
	}
	if first.Stream.Kind == media.Audio {
		sendTo(relay.links.selectStandby(now, region), videoResendReserveBytes)
	}
}
