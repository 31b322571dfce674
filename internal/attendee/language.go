package attendee

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// SetLanguage changes Config.Language.
func (attendee *Attendee) SetLanguage(now clock.Instant, language media.Language) {
	if attendee.isStopped() {
		return
	}
	attendee.beginEvent(now)
	attendee.config.Language = language
	attendee.playout.SetLanguage(language)
	attendee.mesh.SetLanguage(language)
	if attendee.rewind != nil {
		attendee.rewind.SetLanguage(language)
	}
	attendee.finishEvent()
}
