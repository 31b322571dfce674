package rtpinput

import (
	"fmt"
	"math"

	"github.com/pion/opus"

	"example.com/meshrelay/internal/protocol/media"
)

const (
	// A packet whose root mean square frequency is below maxNoiseFrequency, in Hz, has the weight noiseWeight in an average level.
	// Single levels of such narrow-band noise vary as much as those of speech, and would take the turn.
	maxNoiseFrequency, noiseWeight = 200, 0.1
)

// LevelMeter decodes the packets of one Opus track.
type LevelMeter struct {
	decoder opus.Decoder
	samples [maxOpusSampleCount]float32
	// noiseLevel is the average level of the current run of packets below maxNoiseFrequency, or 0.
	noiseLevel float64
}

// NewLevelMeter returns a meter for the first packet of a track.
func NewLevelMeter() *LevelMeter { return &LevelMeter{decoder: opus.NewDecoder()} }

// MeasureLevel returns the root mean square level of the next packet in -dBov, or the average level of low-frequency noise.
func (meter *LevelMeter) MeasureLevel(packet []byte) (uint8, error) {
	noiseLevel := meter.noiseLevel
	meter.noiseLevel = 0
	if len(packet) <= 2 {
		return media.SilentLevel, nil // Discontinuous transmission: a header without coded audio.
	}
	sampleCount, err := meter.decoder.DecodeToFloat32(packet, meter.samples[:])
	if err != nil {
		return 0, fmt.Errorf("decode Opus packet: %w", err)
	}
	energy, differenceEnergy, previous := 0.0, 0.0, meter.samples[0]
	for _, sample := range meter.samples[:sampleCount] {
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
		meter.noiseLevel = level
	}
	return uint8(max(min(math.Round(level), media.SilentLevel), 0)), nil
}
