package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/sdp/v3"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// A frame is dropped if its queue is full or if it has waited longer than its timeout, so a blocked
	// viewer holds bounded memory and resumes live.
	audioQueueLength  = 32
	videoQueueLength  = 384
	audioQueueTimeout = 100 * time.Millisecond
	videoQueueTimeout = time.Second
	// budgetRetryInterval is the wait of a repetition after the egress budget has refused a part of it.
	budgetRetryInterval = 20 * time.Millisecond
)

type queuedFrame struct {
	rtpoutput.Frame
	queueTime clock.Instant
}

// Viewer is the media.Player of one WHEP session. Its methods never block.
type Viewer struct {
	// OutageStartTime is when the client says that it last received media in its previous session, or 0.
	OutageStartTime clock.Instant

	readClock              func() clock.Instant
	audioQueue, videoQueue chan *queuedFrame
	paddingQueue           chan paddingRequest
	isReduced              atomic.Bool
	activeSpeaker          atomic.Uint32
	stopped                chan struct{}
	stopOnce               sync.Once
	traffic                trafficCounter
}

func newViewer(readClock func() clock.Instant) *Viewer {
	return &Viewer{
		readClock: readClock, stopped: make(chan struct{}), paddingQueue: make(chan paddingRequest, paddingGroupLength),
		audioQueue: make(chan *queuedFrame, audioQueueLength), videoQueue: make(chan *queuedFrame, videoQueueLength),
	}
}

// PlayFrame implements media.Player.
func (viewer *Viewer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	queue := viewer.videoQueue
	if frame.Stream.Kind == media.Audio {
		queue = viewer.audioQueue
	} else if frame.Channels&media.PictureChannels != 0 {
		viewer.activeSpeaker.Store(uint32(frame.Stream.Speaker))
	}
	queued := &queuedFrame{Frame: rtpoutput.Frame{PlayedFrame: *frame, IsReduced: viewer.isReduced.Load()}, queueTime: now}
	queued.Payloads = slices.Clone(frame.Payloads)
	select {
	case queue <- queued:
	default:
	}
}

// NoteAudioArrival implements media.Player.
func (viewer *Viewer) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

// SetReducedQuality implements media.Player.
func (viewer *Viewer) SetReducedQuality(_ clock.Instant, isReduced bool) {
	viewer.isReduced.Store(isReduced)
}

// TakeTraffic implements media.MeteredPlayer.
func (viewer *Viewer) TakeTraffic() media.Traffic {
	traffic := &viewer.traffic
	return media.Traffic{
		DatagramCount: int(traffic.datagramCount.Swap(0)), StreamPacketCount: int(traffic.streamPacketCount.Swap(0)),
		PacketBytes: int(traffic.packetBytes.Swap(0)), PayloadBytes: int(traffic.payloadBytes.Swap(0)),
	}
}

// Close ends the viewer's session. It is idempotent and never blocks.
func (viewer *Viewer) Close() { viewer.stopOnce.Do(func() { close(viewer.stopped) }) }

// sendFrames sends the viewer's frames until the session ends.
func (viewer *Viewer) sendFrames(session *session, subscription Subscription, audioTracks, videoTracks []*outputTrack) {
	defer subscription.Cancel()
	defer session.close()
	select {
	case <-session.connected:
	case <-session.closed:
		return
	case <-viewer.stopped:
		return
	}
	path, limiter := &viewerPath{traffic: &viewer.traffic, readClock: viewer.readClock}, newLevelLimiter(subscription.SetMaxLevel)
	monitor := pathDelayMonitor{setPathDelay: subscription.SetPathDelay}
	monitor.samplePath(session, &path.probe)
	if !subscription.Start() {
		return
	}
	go session.limitInboundRate()
	if subscription.SetCongested != nil {
		path.congestion.setCongested = func(isCongested bool) {
			limiter.setCongested(isCongested)
			subscription.SetCongested(isCongested)
		}
	}
	var prober *paddingProber
	if subscription.GetLevelRate != nil && len(videoTracks) > 0 {
		prober = &paddingProber{subscription: subscription, detector: &path.congestion, limiter: limiter, requests: viewer.paddingQueue, readClock: viewer.readClock}
		path.probe.addArrival = prober.addArrival
	}
	for _, track := range slices.Concat(audioTracks, videoTracks) {
		track.path, track.audioLoss.addLoss, track.audioLoss.limiter = path, subscription.AddAudioLoss, limiter
		if subscription.SetPathDelay != nil {
			track.transportSequenceID = findExtensionID(track.sender.GetParameters().RTPParameters, sdp.TransportCCURI)
		}
		session.gateway.tracks.tracks.Store(track.ssrc, track)
		defer session.gateway.tracks.tracks.CompareAndDelete(track.ssrc, track)
	}
	go viewer.sendAudio(session, audioTracks)
	go viewer.sendVideo(session, videoTracks, path, subscription.SpendBudget)
	silence, silenceTicks := silenceMonitor{setSilent: subscription.SetSilent}, time.Tick(silenceCheckInterval)
	for ticks := time.Tick(pathDelayInterval); ; {
		select {
		case <-silenceTicks:
			silence.sampleInbound(session)
			limiter.handleTick()
			if prober != nil && videoTracks[0].transportSequenceID != 0 {
				prober.handleTick()
			}
		case <-ticks:
			// Audio that is skipped behind a queue appears in no report of loss, and the video may be what fills that queue.
			if monitor.samplePath(session, &path.probe); monitor.hasDownlinkQueue {
				path.congestion.updateState(true)
				limiter.addAudioReport(time.Now().Add(-pathDelayInterval), minLossSampleCount, minLossSampleCount)
			}
		case <-session.closed:
			return
		case <-viewer.stopped:
			return
		}
	}
}

func (viewer *Viewer) sendAudio(session *session, tracks []*outputTrack) {
	for _, track := range tracks {
		track.audioLevelID = findExtensionID(track.sender.GetParameters().RTPParameters, sdp.AudioLevelURI)
		go track.readFeedback(session, nil) // Unread reports would fill a buffer.
	}
	var deadline clock.Instant
	var level uint8
	writer := rtpoutput.NewAudioWriter(len(tracks), func(index int, packet *rtp.Packet) {
		viewer.traffic.payloadBytes.Add(int64(len(packet.Payload)))
		tracks[index].sendAudio(packet, level, deadline)
	})
	drainQueue(session, viewer.audioQueue, func(frame *queuedFrame) {
		if level, deadline = frame.Header.Level, frame.queueTime.Add(audioQueueTimeout); viewer.readClock() <= deadline {
			writer.SetActiveSpeaker(media.SpeakerID(viewer.activeSpeaker.Load()))
			writer.WriteFrame(frame.queueTime, &frame.Frame)
		}
	})
}

func (viewer *Viewer) sendVideo(session *session, tracks []*outputTrack, path *viewerPath, spendBudget rtpoutput.SpendFunc) {
	// progressTime is when the current frame left the queue, or its last packet was sent.
	var queueTime, progressTime clock.Instant
	writer := rtpoutput.NewVideoWriter(len(tracks), func(index int, packet *rtp.Packet) {
		pacingLevel := path.waitForVideo(session, queueTime, len(packet.Payload))
		// Only TCP or a pause of this process holds a packet that long. After a pause, the rest of the frame is stale.
		if now := viewer.readClock(); now.Sub(progressTime) <= videoQueueTimeout || path.connection.Load() != nil {
			progressTime = now
			viewer.traffic.payloadBytes.Add(int64(len(packet.Payload)))
			tracks[index].sendVideo(packet, pacingLevel)
		} else {
			tracks[index].requestKeyFrame()
		}
	})
	writer.SpendBudget = spendBudget
	for index, track := range tracks {
		track.enableVideoFeatures(session.gateway.config.IsLocalOnly, func() { writer.RequestKeyFrame(index) })
		if index == 0 {
			go track.readFeedback(session, &path.congestion)
		} else {
			go track.readFeedback(session, nil)
		}
	}
	var retry <-chan time.Time
	for {
		select {
		case <-session.closed:
			return
		case <-retry:
			progressTime = viewer.readClock()
			retry, queueTime = nil, progressTime
		case request := <-viewer.paddingQueue:
			tracks[0].sendPadding(request, writer)
		case frame := <-viewer.videoQueue:
			if queueTime, progressTime = frame.queueTime, viewer.readClock(); progressTime.Sub(queueTime) <= videoQueueTimeout {
				writer.WriteFrame(&frame.Frame)
			}
		}
		if retry == nil && writer.SendBacklog() {
			retry = time.After(budgetRetryInterval)
		}
		if len(viewer.videoQueue) == 0 {
			path.blockedDuration = 0
		}
		path.congestion.updateState(false)
	}
}

func drainQueue(session *session, queue <-chan *queuedFrame, handleFrame func(*queuedFrame)) {
	for {
		select {
		case <-session.closed:
			return
		case frame := <-queue:
			handleFrame(frame)
		}
	}
}
