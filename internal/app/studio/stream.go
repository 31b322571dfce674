package studio

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock/timeutil"
)

// The reader runs ahead of the transcoders by up to maxQueuedBytes, and by queueLength packets of a track, so that a slow
// transcoder does not delay arrivals.
const maxQueuedBytes, queueLength = 4 * maxPayloadBytes, 4096

// terminatorTimeout is the pause after which a picture gets its inputPacket.terminator.
const terminatorTimeout = 150 * time.Millisecond

// stopTimeout is for how long a stream that the server has stopped goes on converting what it has received.
const stopTimeout = 10 * time.Second

// packetSource passes the packets of a connection to handlePacket, until the connection ends or that fails. transportDelay is
// how long the protocol has held packet back. Any other error names the reason why the stream is unsupported.
type packetSource func(ctx context.Context, handlePacket func(packet inputPacket, transportDelay time.Duration) error) error

// stream converts and publishes the media of one connection. Each track has a transcoder of its own, since ffmpeg selects its tracks
// at its start, and outputs nothing until each has a frame.
type stream struct {
	server      *Server
	timeline    *timeline
	publisher   *framePublisher
	queuedBytes *semaphore.Weighted
}

// publishStream publishes the packets of readPackets, until connection ends or another publisher replaces it, and closes connection.
// The end of ctx closes connection too. query has the parameters of the RTMP URL, or of the SRT stream ID.
func (server *Server) publishStream(ctx context.Context, inputFormat string, query url.Values, connection io.Closer, readPackets packetSource) {
	isFile, err := gateway.ParseSourceParameter(query)
	if err != nil {
		server.Ingest.NoteRefusal(err)
		_ = connection.Close() // Nothing was written.
		return
	}
	server.Logger.Info("encoder connected", "format", inputFormat, "is_file", isFile)
	conversionCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	cancelStop := context.AfterFunc(ctx, func() {
		go func() { _ = connection.Close() }() // It can wait for the buffer of the transport, and nothing was written.
		if timeutil.SleepUnlessDone(conversionCtx, stopTimeout) {
			server.Logger.Warn("the conversion was behind the encoder, so its last frames are not published", "timeout", stopTimeout)
			cancel()
		}
	})
	defer cancelStop()
	line := &timeline{connectTime: server.Ingest.ReadClock(), isFile: isFile}
	publisher := &framePublisher{publisher: server.Ingest.NewLocalPublisher(), timeline: line, logger: server.Logger, readClock: server.Ingest.ReadClock, endStream: cancel}
	publisher.noteConversion = server.addUnconvertedInput(line.connectTime)
	defer publisher.noteConversion()
	current := &stream{server: server, timeline: line, publisher: publisher, queuedBytes: semaphore.NewWeighted(maxQueuedBytes)}
	switch err := current.convertPackets(conversionCtx, connection, readPackets); {
	case err == nil || conversionCtx.Err() != nil:
	case ctx.Err() != nil:
		server.Logger.Warn("the conversion has failed during the stop, so its last frames are not published", "error", err)
	default:
		server.Ingest.NoteRefusal(fmt.Errorf("the encoder's stream is unsupported: %w", err))
	}
	publisher.publisher.Close()
	server.Logger.Info("encoder disconnected", "format", inputFormat)
}

// convertPackets kills the transcoders after an error. At the end of its input, ffmpeg would flush the supported track, and that
// would replace the current publisher.
func (current *stream) convertPackets(ctx context.Context, connection io.Closer, readPackets packetSource) error {
	group, ctx := errgroup.WithContext(ctx)
	closeWhenDone(ctx, connection)
	var queues [trackCount]chan inputPacket
	for kind := range trackCount {
		queues[kind] = make(chan inputPacket, queueLength)
		group.Go(func() error { return current.convertTrack(ctx, queues[kind]) })
	}
	group.Go(func() error {
		err := readPackets(ctx, func(packet inputPacket, transportDelay time.Duration) error {
			current.timeline.addPacket(current.server.Ingest.ReadClock(), transportDelay, &packet)
			if err := current.queuedBytes.Acquire(ctx, int64(len(packet.payload))); err != nil {
				return err
			}
			select {
			case queues[packet.kind] <- packet:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if err == nil {
			close(queues[audioTrack])
			close(queues[videoTrack])
		}
		return err
	})
	return group.Wait()
}

// convertTrack starts a transcoder at the first packet of queue, and another at each change of the picture format or the container.
func (current *stream) convertTrack(ctx context.Context, queue <-chan inputPacket) (err error) {
	var process *transcoder
	var previous inputPacket
	var format pictureFormat
	var group inputGroup
	hasMedia := false
	finishProcess := func() error {
		if process == nil {
			return nil
		}
		err := process.finishInput()
		if process = nil; !hasMedia {
			return nil // ffmpeg fails on a track without frames.
		}
		hasMedia = false
		return err
	}
	for {
		packet, isOpen := receivePacket(ctx, queue, process, previous, func() bool { return group.needsStillKeyFrame(current.timeline.getLastTime(audioTrack)) })
		if !isOpen {
			return finishProcess()
		}
		if packet.payload == nil {
			if process, err = current.restartWithStillKeyFrame(ctx, process, &group); err != nil {
				return err
			}
			continue
		}
		if cmp.Or(packet.format, format) != format || packet.container != previous.container {
			if format, err = cmp.Or(packet.format, format), finishProcess(); err != nil {
				return err
			}
			group.packets = nil
		}
		group.addPacket(packet)
		if process == nil {
			getMediaTime := func() time.Duration { return current.timeline.getLastTime(packet.kind) }
			if process, err = current.server.startTranscoder(ctx, packet, getMediaTime, current.publisher.publishFrame); err != nil {
				return err
			}
			if config := group.config; config.isConfig && !packet.isConfig {
				config.decodingTime = packet.decodingTime
				_ = process.writePacket(config) // The next write fails too.
			}
		}
		hasMedia = hasMedia || !packet.isConfig
		if err := process.writePacket(packet); err != nil {
			return cmp.Or(process.finishInput(), err)
		}
		previous = packet
		current.queuedBytes.Release(int64(len(packet.payload)))
	}
}

// receivePacket waits for the packet after previous, whose terminator it writes to process in a pause. It calls endsWait
// after each keyFrameInterval, and returns a packet without a payload if that is true.
func receivePacket(ctx context.Context, queue <-chan inputPacket, process *transcoder, previous inputPacket, endsWait func() bool) (packet inputPacket, isOpen bool) {
	ticker := time.NewTicker(keyFrameInterval)
	defer ticker.Stop()
	var pauseTimeout <-chan time.Time
	if previous.terminator != nil && len(queue) == 0 {
		pauseTimeout = time.After(terminatorTimeout)
	}
	for {
		select {
		case packet, isOpen = <-queue:
			return packet, isOpen
		case <-pauseTimeout:
			_ = process.writePacket(inputPacket{kind: previous.kind, isContinuation: true, payload: previous.terminator}) // The next write fails too.
		case <-ticker.C:
			if len(queue) == 0 && endsWait() {
				return inputPacket{}, true
			}
		case <-ctx.Done():
			return inputPacket{}, false
		}
	}
}
