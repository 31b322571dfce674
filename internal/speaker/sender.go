package speaker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

const (
	// maxQueueAge is the age at which a queued video chunk shows that the uplink is too slow.
	maxQueueAge = 600 * time.Millisecond
	// maxCongestedBacklog bounds how far main video that has just failed to fit may raise the window's target
	// delay. It will probably be dropped again, and audio waits behind it.
	maxCongestedBacklog = 45 * time.Millisecond
	// maxCopyAge is the age after which a retransmission serves better than a second copy.
	maxCopyAge = 150 * time.Millisecond
	// Second copies of video are paced, so that those of a key frame do not delay audio.
	copyBitrate, copyBurstBytes = 8_000_000, 8 << 10
	// A queue of copyPauseDelay stops second copies of video for copyPauseDuration, past the next key frame.
	// The forwarder shares each chunk with its siblings, so the recording still gets two copies.
	copyPauseDelay, copyPauseDuration = 40 * time.Millisecond, 3 * time.Second
)

// outgoingChunk is a chunk until a server has received it or it has expired.
type outgoingChunk struct {
	livechunk.Chunk
	hasRoute, isDelivered bool
	inFlightCount         int
	// receiver is the session on which the chunk's forwarder has acknowledged it, or nil.
	receiver *session.Session
	// duplicate is a chunk of another stream with the same payload, or nil.
	duplicate *outgoingChunk
}

type sentPacket struct {
	counter  uint32
	sendTime clock.Instant
	// inFlightBytes is the speaker's total just before the packet was sent.
	inFlightBytes int
	// chunk is nil for a packet without a live chunk.
	chunk *outgoingChunk
	// bodyBytes is the part of the chunk's body that the packet carries.
	bodyBytes int
	// settledBytes is bodyBytes once the chunk is settled. A missing packet may still prove reordered.
	settledBytes int
}

// sender holds the video that waits for the window. Audio never waits.
type sender struct {
	// queues has the chunks for the forwarder, and copies those for the backup.
	queues     [media.KindCount][]*outgoingChunk
	copies     []*outgoingChunk
	window     window
	copyPacer  ratelimit.Bucket
	duplicates duplicateFinder
	// copyPauseEnd is when second copies of video resume.
	copyPauseEnd clock.Instant
	// videoPauseEnd is when video resumes after audio has been lost, so that a full queue can drain.
	videoPauseEnd clock.Instant
	// pacingTime is when copyPacer admits the next copy, or clock.Never.
	pacingTime clock.Instant
}

func newSender(now clock.Instant) sender {
	return sender{window: window{sizeBytes: initialWindowBytes}, copyPacer: ratelimit.New(now, copyBitrate, copyBurstBytes, copyBurstBytes), pacingTime: clock.Never}
}

func (speaker *Speaker) queueChunk(chunk media.Chunk, captureTime clock.Instant) {
	queue := &speaker.sender.queues[chunk.Stream.Kind]
	*queue = append(*queue, &outgoingChunk{Chunk: livechunk.Chunk{Chunk: chunk, CaptureTime: captureTime}})
}

// sendQueuedChunks sends each of kindsByPriority, and then second copies.
func (speaker *Speaker) sendQueuedChunks(now clock.Instant) {
	sender := &speaker.sender
	sender.pacingTime, sender.window.backlog = clock.Never, 0
	for _, kind := range kindsByPriority {
		speaker.queueDueFrames(now, kind)
		speaker.dropLateChunks(now, kind)
		queue := &sender.queues[kind]
		for len(*queue) > 0 && speaker.getStreamBacklog(now, speaker.forwarder) <= maxLiveBacklog && (kind == media.Audio || speaker.canSendVideo(now, (*queue)[0])) {
			speaker.sendToForwarder(now, (*queue)[0])
			*queue = (*queue)[1:]
		}
		if len(*queue) > 0 {
			backlog := now.Sub((*queue)[0].CaptureTime)
			if kind == media.MainVideo && speaker.isCongested(now, kind) {
				backlog = min(backlog, maxCongestedBacklog)
			}
			sender.window.backlog = max(sender.window.backlog, backlog, time.Nanosecond)
		}
	}
	sender.copies = slices.DeleteFunc(sender.copies, func(chunk *outgoingChunk) bool {
		return speaker.backup == speaker.forwarder || now < sender.copyPauseEnd || now.Sub(chunk.CaptureTime) > maxCopyAge
	})
	for ; len(sender.copies) > 0 && speaker.getInFlightBytes() < sender.window.sizeBytes; sender.copies = sender.copies[1:] {
		if !sender.copyPacer.ConsumeBytes(now, len(sender.copies[0].Body)) {
			sender.pacingTime = sender.copyPacer.GetAvailableTime()
			break
		}
		speaker.sendChunk(now, speaker.backup, sender.copies[0])
	}
}

func (speaker *Speaker) canSendVideo(now clock.Instant, chunk *outgoingChunk) bool {
	sender, inFlightBytes := &speaker.sender, speaker.forwarder.inFlightBytes
	if now < sender.copyPauseEnd && chunk.duplicate != nil && chunk.duplicate.inFlightCount > 0 {
		return false // Behind a queue, that acknowledgment comes sooner than a second payload.
	}
	return now >= sender.videoPauseEnd && speaker.uplink.hasRoomForVideo() && inFlightBytes < sender.window.sizeBytes
}

// dropLateChunks leaves to the spool what cannot be played in time. Video resumes at a key frame.
func (speaker *Speaker) dropLateChunks(now clock.Instant, kind media.Kind) {
	queue := &speaker.sender.queues[kind]
	*queue = slices.DeleteFunc(*queue, func(chunk *outgoingChunk) bool {
		return chunk.isDelivered || ((chunk.hasRoute || kind == media.Audio) && chunk.IsExpired(now))
	})
	if len(*queue) == 0 {
		return
	}
	if speaker.forwarder != nil {
		if head := (*queue)[0]; kind == media.Audio || head.hasRoute || now.Sub(head.CaptureTime) < maxQueueAge {
			return
		}
		speaker.streams[kind].congestionTime = now
		// An encoder with one layer answers no request, and its key frame costs nothing beside the thumbnail.
		if index := slices.IndexFunc(*queue, func(chunk *outgoingChunk) bool {
			return chunk.duplicate != nil && now.Sub(chunk.CaptureTime) < maxQueueAge
		}); index >= 0 {
			*queue = (*queue)[index:]
			return
		}
	}
	*queue, speaker.streams[kind].isInterrupted = nil, true
}

func (speaker *Speaker) sendToForwarder(now clock.Instant, chunk *outgoingChunk) {
	if chunk.hasRoute {
		speaker.status.RetransmittedChunkCount++
		if chunk.Stream.Kind == media.Audio {
			speaker.sender.videoPauseEnd = now.Add(speaker.forwarder.clock.GetMinRoundTrip())
		}
	} else {
		chunk.hasRoute, chunk.Route = true, livechunk.Route{Region: speaker.forwarder.id.Region, Forwarder: speaker.forwarder.id.Index, Backup: speaker.backup.id.Index}
	}
	speaker.sendChunk(now, speaker.forwarder, chunk)
	switch {
	case speaker.backup == speaker.forwarder:
	case speaker.uplink.isNarrow(), !chunk.Stream.Kind.IsRecorded():
	case chunk.Stream.Kind == media.Audio:
		speaker.sendChunk(now, speaker.backup, chunk)
	default:
		speaker.sender.copies = append(speaker.sender.copies, chunk)
	}
}

func (speaker *Speaker) sendChunk(now clock.Instant, link *serverLink, chunk *outgoingChunk) {
	if chunk.Route.Region != link.id.Region {
		chunk.Route.Forwarder = livechunk.NoForwarder // The server with that index here would send a second first copy.
	}
	speaker.buffer = livechunk.AppendChunk(append(speaker.buffer[:0], speakerwire.ChunkType), &chunk.Chunk, link.getCaptureOffset(now))
	message, bodyBytes := speaker.buffer, len(chunk.Body)
	if other := chunk.duplicate; other != nil && other.receiver == link.session {
		payloadBytes := len(chunk.GetPayload())
		message = speakerwire.AppendDuplicate(nil, speakerwire.Duplicate{Stream: other.Stream, Counter: other.Counter, Prefix: message[1 : len(message)-payloadBytes]})
		bodyBytes -= payloadBytes
	}
	speaker.sendPacket(now, link, message, sentPacket{chunk: chunk, bodyBytes: bodyBytes})
}

// sendPacket completes packet, of which the caller sets chunk and bodyBytes.
func (speaker *Speaker) sendPacket(now clock.Instant, link *serverLink, message []byte, packet sentPacket) {
	if link.session == nil {
		return
	}
	packet.counter, packet.sendTime, packet.inFlightBytes = speaker.table.Send(link.session, message), now, speaker.getInFlightBytes()
	if link.inFlight = append(link.inFlight, packet); packet.chunk != nil {
		packet.chunk.inFlightCount++
		link.inFlightBytes += packet.bodyBytes
	}
}

// getInFlightBytes leaves out what a failed server will never acknowledge.
func (speaker *Speaker) getInFlightBytes() int {
	if speaker.forwarder == nil {
		return 0
	}
	if speaker.backup == speaker.forwarder {
		return speaker.forwarder.inFlightBytes
	}
	return speaker.forwarder.inFlightBytes + speaker.backup.inFlightBytes
}
