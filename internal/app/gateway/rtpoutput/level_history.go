package rtpoutput

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// A stream is steady noise once its level has stayed within steadyDeviationDecibels of its mean for steadyDuration.
	steadyDeviationDecibels, steadyDuration = 5, time.Second
	// meanPacketCount is the time constant of that mean.
	meanPacketCount = 16
	// steadyPenaltyDecibels lets speech take the track of noise that is up to takeoverMarginDecibels louder.
	steadyPenaltyDecibels = 2 * takeoverMarginDecibels
)

// levelHistory tells one speaker's speech from steady noise. Levels are in -dBov.
type levelHistory struct {
	meanLevel              float64
	packetTime, changeTime clock.Instant
}

// addLevel returns the level with which the packet competes for a track.
func (history *levelHistory) addLevel(now clock.Instant, level float64) float64 {
	if now.Sub(history.packetTime) >= steadyDuration {
		history.meanLevel, history.changeTime = level, now
	} else if math.Abs(level-history.meanLevel) > steadyDeviationDecibels {
		history.changeTime = now
	}
	history.meanLevel, history.packetTime = history.meanLevel+(level-history.meanLevel)/meanPacketCount, now
	if now.Sub(history.changeTime) < steadyDuration {
		return level
	}
	return min(level+steadyPenaltyDecibels, media.SilentLevel)
}
