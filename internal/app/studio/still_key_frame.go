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
// A running ffmpeg outputs nothing without input, so another one encodes that picture as a key frame and takes over. The end of the
// first one's input also releases the pictures that its decoder or deinterlacer holds. The second then holds its key frame instead.
type inputGroup struct {
	// config is the track's last packet with isConfig, if it has had one.
	config inputPacket
	// packets starts with a key frame, or is empty.
	packets   []inputPacket
	sizeBytes int
	// lastTime is the decoding time of the last packet, and stillTime the greatest presentation time.
	lastTime, stillTime time.Duration
	// isLastKey is true if the transcoder has output the last picture as a key frame, or restartWithStillKeyFrame has followed it.
	isLastKey bool
	// hasInBandConfig is true once a picture has had parameter sets.
	hasInBandConfig bool
	// With isReordered or isInterlaced, the transcoder can hold a picture until the next.
	isReordered, isInterlaced bool
}

func (group *inputGroup) addPacket(packet inputPacket) {
	group.isReordered, group.isInterlaced = group.isReordered || packet.presentationOffset != 0, group.isInterlaced || packet.format.isInterlaced
	if packet.isConfig {
		group.config, group.packets = packet, nil
		return
	}
	hasConfig := packet.format != (pictureFormat{})
	group.hasInBandConfig = group.hasInBandConfig || hasConfig
	if !packet.isContinuation {
		group.isLastKey = !group.isReordered && !group.isInterlaced && (group.lastTime == 0 || packet.decodingTime-group.lastTime >= keyFrameInterval)
		if packet.isIDR {
			group.stillTime = 0
		}
		group.lastTime, group.stillTime = packet.decodingTime, max(group.stillTime, packet.decodingTime+packet.presentationOffset)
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

// needsStillKeyFrame reports whether the video has paused before audioTime, at a picture that restartWithStillKeyFrame can and should encode.
// A picture from before stillTime that arrives later is dropped, so there must be no room for one that would be shown for long.
func (group *inputGroup) needsStillKeyFrame(audioTime time.Duration) bool {
	return len(group.packets) > 0 && !group.isLastKey && audioTime-group.lastTime >= minAudioLead && group.stillTime-group.lastTime < minSparseInterval &&
		(group.packets[0].decodingTime-timestampResolution)/wrapPeriod == (group.stillTime+timestampResolution)/wrapPeriod
}

// restartWithStillKeyFrame replaces previous by a transcoder whose output begins with the last picture of group.
func (current *stream) restartWithStillKeyFrame(ctx context.Context, previous *transcoder, group *inputGroup) (*transcoder, error) {
	if group.isReordered {
		current.publisher.noteReorderedPause(group.stillTime)
	}
	_ = previous.finishInput() // If the stream is the cause, the next process fails too.
	first, packets, stillTime := group.packets[0], group.packets, group.stillTime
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
