package rtpinput

import (
	"errors"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	videoTicksPerSecond = 90_000
	// videoReorderTimeout covers a retransmission on a local network.
	videoReorderTimeout = 100 * time.Millisecond
	// A frame that stays incomplete for stallTimeout may have lost its last packets, which no later
	// packet of a still screen reveals. The next stallPacketCount are requested, and after
	// incompleteTimeout a key frame.
	stallTimeout      = 40 * time.Millisecond
	stallPacketCount  = 64
	incompleteTimeout = 500 * time.Millisecond
	// tailProbeInterval is the period at which the next packet of a paused layer is requested, since a picture can be lost whole.
	// It is below stillRepeatTimeout, so that such a picture precedes a repetition of the one that it replaces.
	tailProbeInterval = 200 * time.Millisecond
	// sliceTimeout is how long a picture waits for further slices if the marker bit does not tell its end.
	sliceTimeout = 50 * time.Millisecond
	// keyFrameRequestInterval is the least time between two PLI messages for one layer.
	keyFrameRequestInterval = 500 * time.Millisecond
	// layerTimeout is how long a layer may lag the others before it counts as suspended. A still
	// screen is sent once a second.
	layerTimeout = 2500 * time.Millisecond
	// stillTimeout is the silence on all layers after which the picture counts as still.
	stillTimeout = 1200 * time.Millisecond
	// After minStallDuration without any packet, the tracks have backlogTimeout to deliver their backlogs, in any order.
	minStallDuration = stillTimeout / 2
	backlogTimeout   = 200 * time.Millisecond
	// publisherTimeout exceeds the usual interval between sender reports.
	publisherTimeout = 6 * time.Second
	// maxThumbnailPixelCount is the largest picture that serves as a thumbnail at its full frame rate.
	maxThumbnailPixelCount = 640 * 360
)

// videoLayer is one simulcast layer.
type videoLayer struct {
	ssrc     uint32
	buffer   reorderBuffer
	clock    captureClock
	unit     accessUnit
	parser   pictureParser
	marker   markerUsage
	queue    transferQueue
	held     []heldPicture
	arrivals arrivalMonitor
	previous frameArrival
	// frameInterval is the media time between the last two pictures.
	frameInterval time.Duration
	// audioOffset is the offset of the audio's clock at the previous picture, or 0.
	audioOffset time.Duration
	// isDecodable is true from a key frame until the next loss.
	isDecodable     bool
	lastFrameTime   clock.Instant
	nextRequestTime clock.Instant
	// recoveryEnd is when the publisher has made up for its frames, and may be expected to send the next.
	recoveryEnd    clock.Instant
	largeFrameTime clock.Instant
	// resumeRequestTime is when to request a key frame if no frame follows a large first one, or 0.
	resumeRequestTime clock.Instant
	// progressTime is when a packet last left the reorder buffer. isStallHandled is reset then.
	progressTime   clock.Instant
	isStallHandled bool
	tailProbeTime  clock.Instant
	// reportTime is the arrival of the last sender report, or 0. reportedPacketCount is its count.
	reportTime          clock.Instant
	reportedPacketCount uint32
}

func newVideoLayer(ssrc uint32) *videoLayer {
	return &videoLayer{ssrc: ssrc, buffer: reorderBuffer{timeout: videoReorderTimeout}, clock: captureClock{ticksPerSecond: videoTicksPerSecond}}
}

// isLive is false for a suspended layer, and for nil.
func (layer *videoLayer) isLive(now clock.Instant) bool {
	return layer != nil && (now.Sub(layer.recoveryEnd) < layerTimeout || layer.isPaused(now))
}

func (receiver *Receiver) drainVideo(now clock.Instant, layer *videoLayer) error {
	for {
		packet, lostCount, isDue := layer.buffer.popPacket(now)
		if !isDue {
			return nil
		}
		layer.progressTime, layer.isStallHandled = now, false
		if lostCount > 0 {
			receiver.statistics.LostPacketCount += uint64(lostCount)
			// Held pictures precede the loss. The damaged unit then clears isDecodable after them.
			layer.isDecodable, layer.unit.isDamaged = layer.isDecodable && len(layer.held) > 0, true
		}
		if len(packet.Payload) == 0 {
			continue // A padding packet.
		}
		// RFC 6184, section 5.1: a receiver must not rely on the marker bit.
		if layer.unit.isOpen && layer.unit.timestamp != packet.Timestamp {
			if err := receiver.finishAccessUnit(now, layer); err != nil {
				return err
			}
		}
		layer.marker.addPacket(packet.Packet)
		layer.unit.addPacket(packet)
		if layer.marker.isPictureEnd() {
			if err := receiver.finishAccessUnit(now, layer); err != nil {
				return err
			}
		}
	}
}

func (receiver *Receiver) requestPackets(layer *videoLayer, sequences []uint16) {
	if len(sequences) > 0 {
		receiver.config.SendFeedback(&rtcp.TransportLayerNack{MediaSSRC: layer.ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(sequences)})
	}
}

// handleStall finishes or repairs a picture to which no packet has been added for some time.
func (receiver *Receiver) handleStall(now clock.Instant, layer *videoLayer) error {
	switch stall := now.Sub(layer.progressTime); {
	case !layer.unit.isOpen:
		receiver.probeTail(now, layer)
	case layer.marker.mayEndPicture() && len(layer.buffer.packets) == 0:
		if stall >= sliceTimeout {
			return receiver.finishAccessUnit(now, layer)
		}
	case stall >= stallTimeout && !layer.isStallHandled:
		layer.isStallHandled = true
		receiver.requestPackets(layer, layer.buffer.listMissing(stallPacketCount))
	}
	return nil
}

// probeTail requests the packet after the last picture of an encoder that goes on sending others. An encoder ignores a request for an unsent one.
func (receiver *Receiver) probeTail(now clock.Instant, layer *videoLayer) {
	lastTime := max(layer.progressTime, layer.tailProbeTime)
	if layer.progressTime != 0 && now.Sub(lastTime) >= tailProbeInterval && receiver.lastPacketTime > lastTime && !receiver.isPage && !receiver.pacer.isTranscoded {
		layer.tailProbeTime = now
		receiver.requestPackets(layer, layer.buffer.listMissing(1))
	}
}

// checkPacketCount detects that layer has sent packets between two sender reports, and that none has arrived. If the report has
// only overtaken them, their picture follows. Packets within backlogTimeout before the earlier report can have overtaken that.
func (receiver *Receiver) checkPacketCount(now clock.Instant, layer *videoLayer, packetCount uint32) {
	for _, output := range [...]*videoOutput{&receiver.main, &receiver.thumbnail} {
		if output.source == layer && layer.progressTime.Add(backlogTimeout) < layer.reportTime && packetCount != layer.reportedPacketCount {
			output.group.noteMissingPicture(layer.reportTime)
		}
	}
	layer.reportTime, layer.reportedPacketCount = now, packetCount
}

// processPicture publishes picture, which was captured between uncertainStep before the time of its layer's clock and latestTime.
func (receiver *Receiver) processPicture(now clock.Instant, layer *videoLayer, picture *heldPicture, uncertainStep time.Duration, latestTime clock.Instant) error {
	unit, previousPixelCount := &picture.accessUnit, layer.parser.pixelCount
	payload, isKey, err := []byte(nil), false, errMalformedPicture
	if !unit.isDamaged {
		payload, isKey, err = layer.parser.parsePicture(unit.annexB)
	}
	if errors.Is(err, errMalformedPicture) {
		if !unit.isDamaged {
			receiver.statistics.MalformedPacketCount++
		}
		layer.isDecodable = false
		receiver.warnings.notePicture(now, false)
		return nil
	}
	if payload == nil {
		return err
	}
	frame := media.Frame{Codec: media.H264, IsKey: isKey, SourceTime: layer.clock.getCaptureTime(unit.timestamp, unit.getLatestCaptureTime()), Payload: payload}
	frame.CaptureTime = layer.queue.adjustCaptureTime(picture.completionTime, frame.SourceTime, unit)
	frame.LatestSourceTime = latestTime
	receiver.applyEarliestTime(now, &frame, &layer.clock, unit.dating, uncertainStep)
	if err := receiver.applyVideoLead(now, layer, &frame); err != nil {
		return err
	}
	recoveryEnd := now.Add(getRecoveryTime(len(payload)))
	layer.lastFrameTime, layer.recoveryEnd = now, max(layer.recoveryEnd, recoveryEnd)
	receiver.noteFrameSize(now, layer, len(payload), layer.parser.pixelCount != previousPixelCount)
	if isKey {
		// Chromium answers a request for one layer with a key frame on each.
		receiver.nextKeyFrameTime = max(receiver.nextKeyFrameTime, recoveryEnd)
		layer.isDecodable = true
		receiver.assignLayer(now, layer)
	}
	receiver.warnings.notePicture(now, layer.isDecodable)
	if layer.isDecodable {
		receiver.distributeFrame(now, layer, frame)
	}
	return nil
}

func (receiver *Receiver) distributeFrame(now clock.Instant, layer *videoLayer, frame media.Frame) {
	if layer == receiver.main.source {
		receiver.warnings.mainRate.addFrame(now, &frame, float64(receiver.config.MainBitsPerSecond)*overshootPercent/100)
		receiver.updateMainRate(now, &frame)
		receiver.main.handleFrame(now, frame)
	} else if layer == receiver.thumbnail.source && !receiver.thumbnail.isKeyFramesOnly {
		receiver.warnings.thumbnailRate.addFrame(now, &frame, maxThumbnailBitsPerSecond)
	}
	if layer == receiver.thumbnail.source && receiver.thumbnail.handleFrame(now, frame) {
		receiver.statistics.ExcessFrameCount++
	}
}

// assignLayer runs at a key frame of layer. The largest live layer is the main video and the smallest
// is the thumbnail, so one layer serves both while the publisher suspends the other.
func (receiver *Receiver) assignLayer(now clock.Instant, layer *videoLayer) {
	if receiver.pacer.isTranscoded {
		receiver.assignTranscodedLayer(layer)
		return
	}
	if source := receiver.main.source; !source.isLive(now) || layer.parser.pixelCount > source.parser.pixelCount {
		receiver.main.selectSource(layer)
	}
	if source := receiver.thumbnail.source; !source.isLive(now) || layer.parser.pixelCount < source.parser.pixelCount {
		receiver.thumbnail.selectSource(layer)
	}
	if receiver.thumbnail.source == layer {
		receiver.thumbnail.isKeyFramesOnly = len(receiver.layers) == 1 || layer.parser.pixelCount > maxThumbnailPixelCount
	}
}

// isVideoStill reports whether the video has stopped while the publisher goes on sending other packets.
func (receiver *Receiver) isVideoStill(now clock.Instant) bool {
	for _, layer := range receiver.layers {
		if now.Sub(layer.lastFrameTime) < stillTimeout || layer.isReceivingLargeFrame(now) || !receiver.isAliveSince(now, layer.lastFrameTime) {
			return false
		}
	}
	return true
}

// noteArrival records a packet of any track. A layer that was live before a stall stays so until its backlog is due.
func (receiver *Receiver) noteArrival(now clock.Instant) {
	if now.Sub(receiver.lastPacketTime) >= minStallDuration {
		for _, layer := range receiver.layers {
			if layer.lastFrameTime >= receiver.resumeTime && layer.isLive(receiver.lastPacketTime) {
				layer.recoveryEnd = max(layer.recoveryEnd, now.Add(backlogTimeout-layerTimeout))
			}
		}
		receiver.resumeTime = now
	}
	receiver.lastPacketTime = now
}

// isAliveSince reports whether the publisher has gone on sending after frameTime. The picture of one that
// has crashed must not be repeated, and a repetition would take the capture times of a backlog that follows it.
func (receiver *Receiver) isAliveSince(now, frameTime clock.Instant) bool {
	return receiver.lastPacketTime.Sub(frameTime) >= minStallDuration && now.Sub(receiver.lastPacketTime) < publisherTimeout &&
		now.Sub(receiver.resumeTime) >= backlogTimeout && !receiver.hasHeldVideo() && !receiver.hasVideoBacklog
}

// isReceivingLargeFrame reports whether packets of a frame that began before maxTransferDelay still arrive.
func (layer *videoLayer) isReceivingLargeFrame(now clock.Instant) bool {
	return layer.unit.isOpen && now.Sub(layer.progressTime) < maxTransferDelay && now.Sub(layer.unit.arrivalTime) > maxTransferDelay
}

// isReceivingKeyFrame reports whether packets of a frame that began with a sequence parameter set still arrive.
func (layer *videoLayer) isReceivingKeyFrame(now clock.Instant) bool {
	annexB := layer.unit.annexB
	return !layer.unit.isDamaged && now.Sub(layer.progressTime) < incompleteTimeout &&
		len(annexB) > len(startCode) && h264.NALUType(annexB[len(startCode)]&nalTypeMask) == h264.NALUTypeSPS
}

func (receiver *Receiver) sendKeyFrameRequests(now clock.Instant) {
	if slices.ContainsFunc(receiver.layers, func(layer *videoLayer) bool {
		return layer.isReceivingLargeFrame(now) || layer.isReceivingKeyFrame(now)
	}) {
		return // It may be the answer.
	}
	for _, layer := range receiver.layers {
		isRequested := receiver.main.needsKeyFrame(now, layer) || receiver.thumbnail.needsKeyFrame(now, layer)
		isIncomplete := layer.unit.isOpen && now.Sub(layer.progressTime) >= incompleteTimeout
		isNeeded := (!layer.isDecodable && layer.progressTime != 0) || isIncomplete || (isRequested && now >= receiver.nextKeyFrameTime)
		isResumeDue := layer.resumeRequestTime != 0 && now >= layer.resumeRequestTime
		if (isNeeded || isResumeDue) && now >= layer.nextRequestTime {
			layer.nextRequestTime, layer.resumeRequestTime = now.Add(keyFrameRequestInterval), 0
			receiver.config.SendFeedback(&rtcp.PictureLossIndication{MediaSSRC: layer.ssrc})
		}
	}
}
