package media

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// MaxSteadyVoiceLevel is the quietest level, in -dBov, that can be voice without contrast.
	MaxSteadyVoiceLevel = 40
	// A level has contrast if it is minVoiceContrast louder than the quietest level of the last one or two levelPeriod.
	// Speech varies by more between its syllables.
	minVoiceContrast, levelPeriod = 8, time.Second
	// TalkspurtGap is the silence that ends a talkspurt. Pauses between words are shorter.
	TalkspurtGap = 400 * time.Millisecond
)

// levelRange is in -dBov, so loudest is the lower number.
type levelRange struct{ loudest, quietest int }

// LevelMeter tells one speaker's speech from steady noise. The zero value is ready for use.
type LevelMeter struct {
	// levels covers the period that ends at periodEnd, and previousLevels the one before.
	levels, previousLevels levelRange
	periodEnd              clock.Instant
}

// AddLevel reports whether level, in -dBov, stands out from the background noise.
func (meter *LevelMeter) AddLevel(sampleTime clock.Instant, level int) (hasContrast bool) {
	if sampleTime >= meter.periodEnd {
		meter.previousLevels, meter.levels = meter.levels, levelRange{loudest: level, quietest: level}
		if sampleTime.Sub(meter.periodEnd) >= levelPeriod {
			// A stream that starts or resumes at a loud level follows silence.
			if meter.previousLevels = meter.levels; level <= MaxSteadyVoiceLevel {
				meter.previousLevels.quietest = SilentLevel
			}
		}
		meter.periodEnd = sampleTime.Add(levelPeriod)
	}
	meter.levels = levelRange{loudest: min(meter.levels.loudest, level), quietest: max(meter.levels.quietest, level)}
	return level <= max(meter.levels.quietest, meter.previousLevels.quietest)-minVoiceContrast
}

// GetPeakLevel returns the loudest level of the last one or two seconds, in -dBov.
func (meter *LevelMeter) GetPeakLevel() int {
	return min(meter.levels.loudest, meter.previousLevels.loudest)
}
