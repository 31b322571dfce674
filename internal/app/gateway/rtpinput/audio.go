package rtpinput

import (
	"fmt"
	"time"

	opusformat "github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// opusTicksPerSecond is the RTP clock rate of Opus in every mode (RFC 7587, section 4.1).
	opusTicksPerSecond = 48_000
	// maxOpusSampleCount is 120 ms, the longest Opus packet (RFC 6716, section 3.2.5).
	maxOpusSampleCount = 5760
	// audioReorderTimeout repairs packets that swap inside one burst, and delays nothing else audibly.
	audioReorderTimeout = 5 * time.Millisecond
	// minOutagePacketCount consecutive losses are an outage of the path, which the video has had too.
	minOutagePacketCount = 2
)

type audioTrack struct {
	ssrc             uint32
	levelExtensionID uint8
	level            uint8
	buffer           reorderBuffer
	clock            captureClock
	meter            *LevelMeter
	arrivals         arrivalMonitor
	previous         audioPacket
	// held has the late packets whose capture times are undecided, oldest first.
	held []audioPacket
	// lateSourceTime is the source time of the last frame if that was released maxLiveLateness after it, or else 0.
	lateSourceTime clock.Instant
	// stepGap is the silence that the last step of the clock has left in the recording.
	stepGap time.Duration
	// catchUpTime is when a backlog last ended, or 0.
	catchUpTime clock.Instant
}

func newAudioTrack(ssrc uint32, levelExtensionID uint8) *audioTrack {
	return &audioTrack{
		ssrc:             ssrc,
		levelExtensionID: levelExtensionID,
		level:            media.SilentLevel,
		buffer:           reorderBuffer{timeout: audioReorderTimeout},
		clock:            captureClock{ticksPerSecond: opusTicksPerSecond},
		meter:            NewLevelMeter(),
	}
}

func (receiver *Receiver) drainAudio(now clock.Instant) error {
	track := receiver.audio
	for track != nil {
		packet, lostCount, isDue := track.buffer.popPacket(now)
		if !isDue {
			break
		}
		receiver.statistics.LostPacketCount += uint64(lostCount)
		if lostCount >= minOutagePacketCount {
			receiver.noteMissingPicture(track.previous.arrivalTime) // No later packet of a still picture would show its loss.
		}
		if len(packet.Payload) == 0 {
			continue // A padding packet.
		}
		if len(packet.Payload) > media.MaxAudioPayloadBytes {
			return fmt.Errorf("an Opus packet is %d bytes, expected at most %d: set the audio bit rate to 64 kbit/s or less and the frame duration to 20 ms (ffmpeg: -b:a 48k)",
				len(packet.Payload), media.MaxAudioPayloadBytes)
		}
		sampleCount := opusformat.PacketDuration2(packet.Payload)
		if sampleCount == 0 || sampleCount > maxOpusSampleCount {
			receiver.statistics.MalformedPacketCount++
			continue
		}
		// A packet that this decoder rejects may still play in a browser. It keeps the previous level.
		if level, err := track.getLevel(packet.Packet); err == nil {
			track.level = level
		}
		err := receiver.addAudioPacket(now, audioPacket{
			frame:     media.Frame{Kind: media.Audio, Codec: media.Opus, IsKey: true, Level: track.level, Payload: packet.Payload},
			timestamp: packet.Timestamp, duration: track.clock.convertTicks(sampleCount), arrivalTime: packet.arrivalTime, followsLoss: lostCount > 0,
			socketDelay: packet.socketDelay, dating: packet.dating,
		})
		if err != nil {
			return err
		}
	}
	return receiver.releaseDecidedAudio(now)
}

// getLevel returns the level that the packet states, or else the measured one.
func (track *audioTrack) getLevel(packet *rtp.Packet) (uint8, error) {
	var extension rtp.AudioLevelExtension
	if track.levelExtensionID != 0 && extension.Unmarshal(packet.GetExtension(track.levelExtensionID)) == nil {
		track.meter.noiseLevel = 0
		return extension.Level, nil
	}
	return track.meter.MeasureLevel(packet.Payload)
}
