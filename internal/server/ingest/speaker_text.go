package ingest

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

// After a pause or an isolation of minTextOutage, the items can include a withdrawn question. A server then sends none for
// textCatchUpDuration, which covers a round of the text log (2 s) and the next SetSpeakerText (1 s).
const minTextOutage, textCatchUpDuration = time.Second, 3500 * time.Millisecond

// speakerText schedules the items that only speakers receive, and withholds them while they may be stale. The zero value is empty.
type speakerText struct {
	carousel livetext.Carousel
	// connectedTime is the last tick at which the server had the other servers' state.
	connectedTime, catchUpEnd clock.Instant
}

// takeChunks returns the chunks for the tick at now, or nil.
func (text *speakerText) takeChunks(now clock.Instant, isConnected bool) []byte {
	if !isConnected {
		return nil
	}
	if now.Sub(text.connectedTime) >= minTextOutage {
		text.carousel, text.catchUpEnd = livetext.Carousel{}, now.Add(textCatchUpDuration)
	}
	if text.connectedTime = now; now < text.catchUpEnd {
		return nil
	}
	return text.carousel.TakeText(now)
}

// SetSpeakerText replaces the items that speakers receive. The caller repeats it each second.
func (machine *Machine) SetSpeakerText(now clock.Instant, items []livetext.Item) {
	machine.speakerText.carousel.SetItems(now, items)
}

func (machine *Machine) sendSpeakerText(now clock.Instant) {
	chunks := machine.speakerText.takeChunks(now, machine.availability.value == Available && !machine.resume.isPending)
	if chunks == nil || machine.snapshot.Phase == control.Ended {
		return
	}
	for _, speaker := range machine.connections {
		if speaker.ping.IsForwarder && !speaker.isMonitor() && !speaker.isReturned {
			machine.buffer = speakerwire.AppendText(machine.buffer[:0], speakerwire.Text{SendTime: now, Chunks: chunks})
			machine.table.Send(speaker.link, machine.buffer)
		}
	}
}
