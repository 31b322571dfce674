// Package rtpinput turns a publisher's RTP packets into media frames. It performs no I/O and reads
// no clock.
//
// The caller's duties, in order:
//
//  1. Serialize all calls and never decrease now.
//  2. Call StartSession for each publisher, then AddAudioTrack or AddVideoTrack for each SSRC.
//  3. Pass every RTP packet and sender report, and call HandleTimeout every TimeoutInterval.
//  4. End the publisher's session when a method returns an error. Its text names the encoder setting.
//  5. After a session has ended, go on calling PublishHeldFrames while HasHeldFrames returns true.
//
// Capture times increase strictly per kind, also across sessions, except at a frame with
// StartsEpoch.
package rtpinput

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
)

const (
	// TimeoutInterval is how often the caller calls HandleTimeout.
	TimeoutInterval = 5 * time.Millisecond
	// MainBitsPerSecond is the default of Config.MainBitsPerSecond, and the rate by which frames count as large.
	MainBitsPerSecond = settings.DefaultBitrate
	// ThumbnailBitsPerSecond is the thumbnail rate that publishers are asked for.
	ThumbnailBitsPerSecond = 150_000
	// AudioBitsPerSecond is the Opus rate that publishers are asked for.
	AudioBitsPerSecond = 32_000
	// StereoBitsPerSecond is the same for a publisher that offers stereo.
	StereoBitsPerSecond = 48_000

	// estimateInterval is the period of REMB messages. libwebrtc adopts an estimate without ramping up
	// only during its first 2 s.
	estimateInterval = 250 * time.Millisecond
	// maxVideoLayerCount is the largest simulcast that OBS offers.
	maxVideoLayerCount = 4
)

// Config connects a Receiver to its caller. No function may block or call the Receiver.
type Config struct {
	// PublishFrame receives each frame from its capture time on, and applies its LiveDelay. The payload is immutable.
	// Only the last frames of an epoch come earlier, with IsRecordingOnly.
	PublishFrame func(frame media.Frame)
	// SendFeedback sends an RTCP packet to the publisher.
	SendFeedback func(packet rtcp.Packet)
	// GetOnAirStart, unless it is nil, returns since when all kinds have been on air, or clock.Never.
	GetOnAirStart func() clock.Instant
	// StartTime is the earliest time to which a publisher's first burst is backdated.
	StartTime clock.Instant
	// MainBitsPerSecond is the main video rate that publishers are asked for, or 0 for the default.
	MainBitsPerSecond int
}

// Statistics counts events since the Receiver was created.
type Statistics struct {
	// LostPacketCount is the number of packets that did not arrive within the reorder timeout.
	LostPacketCount uint64
	// MalformedPacketCount is the number of packets with an unknown SSRC or an invalid payload.
	MalformedPacketCount uint64
	// ExcessFrameCount is the number of thumbnail frames dropped by their rate limit.
	ExcessFrameCount uint64
}

// Receiver assembles the tracks of one publisher at a time.
type Receiver struct {
	config           Config
	audio            *audioTrack
	layers           []*videoLayer
	parameterSets    [][]byte
	main, thumbnail  videoOutput
	senderClock      minimumFilter
	pacer            pacer
	warnings         warningState
	mainRate         rateSelector
	nextEstimateTime clock.Instant
	// nextKeyFrameTime is when the publisher has recovered from its last key frame, and may be asked again.
	nextKeyFrameTime clock.Instant
	// firstPacketTime is the arrival of the publisher's first RTP packet, or 0.
	firstPacketTime clock.Instant
	// lastPacketTime is the arrival of the publisher's last RTP packet or sender report.
	lastPacketTime clock.Instant
	// resumeTime is the first such arrival after the last pause of minStallDuration.
	resumeTime clock.Instant
	// lastTimeoutTime is the last call of HandleTimeout, and processResumeTime the last one that came minBurstDuration late.
	lastTimeoutTime, processResumeTime clock.Instant
	// processStallDuration is the length of the stall that ended at processResumeTime.
	processStallDuration time.Duration
	sessionStartTime     clock.Instant
	// minPlayoutTime keeps dated frames from overlapping the previous publisher's.
	minPlayoutTime clock.Instant
	// awaitedTurnStart is the start of a time on air that the late audio has not passed yet, or 0.
	awaitedTurnStart clock.Instant
	// isPage is that of the Publisher, and hasVideoBacklog that of the last Dating.
	isPage, hasVideoBacklog bool
	statistics              Statistics
}

// NewReceiver returns a Receiver without tracks.
func NewReceiver(config Config) *Receiver {
	config.MainBitsPerSecond = cmp.Or(config.MainBitsPerSecond, MainBitsPerSecond)
	receiver := &Receiver{config: config, pacer: pacer{publishFrame: config.PublishFrame, getOnAirStart: config.GetOnAirStart, startTime: config.StartTime}}
	receiver.main = newVideoOutput(&receiver.pacer, media.MainVideo, MainBitsPerSecond)
	receiver.thumbnail = newVideoOutput(&receiver.pacer, media.ThumbnailVideo, maxThumbnailBitsPerSecond)
	return receiver
}

// Publisher is what a publisher declares when it creates its session.
type Publisher struct {
	// ParameterSets are the H.264 NAL units in its offer.
	ParameterSets [][]byte
	// IsFile keeps media that is ahead of the clock as a delay, so that the live path skips none of it.
	IsFile bool
	// HasAudio is true if its offer has an audio section.
	HasAudio bool
	// IsPage is true for the speaker page, which starts without a lead.
	IsPage bool
	// IsTranscoded is true for an RTMP or SRT encoder.
	IsTranscoded bool
	// IsReplacement is true if the previous publisher has not ended its session.
	IsReplacement bool
}

// StartSession discards the tracks of the previous publisher.
func (receiver *Receiver) StartSession(now clock.Instant, publisher Publisher) {
	receiver.PublishHeldFrames(now)
	receiver.audio, receiver.layers, receiver.senderClock, receiver.warnings = nil, nil, minimumFilter{}, warningState{}
	receiver.parameterSets, receiver.nextKeyFrameTime, receiver.firstPacketTime = publisher.ParameterSets, 0, 0
	receiver.sessionStartTime, receiver.isPage, receiver.hasVideoBacklog = now, publisher.IsPage, false
	receiver.minPlayoutTime = min(max(slices.Max(receiver.pacer.lastTimes[:]), receiver.config.StartTime), now)
	receiver.pacer.setMinLiveDelay(0)
	receiver.pacer.pendingSourceTime = 0
	receiver.pacer.startPublisher(now, publisher)
	receiver.main.selectSource(nil)
	receiver.thumbnail.selectSource(nil)
}

// AddAudioTrack registers the Opus track. If levelExtensionID is 0 or a packet lacks that RFC 6464
// header extension, the Receiver decodes the packet to measure its level.
func (receiver *Receiver) AddAudioTrack(ssrc uint32, levelExtensionID uint8) {
	receiver.audio = newAudioTrack(ssrc, levelExtensionID)
}

// AddVideoTrack registers one H.264 simulcast layer. Picture sizes decide which layer is the main
// video and which is the thumbnail.
func (receiver *Receiver) AddVideoTrack(ssrc uint32) error {
	if len(receiver.layers) == maxVideoLayerCount {
		return errors.New("the publisher sends more than 4 video layers: set the number of simulcast layers to 2")
	}
	layer := newVideoLayer(ssrc)
	receiver.layers = append(receiver.layers, layer)
	_, _, err := layer.parser.parsePicture(bytes.Join(receiver.parameterSets, startCode))
	if errors.Is(err, errMalformedPicture) {
		return nil // The stream may carry its own.
	}
	return err
}

// HandlePacket processes an RTP packet and retains it.
func (receiver *Receiver) HandlePacket(now clock.Instant, packet *rtp.Packet) error {
	return receiver.HandleQueuedPacket(now, packet, 0)
}

// HandleQueuedPacket is HandlePacket for a packet that reached this machine at least socketDelay before now.
func (receiver *Receiver) HandleQueuedPacket(now clock.Instant, packet *rtp.Packet, socketDelay time.Duration) error {
	return receiver.addPacket(now, arrivedPacket{Packet: packet, arrivalTime: now, socketDelay: socketDelay})
}

func (receiver *Receiver) addPacket(now clock.Instant, packet arrivedPacket) error {
	receiver.firstPacketTime = cmp.Or(receiver.firstPacketTime, now)
	receiver.noteArrival(now)
	if audio := receiver.audio; audio != nil && audio.ssrc == packet.SSRC {
		audio.buffer.insertPacket(packet)
		return receiver.drainAudio(now)
	}
	layer := receiver.findLayer(packet.SSRC)
	if layer == nil {
		receiver.statistics.MalformedPacketCount++
		return nil
	}
	receiver.requestPackets(layer, layer.buffer.insertPacket(packet))
	return receiver.drainVideo(now, layer)
}

// HandleSenderReport relates a track's RTP timestamps to the publisher's clock, which synchronizes
// the tracks with each other.
func (receiver *Receiver) HandleSenderReport(now clock.Instant, report *rtcp.SenderReport) {
	receiver.noteArrival(now)
	senderTime := convertNTPTime(report.NTPTime)
	captureTime := senderTime.Add(receiver.senderClock.addSample(now, now.Sub(senderTime), senderClockWindow))
	if capture := receiver.findClock(report.SSRC); capture != nil {
		capture.setReference(report.RTPTime, senderTime, captureTime)
	}
	if layer := receiver.findLayer(report.SSRC); layer != nil && !receiver.isPage {
		receiver.checkPacketCount(now, layer, report.PacketCount)
	}
	receiver.updateTrackSkew()
}

// RequestKeyFrame asks the publisher for a key frame of kind, and repeats the request at a bounded
// rate until one arrives.
func (receiver *Receiver) RequestKeyFrame(now clock.Instant, kind media.Kind) {
	switch kind {
	case media.MainVideo:
		receiver.main.requestKeyFrame(now)
	case media.ThumbnailVideo:
		receiver.thumbnail.requestKeyFrame(now)
	case media.Audio:
	}
	receiver.sendKeyFrameRequests(now)
}

// HandleTimeout releases packets that waited for a lost one, and sends due feedback.
func (receiver *Receiver) HandleTimeout(now clock.Instant) error {
	if now.Sub(receiver.lastTimeoutTime) >= minBurstDuration {
		receiver.processResumeTime, receiver.processStallDuration = now, receiver.getProcessStall(now)
	}
	receiver.lastTimeoutTime = now
	if err := receiver.drainAudio(now); err != nil {
		return err
	}
	for _, layer := range receiver.layers {
		if err := receiver.releaseVideo(now, layer, false); err != nil {
			return err
		}
		if err := receiver.drainVideo(now, layer); err != nil {
			return err
		}
		if err := receiver.handleStall(now, layer); err != nil {
			return err
		}
	}
	receiver.sendKeyFrameRequests(now)
	isStill := receiver.isVideoStill(now)
	for _, output := range [...]*videoOutput{&receiver.main, &receiver.thumbnail} {
		if output.group.confirmedTime = receiver.getConfirmedTime(output); isStill && !receiver.isAudioBehindOnAirStart(now) {
			output.handleStillPicture(now, receiver.lastPacketTime)
		}
		if (isStill || output.source.isLive(now)) && receiver.isAliveSince(now, output.publishTime) {
			output.keepAlive(now)
		}
	}
	receiver.recordStillPictureOfShortTurn(now, isStill)
	receiver.pacer.publishDueFrames(now)
	receiver.warnings.notePacing(now, &receiver.pacer)
	receiver.warnings.noteKeyFrameWait(receiver.lastPacketTime, receiver.main.requestTime, receiver.nextKeyFrameTime)
	if now >= receiver.nextEstimateTime && len(receiver.layers) > 0 {
		receiver.nextEstimateTime = now.Add(estimateInterval)
		receiver.sendRateEstimate(now)
	}
	return nil
}

// GetLastPacketTime returns the arrival of the last RTP packet or sender report of any publisher, or 0.
func (receiver *Receiver) GetLastPacketTime() clock.Instant { return receiver.lastPacketTime }

// GetStatistics returns the counters.
func (receiver *Receiver) GetStatistics() Statistics { return receiver.statistics }

// PublishHeldFrames publishes the due frames of an ended session that sent late or ahead of the clock.
func (receiver *Receiver) PublishHeldFrames(now clock.Instant) {
	_ = receiver.releaseAudio(now, nil, false) // An error only ends the session.
	for _, layer := range receiver.layers {
		_ = receiver.releaseVideo(now, layer, true)
	}
	receiver.abandonInitialQueue(now)
	receiver.pacer.publishDueFrames(now)
}

// HasHeldFrames reports whether a frame waits for its capture time or its live time.
func (receiver *Receiver) HasHeldFrames() bool {
	return !receiver.pacer.isEmpty() || receiver.pacer.hasDelayedFrames || receiver.hasHeldVideo() || (receiver.audio != nil && len(receiver.audio.held) > 0)
}

// sendRateEstimate sends REMB, which covers all tracks and their packet headers.
func (receiver *Receiver) sendRateEstimate(now clock.Instant) {
	const headerAllowance = 1.15
	estimate := &rtcp.ReceiverEstimatedMaximumBitrate{Bitrate: headerAllowance * (receiver.getRequestedMainRate(now) + ThumbnailBitsPerSecond + AudioBitsPerSecond)}
	for _, layer := range receiver.layers {
		estimate.SSRCs = append(estimate.SSRCs, layer.ssrc)
	}
	receiver.config.SendFeedback(estimate)
}

func (receiver *Receiver) findClock(ssrc uint32) *captureClock {
	if audio := receiver.audio; audio != nil && audio.ssrc == ssrc {
		return &audio.clock
	}
	if layer := receiver.findLayer(ssrc); layer != nil {
		return &layer.clock
	}
	return nil
}

func (receiver *Receiver) findLayer(ssrc uint32) *videoLayer {
	for _, layer := range receiver.layers {
		if layer.ssrc == ssrc {
			return layer
		}
	}
	return nil
}
