package speaker

import (
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
)

const (
	// maxHeldBytes bounds the frames that wait for the epoch, at about 20 s of usual media.
	maxHeldBytes = 4 << 20
	// maxLiveAge is the age above which a frame that is numbered late goes only to the recording.
	maxLiveAge = 300 * time.Millisecond
)

// splitFrame is a frame with its chunk bodies.
type splitFrame struct {
	media.Frame
	bodies [][]byte
}

// PublishFrame numbers frame and sends it. Until a server has admitted the speaker, frames wait in
// memory. It does not retain frame.Payload.
func (speaker *Speaker) PublishFrame(now clock.Instant, frame media.Frame) error {
	switch state := speaker.getState(); {
	case frame.Kind >= media.KindCount:
		return fmt.Errorf("publish frame: kind is %d, expected below %d", uint8(frame.Kind), media.KindCount)
	case state == Superseded:
		return ErrSuperseded
	case state == Refused:
		return ErrNotConnected
	}
	frame.CaptureTime = min(frame.CaptureTime, now)
	bodies, err := media.SplitFrame(frame, uint32(max(frame.CaptureTime.Sub(speaker.originTime), 0)/media.TimestampUnit))
	if err != nil {
		return err
	}
	hasCapacity := speaker.heldBytes < maxHeldBytes
	switch isAdmitted := speaker.streams[frame.Kind].admitFrame(now, &frame, hasCapacity); {
	case !hasCapacity:
		return ErrNotConnected
	case !isAdmitted:
		speaker.limitTime = now
		speaker.status.LimitedFrameCount++
		return ErrRateLimited
	case speaker.epoch == 0:
		frame.Payload = slices.Clone(frame.Payload)
		speaker.heldFrames, speaker.heldBytes = append(speaker.heldFrames, splitFrame{frame, bodies}), speaker.heldBytes+len(frame.Payload)
	default:
		speaker.numberFrame(now, splitFrame{frame, bodies}, true)
		speaker.sendQueuedChunks(now)
	}
	return nil
}

// startEpoch chooses a new epoch, and numbers the frames that have waited for it.
func (speaker *Speaker) startEpoch(now clock.Instant) {
	speaker.epoch = media.NewEpoch(speaker.minGeneration, speaker.env.Random.Uint32())
	speaker.env.Logger.Info("speaker admitted", "speaker", speaker.id, "epoch", uint64(speaker.epoch))
	for kind := range speaker.streams {
		stream := &speaker.streams[kind]
		stream.isInterrupted = stream.nextCounter > 0
		stream.nextCounter = 0
	}
	for _, frame := range speaker.heldFrames {
		speaker.numberFrame(now, frame, now.Sub(frame.CaptureTime) <= maxLiveAge)
	}
	speaker.heldFrames, speaker.heldBytes = nil, 0
}

// numberFrame gives frame to the spool and, if isLive and a player could decode it, to the live queue.
func (speaker *Speaker) numberFrame(now clock.Instant, frame splitFrame, isLive bool) {
	stream := &speaker.streams[frame.Kind]
	id, firstCounter := media.StreamID{Epoch: speaker.epoch, Speaker: speaker.id, Kind: frame.Kind}, stream.nextCounter
	stream.nextCounter += uint32(len(frame.bodies))
	stream.isInterrupted = !isLive || (stream.isInterrupted && !frame.IsKey && frame.Kind != media.Audio)
	if speaker.config.Observer != nil {
		speaker.config.Observer.NoteFrameSent(now, id, firstCounter, &frame.Frame, frame.bodies)
	}
	for index, body := range frame.bodies {
		chunk := media.Chunk{Stream: id, Counter: firstCounter + uint32(index), Body: body}
		if !stream.isInterrupted {
			speaker.queueChunk(chunk, frame.CaptureTime)
		}
		speaker.spool.AddChunk(now, chunk)
	}
}
