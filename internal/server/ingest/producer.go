package ingest

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

// CueTimeout is how long a cue is repeated without a receipt.
const CueTimeout = 2 * time.Second

type pendingCue struct {
	speakerwire.Cue
	deadline      clock.Instant
	handleReceipt func()
}

func (speaker *connection) isMonitor() bool { return speaker.claims.Role == auth.Producer }

// SendCue sends cue to each speaker program of subject on this server, and reports whether there is one. It calls handleReceipt
// for each that confirms it. No log keeps a cue.
func (machine *Machine) SendCue(now clock.Instant, subject string, cue speakerwire.Cue, handleReceipt func()) (isConnected bool) {
	for _, speaker := range machine.connections {
		if speaker.claims.Subject == subject && !speaker.isMonitor() {
			speaker.cues, isConnected = append(speaker.cues, pendingCue{cue, now.Add(CueTimeout), handleReceipt}), true
		}
	}
	return isConnected
}

// sendCues sends only the oldest pending cue, so that a loss cannot reorder them.
func (machine *Machine) sendCues(now clock.Instant, speaker *connection) {
	if speaker.cues = slices.DeleteFunc(speaker.cues, func(cue pendingCue) bool { return now >= cue.deadline }); len(speaker.cues) > 0 {
		machine.buffer = speakerwire.AppendCue(machine.buffer[:0], speaker.cues[0].Cue)
		machine.table.Send(speaker.link, machine.buffer)
	}
}

func (speaker *connection) handleCueReceipt(body []byte) error {
	receipt, err := speakerwire.ParseCue(body)
	if err == nil && len(speaker.cues) > 0 && speaker.cues[0].ID == receipt.ID {
		speaker.cues[0].handleReceipt()
		speaker.cues = speaker.cues[1:]
	}
	return err
}

func (machine *Machine) sendLevels(now clock.Instant, monitor *connection) {
	if !monitor.hasReturnFeed(now) {
		return
	}
	machine.buffer = append(machine.buffer[:0], speakerwire.LevelsType)
	levelCount := 0
	for _, speaker := range machine.speakers {
		if level := machine.layout.GetLevel(now, speaker.ID); level < media.SilentLevel && levelCount < speakerwire.MaxLevelCount {
			machine.buffer = speakerwire.AppendLevel(machine.buffer, speakerwire.SpeakerLevel{Speaker: speaker.ID, Level: level})
			levelCount++
		}
	}
	machine.table.Send(monitor.link, machine.buffer)
}
