package studio

import (
	"context"
	"time"
)

const (
	// maxGroupPacketCount exceeds x264's default key frame interval, and bounds the time that a transcoder needs for a group.
	maxGroupPacketCount = 600
	// minAudioLead is by how much the audio must have passed the last picture to tell a pause of the video from a stall.
	minAudioLead = keyFrameInterval / 2
)

// inputGroup has the packets from which a new transcoder can decode a video's last picture and all that follow.
//
// A paused video is repeated from its last key frame, which can be off air although the picture that it has stopped at is current.
// A running ffmpeg outputs nothing without input, so another one encodes that picture as a key frame and takes over.
type inputGroup struct {
	// config is the track's last packet with isConfig, if it has had one.
	config inputPacket
	// packets starts with a key frame, or is empty.
	packets   []inputPacket
	sizeBytes int
	// lastTime is that of the last picture. isLastKey is true if the transcoder has made a key frame of it.
	lastTime  time.Duration
	isLastKey bool
	// hasInBandConfig is true once a picture has had parameter sets. isDelayed is true once the decoder can hold a picture until the next.
	hasInBandConfig, isDelayed bool
}

func (group *inputGroup) addPacket(packet inputPacket) {
	group.isDelayed = group.isDelayed || packet.presentationOffset != 0 || packet.format.isInterlaced
	if packet.isConfig {
		group.config, group.packets = packet, nil
		return
	}
	hasConfig := packet.format != (pictureFormat{})
	group.hasInBandConfig = group.hasInBandConfig || hasConfig
	if !packet.isContinuation {
		group.isLastKey, group.lastTime = group.lastTime == 0 || packet.decodingTime-group.lastTime >= keyFrameInterval, packet.decodingTime
	}
	switch {
	case packet.isIDR && !packet.isContinuation && (hasConfig || (group.config.isConfig && !group.hasInBandConfig)):
		group.packets, group.sizeBytes = []inputPacket{packet}, len(packet.payload)
	case len(group.packets) == 0 || len(group.packets) == maxGroupPacketCount || group.sizeBytes > maxPayloadBytes:
		group.packets = nil
	default:
		group.packets, group.sizeBytes = append(group.packets, packet), group.sizeBytes+len(packet.payload)
	}
}

// needsStillKeyFrame reports whether the video has paused before audioTime, at a picture that startWithStillKeyFrame can and should encode.
func (group *inputGroup) needsStillKeyFrame(audioTime time.Duration) bool {
	return len(group.packets) > 0 && !group.isLastKey && !group.isDelayed && audioTime-group.lastTime >= minAudioLead &&
		(group.packets[0].decodingTime-timestampResolution)/wrapPeriod == (group.lastTime+timestampResolution)/wrapPeriod
}

// startWithStillKeyFrame starts a transcoder whose output begins with the last picture of group.
func (current *stream) startWithStillKeyFrame(ctx context.Context, group *inputGroup) (*transcoder, error) {
	first, packets, stillTime := group.packets[0], group.packets, group.lastTime
	first.outputStart, group.isLastKey = stillTime-timestampResolution, true
	process, err := current.server.startTranscoder(ctx, first, func() time.Duration { return current.timeline.getLastTime(videoTrack) }, func(frame outputFrame) {
		if frame.mediaTime < stillTime+timestampResolution {
			current.publisher.publishStillKeyFrame(frame)
		} else {
			current.publisher.publishFrame(frame)
		}
	})
	if err != nil {
		return nil, err
	}
	if config := group.config; config.isConfig {
		config.decodingTime = first.decodingTime
		packets = append([]inputPacket{config}, packets...)
	}
	for _, packet := range packets {
		_ = process.writePacket(packet) // The write of the encoder's next packet fails too.
	}
	return process, nil
}
