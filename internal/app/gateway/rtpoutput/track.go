// Package rtpoutput maps played frames onto a viewer's fixed set of RTP tracks. It performs no I/O
// and reads no clock.
//
// Every track keeps continuous sequence numbers and increasing timestamps while its source changes.
// Each packet names its source in one CSRC: the speaker ID, plus ThumbnailSourceFlag for thumbnail
// video. A page reads it with RTCRtpReceiver.getContributingSources, in step with the media.
//
// The caller serializes the calls to each writer and never decreases now. It may drop frames: a
// writer detects the gap from the chunk counters.
package rtpoutput

import (
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// MaxPayloadBytes keeps a packet with its CSRC, extension, SRTP tag and IPv6 header within an MTU
	// of 1,280.
	MaxPayloadBytes = 1180
	// ThumbnailSourceFlag is set in the CSRC of thumbnail video.
	ThumbnailSourceFlag = 1 << 16
)

// Frame is a media.PlayedFrame that may be retained.
type Frame struct {
	media.PlayedFrame
	// IsReduced is the last value of media.Player.SetReducedQuality before this frame.
	IsReduced bool
}

// SendFunc sends a packet on the track at trackIndex. The packet is immutable and may be retained.
// The caller sets its SSRC and payload type.
type SendFunc func(trackIndex int, packet *rtp.Packet)

// track is the state that audio and video tracks share.
type track struct {
	sequence        uint16
	timestamp       uint32
	stream          media.StreamID
	nextCounter     uint32
	lastCaptureTime clock.Instant
}

// isContinuation reports whether frame directly follows the track's last frame.
func (track *track) isContinuation(frame *Frame) bool {
	return frame.Stream == track.stream && frame.FirstCounter == track.nextCounter
}

// getElapsedTicks returns the time since the last frame's capture, in ticks.
func (track *track) getElapsedTicks(frame *Frame, ticksPerSecond float64) int64 {
	if track.lastCaptureTime == 0 {
		return 0
	}
	// A longer step would look like a step backward to a receiver.
	const maxElapsed = time.Hour
	return int64(min(frame.CaptureTime.Sub(track.lastCaptureTime), maxElapsed).Seconds()*ticksPerSecond + 0.5)
}

func (track *track) startFrame(frame *Frame, elapsedTicks int64) {
	track.timestamp += uint32(elapsedTicks)
	track.stream, track.nextCounter, track.lastCaptureTime = frame.Stream, frame.FirstCounter+uint32(len(frame.Payloads)), frame.CaptureTime
}

func (track *track) buildPacket(payload []byte, isMarked bool) *rtp.Packet {
	source := uint32(track.stream.Speaker)
	if track.stream.Kind.IsThumbnail() {
		source |= ThumbnailSourceFlag
	}
	track.sequence++
	return &rtp.Packet{
		Header:  rtp.Header{Version: 2, Marker: isMarked, SequenceNumber: track.sequence, Timestamp: track.timestamp, CSRC: []uint32{source}},
		Payload: payload,
	}
}
