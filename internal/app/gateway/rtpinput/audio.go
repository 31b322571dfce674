package rtpinput

import (
	"fmt"
	"math"
	"time"

	opusformat "github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/opus"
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
	// A packet whose root mean square frequency is below maxNoiseFrequency, in Hz, has the weight noiseWeight in an average level.
	// Single levels of such narrow-band noise vary as much as those of speech, and would take the turn.
	maxNoiseFrequency, noiseWeight = 200, 0.1
)

type audioTrack struct {
	ssrc             uint32
	levelExtensionID uint8
	level            uint8
	buffer           reorderBuffer
	clock            captureClock
	decoder          opus.Decoder
	samples          [maxOpusSampleCount]float32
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
	// noiseLevel is the average level of the current run of packets below maxNoiseFrequency, or 0.
	noiseLevel float64
}

func newAudioTrack(ssrc uint32, levelExtensionID uint8) *audioTrack {
	return &audioTrack{
		ssrc:             ssrc,
		levelExtensionID: levelExtensionID,
		level:            media.SilentLevel,
		buffer:           reorderBuffer{timeout: audioReorderTimeout},
		clock:            captureClock{ticksPerSecond: opusTicksPerSecond},
		decoder:          opus.NewDecoder(),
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

// getLevel returns the packet's root mean square level in -dBov, or the average level of low-frequency noise.
func (track *audioTrack) getLevel(packet *rtp.Packet) (uint8, error) {
	noiseLevel := track.noiseLevel
	track.noiseLevel = 0
	var extension rtp.AudioLevelExtension
	if track.levelExtensionID != 0 && extension.Unmarshal(packet.GetExtension(track.levelExtensionID)) == nil {
		return extension.Level, nil
	}
	if len(packet.Payload) <= 2 {
		return media.SilentLevel, nil // Discontinuous transmission: a header without coded audio.
	}
	sampleCount, err := track.decoder.DecodeToFloat32(packet.Payload, track.samples[:])
	if err != nil {
		return 0, fmt.Errorf("decode Opus packet: %w", err)
	}
	energy, differenceEnergy, previous := 0.0, 0.0, track.samples[0]
	for _, sample := range track.samples[:sampleCount] {
		energy += float64(sample) * float64(sample)
		differenceEnergy += float64(sample-previous) * float64(sample-previous)
		previous = sample
	}
	if energy == 0 || math.IsNaN(energy) {
		return media.SilentLevel, nil
	}
	level := -10 * math.Log10(energy/float64(sampleCount))
	if frequency := math.Sqrt(differenceEnergy/energy) * opusTicksPerSecond / (2 * math.Pi); frequency < maxNoiseFrequency {
		if noiseLevel != 0 {
			level = noiseLevel + noiseWeight*(level-noiseLevel)
		}
		track.noiseLevel = level
	}
	return uint8(max(min(math.Round(level), media.SilentLevel), 0)), nil
}
