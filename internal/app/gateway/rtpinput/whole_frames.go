package rtpinput

import (
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"example.com/meshrelay/internal/base/clock"
)

// wholeFramePacketBytes is the payload size into which HandleFrame splits a picture.
const wholeFramePacketBytes = 1200

// HandleFrame continues a track whose RTP packets have ended with a whole Opus packet or Annex B picture. It ignores a
// frame that those packets have delivered, and retains payload. The caller passes no further RTP packet of the session.
func (receiver *Receiver) HandleFrame(now clock.Instant, ssrc, timestamp uint32, payload []byte) error {
	return receiver.addWholeFrame(now, ssrc, timestamp, payload, nil)
}

func (receiver *Receiver) addWholeFrame(now clock.Instant, ssrc, timestamp uint32, payload []byte, dating *Dating) error {
	var buffer *reorderBuffer
	payloads := [][]byte{payload}
	if audio := receiver.audio; audio != nil && audio.ssrc == ssrc {
		if audio.previous.arrivalTime != 0 && int32(timestamp-audio.previous.timestamp) <= 0 {
			return nil
		}
		buffer = &audio.buffer
	} else if layer := receiver.findLayer(ssrc); layer != nil {
		distance := int32(timestamp - layer.marker.timestamp)
		if layer.progressTime != 0 && (distance < 0 || (distance == 0 && !layer.unit.isOpen)) {
			return nil
		}
		layer.unit, layer.marker = accessUnit{}, markerUsage{isReliable: true, timestamp: timestamp}
		buffer, payloads = &layer.buffer, new(codecs.H264Payloader).Payload(wholeFramePacketBytes, payload)
	} else {
		receiver.statistics.MalformedPacketCount++
		return nil
	}
	buffer.packets = nil
	for index, part := range payloads {
		header := rtp.Header{SSRC: ssrc, SequenceNumber: buffer.nextSequence, Timestamp: timestamp, Marker: index == len(payloads)-1}
		if err := receiver.addPacket(now, arrivedPacket{Packet: &rtp.Packet{Header: header, Payload: part}, arrivalTime: now, dating: dating}); err != nil {
			return err
		}
	}
	return nil
}
