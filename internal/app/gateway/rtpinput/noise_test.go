package rtpinput_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/opus"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLevelOfLowFrequencyNoiseIsSteadyAndFollowsATone(t *testing.T) {
	// minVoiceContrast is the difference of levels that earns a speaker the turn.
	const settledIndex, toneIndex, minVoiceContrast = 50, 500, 8
	test := newFixture(t)
	audio := test.addSender(media.Audio, 0, 0)
	encoder, err := opus.NewEncoder()
	testutil.CheckNoError(t, err)
	random, samples := rand.New(rand.NewPCG(1, 1)), make([]float32, 960)
	var lowPassStates [3]float64
	for packetIndex := range toneIndex + 2 {
		for index := range samples {
			sample := random.NormFloat64() / 2
			for stage := range lowPassStates {
				lowPassStates[stage] += (sample - lowPassStates[stage]) / 100
				sample = lowPassStates[stage]
			}
			if packetIndex >= toneIndex {
				sample += 0.4 * math.Sin(2*math.Pi*400*float64(index)/48_000)
			}
			samples[index] = float32(sample)
		}
		payload := make([]byte, media.MaxAudioPayloadBytes)
		length, err := encoder.EncodeFloat32(samples, payload)
		testutil.CheckNoError(t, err)
		test.deliverPackets(audio.packetize(payload[:length])...)
		test.advanceTime(audioInterval)
	}
	var levels []uint8
	for _, frame := range test.frames[media.Audio] {
		levels = append(levels, frame.Level)
	}
	loudest, quietest := slices.Min(levels[settledIndex:toneIndex]), slices.Max(levels[settledIndex:toneIndex])
	if quietest-loudest >= minVoiceContrast {
		t.Errorf("the noise has levels from %d to %d, expected a range below %d dB", loudest, quietest, minVoiceContrast)
	}
	if level := levels[toneIndex+1]; level > loudest-minVoiceContrast {
		t.Errorf("the tone's second packet has level %d, expected at most %d", level, loudest-minVoiceContrast)
	}
}
