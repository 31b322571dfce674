package encoding

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// minSilenceLevel, in -dBov, is 10 dB below the quietest voice that a server recognizes.
const minSilenceLevel = media.PauseLevel + 10

// SilenceFilter omits most packets of a silence, as discontinuous transmission does. The encoder's own cannot be used, because
// Chromium's output timestamps then leave the omitted packets out. The zero value is ready for use.
type SilenceFilter struct{ soundTime, sendTime clock.Instant }

// AdmitPacket reports whether to publish the packet with level, in -dBov.
func (filter *SilenceFilter) AdmitPacket(captureTime clock.Instant, level uint8) bool {
	if level < minSilenceLevel {
		filter.soundTime = captureTime
	}
	if captureTime.Sub(filter.soundTime) > media.TalkspurtGap && captureTime.Sub(filter.sendTime) < media.TalkspurtGap {
		return false
	}
	filter.sendTime = captureTime
	return true
}
