package speaker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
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
}

type sentPacket struct {
	counter  uint32
	sendTime clock.Instant
	// inFlightBytes is the speaker's total just before the packet was sent.
	inFlightBytes int
	// chunk is nil for a packet without a live chunk.
	chunk *outgoingChunk
	// settledBytes is the size of the chunk once it is settled. A missing packet may still prove reordered.
	settledBytes int
}

// sender holds the video that waits for the window. Audio never waits.
type sender struct {
	// queues has the chunks for the forwarder, and copies those for the backup.
	queues    [media.KindCount][]*outgoingChunk
	copies    []*outgoingChunk
	window    window
	copyPacer ratelimit.Bucket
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
		for len(*queue) > 0 && speaker.getStreamBacklog(now, speaker.forwarder) <= maxLiveBacklog && (kind == media.Audio || speaker.canSendVideo(now)) {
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

func (speaker *Speaker) canSendVideo(now clock.Instant) bool {
	sender, inFlightBytes := &speaker.sender, speaker.forwarder.inFlightBytes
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
	speaker.sendPacket(now, link, speaker.buffer, chunk)
}

func (speaker *Speaker) sendPacket(now clock.Instant, link *serverLink, message []byte, chunk *outgoingChunk) {
	if link.session == nil {
		return
	}
	link.inFlight = append(link.inFlight, sentPacket{counter: speaker.table.Send(link.session, message), sendTime: now, inFlightBytes: speaker.getInFlightBytes(), chunk: chunk})
	if chunk != nil {
		chunk.inFlightCount++
		link.inFlightBytes += len(chunk.Body)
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
