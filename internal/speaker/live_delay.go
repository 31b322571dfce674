package speaker

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// numberedFrame is a frame that is in the spool, and not yet in the live queue.
type numberedFrame struct {
	chunks               []media.Chunk
	sourceTime, liveTime clock.Instant
	mark                 media.Mark
	// isLive is false for a frame that goes only to the recording.
	isLive, isKey bool
}

// getQueueTime returns when frame may enter the live queue. An on-air frame waits while a restriction is undecided, until it is too late.
func (speaker *Speaker) getQueueTime(kind media.Kind, frame *numberedFrame) clock.Instant {
	queueTime := frame.liveTime
	if frame.mark == media.OnAir && speaker.stage.restrictions.isUndecided(kind) {
		queueTime = queueTime.Add(maxQueueAge)
	}
	return max(queueTime, speaker.spool.GetEarliestSendTime())
}

// scheduleFrame passes frame to the live queue at its live time, after the earlier frames of kind.
func (speaker *Speaker) scheduleFrame(now clock.Instant, kind media.Kind, frame numberedFrame) {
	if stream := &speaker.streams[kind]; speaker.getQueueTime(kind, &frame) > now || len(stream.delayedFrames) > 0 {
		stream.delayedFrames = append(stream.delayedFrames, frame)
		return
	}
	speaker.queueFrame(kind, frame)
}

// queueFrame adds frame to the live queue if a player could decode it.
func (speaker *Speaker) queueFrame(kind media.Kind, frame numberedFrame) {
	stream := &speaker.streams[kind]
	if stream.isInterrupted = !frame.isLive || (stream.isInterrupted && !frame.isKey && kind != media.Audio); stream.isInterrupted {
		return
	}
	for _, chunk := range frame.chunks {
		speaker.queueChunk(chunk, frame.liveTime)
	}
	queue := speaker.sender.queues[kind]
	speaker.sender.duplicates.addFrame(kind, frame.isKey, queue[len(queue)-len(frame.chunks):])
}

// queueDueFrames skips the frames that a restriction, a new epoch or a stall of this process has outdated during their delay.
func (speaker *Speaker) queueDueFrames(now clock.Instant, kind media.Kind) {
	stream := &speaker.streams[kind]
	for len(stream.delayedFrames) > 0 && speaker.getQueueTime(kind, &stream.delayedFrames[0]) <= now {
		frame := stream.delayedFrames[0]
		stream.delayedFrames[0], stream.delayedFrames = numberedFrame{}, stream.delayedFrames[1:]
		frame.isLive = frame.isLive && speaker.stage.gate.GetMark(kind, frame.sourceTime) <= frame.mark &&
			frame.chunks[0].Stream.Epoch == speaker.epoch && !speaker.isSuperseded && now.Sub(frame.liveTime) < maxQueueAge
		speaker.queueFrame(kind, frame)
	}
}

// getNextLiveTime returns when the next delayed frame is due, or clock.Never.
func (speaker *Speaker) getNextLiveTime() clock.Instant {
	liveTime := clock.Never
	for kind := range speaker.streams {
		if frames := speaker.streams[kind].delayedFrames; len(frames) > 0 {
			liveTime = min(liveTime, speaker.getQueueTime(media.Kind(kind), &frames[0]))
		}
	}
	return liveTime
}

// skipDelayedFrames leaves the delayed frames to the recording.
func (speaker *Speaker) skipDelayedFrames() {
	for kind := range speaker.streams {
		if stream := &speaker.streams[kind]; len(stream.delayedFrames) > 0 {
			stream.delayedFrames, stream.isInterrupted = nil, true
		}
	}
}
