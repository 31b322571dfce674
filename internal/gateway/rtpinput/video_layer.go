package rtpinput

import (
	"errors"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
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
	// keyFrameRequestInterval is the least time between two PLI messages for one layer.
	keyFrameRequestInterval = 500 * time.Millisecond
	// layerTimeout is how long a layer may lag the others before it counts as suspended. A still
	// screen is sent once a second.
	layerTimeout = 2500 * time.Millisecond
	// stillTimeout is the silence on all layers after which the picture counts as still.
	stillTimeout = 1200 * time.Millisecond
	// publisherTimeout exceeds the usual interval between sender reports.
	publisherTimeout = 6 * time.Second
	// maxThumbnailPixelCount is the largest picture that serves as a thumbnail at its full frame rate.
	maxThumbnailPixelCount = 640 * 360
)

// videoLayer is one simulcast layer.
type videoLayer struct {
	ssrc   uint32
	buffer reorderBuffer
	clock  captureClock
	unit   accessUnit
	parser pictureParser
	// isDecodable is true from a key frame until the next loss.
	isDecodable     bool
	lastFrameTime   clock.Instant
	nextRequestTime clock.Instant
	// progressTime is when a packet last left the reorder buffer. isStallHandled is reset then.
	progressTime   clock.Instant
	isStallHandled bool
}

func newVideoLayer(ssrc uint32) *videoLayer {
	return &videoLayer{ssrc: ssrc, buffer: reorderBuffer{timeout: videoReorderTimeout}, clock: captureClock{ticksPerSecond: videoTicksPerSecond}}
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
			layer.isDecodable, layer.unit.isDamaged = false, true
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
		layer.unit.addPacket(packet)
		if packet.Marker {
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

func (receiver *Receiver) repairStall(now clock.Instant, layer *videoLayer) {
	if !layer.unit.isOpen {
		return
	}
	if stall := now.Sub(layer.progressTime); stall >= incompleteTimeout {
		layer.isDecodable = false
	} else if stall >= stallTimeout && !layer.isStallHandled {
		layer.isStallHandled = true
		receiver.requestPackets(layer, layer.buffer.listMissing(stallPacketCount))
	}
}

func (receiver *Receiver) finishAccessUnit(now clock.Instant, layer *videoLayer) error {
	unit := layer.unit
	layer.unit = accessUnit{}
	if unit.isDamaged {
		layer.isDecodable = false
		return nil
	}
	payload, isKey, err := layer.parser.parsePicture(unit.annexB)
	if errors.Is(err, errMalformedPicture) {
		receiver.statistics.MalformedPacketCount++
		layer.isDecodable = false
		return nil
	}
	if payload == nil {
		return err
	}
	frame := media.Frame{Codec: media.H264, IsKey: isKey, CaptureTime: layer.clock.getCaptureTime(unit.timestamp, unit.arrivalTime), Payload: payload}
	layer.lastFrameTime = now
	if isKey {
		layer.isDecodable = true
		receiver.assignLayer(now, layer)
	}
	if layer.isDecodable {
		receiver.main.handleFrame(now, layer, frame)
		receiver.thumbnail.handleFrame(now, layer, frame)
	}
	return nil
}

// assignLayer runs at a key frame of layer. The largest live layer is the main video and the smallest
// is the thumbnail, so one layer serves both while the publisher suspends the other.
func (receiver *Receiver) assignLayer(now clock.Instant, layer *videoLayer) {
	isLive := func(other *videoLayer) bool { return other != nil && now.Sub(other.lastFrameTime) < layerTimeout }
	if source := receiver.main.source; !isLive(source) || layer.parser.pixelCount > source.parser.pixelCount {
		receiver.main.selectSource(layer)
	}
	if source := receiver.thumbnail.source; !isLive(source) || layer.parser.pixelCount < source.parser.pixelCount {
		receiver.thumbnail.selectSource(layer)
	}
	if receiver.thumbnail.source == layer {
		receiver.thumbnail.isKeyFramesOnly = len(receiver.layers) == 1 || layer.parser.pixelCount > maxThumbnailPixelCount
	}
}

// isVideoStill reports whether the video has stopped while the publisher goes on sending other packets.
// The picture of a publisher that has crashed must not be repeated.
func (receiver *Receiver) isVideoStill(now clock.Instant) bool {
	for _, layer := range receiver.layers {
		if now.Sub(layer.lastFrameTime) < stillTimeout || receiver.lastPacketTime.Sub(layer.lastFrameTime) < stillTimeout/2 {
			return false
		}
	}
	return now.Sub(receiver.lastPacketTime) < publisherTimeout
}

func (receiver *Receiver) sendKeyFrameRequests(now clock.Instant) {
	for _, layer := range receiver.layers {
		isNeeded := !layer.isDecodable || receiver.main.needsKeyFrame(now, layer) || receiver.thumbnail.needsKeyFrame(now, layer)
		if isNeeded && now >= layer.nextRequestTime {
			layer.nextRequestTime = now.Add(keyFrameRequestInterval)
			receiver.config.SendFeedback(&rtcp.PictureLossIndication{MediaSSRC: layer.ssrc})
		}
	}
}
