package ingest

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
)

func (machine *Machine) newReplica(now clock.Instant) *control.Replica {
	config := &machine.config
	return control.NewReplica(now, machine.env, control.Config{
		Deployment: config.Deployment, ID: config.ID, Incarnation: machine.links.GetIncarnation(), Meeting: config.Meeting,
		StartLive: config.StartLive, StartPolicy: config.StartPolicy, Transport: (*controlTransport)(machine),
		Selection: config.Selection, Handover: config.Handover,
		GetClockBounds: func(now clock.Instant, speaker media.SpeakerID) []control.ClockBound {
			return machine.recording.GetHistoryRecorder().GetClockBounds(now, speaker)
		},
	})
}

// controlTransport is the machine as a control.Transport.
type controlTransport Machine

func (transport *controlTransport) SendMessage(server deployment.ServerID, message []byte) {
	transport.links.SendMessage(transport.links.GetPeer(server), (*Machine)(transport).buildMessage(controlType, message))
}

func (transport *controlTransport) IsReachable(now clock.Instant, server deployment.ServerID) bool {
	return transport.links.GetPeer(server).IsReachable(now)
}

// SubmitAction starts a command of the person with the subject actor. An error is a refusal, which has changed nothing;
// see control.Replica.SubmitAction. Otherwise the command is pending until GetOutcome reports it as complete.
func (machine *Machine) SubmitAction(now clock.Instant, actor string, action control.Action) (control.EntryID, error) {
	if !machine.isReady() {
		return 0, control.ErrNotCaughtUp
	}
	if err := machine.replica.CheckSwitch(action); err != nil {
		return 0, err
	}
	entry, err := machine.replica.SubmitAction(now, actor, action)
	if err != nil {
		return 0, err
	}
	machine.env.Logger.Info("command accepted", "id", entry.ID, "actor", actor, "kind", entry.Kind, "subject", entry.Subject, "text", entry.Text,
		"meeting", cmp.Or(entry.Meeting, machine.config.Meeting))
	machine.applyControl(now)
	return entry.ID, nil
}

// GetOutcome returns how far the command with id has come, as far as this server knows. Any server may have accepted it.
func (machine *Machine) GetOutcome(id control.EntryID) (outcome control.Outcome, isKnown bool) {
	return machine.replica.GetOutcome(id)
}

// ConfirmOutcomes returns the outcomes of the known entries among ids. The published control state includes each that is in effect.
func (machine *Machine) ConfirmOutcomes(now clock.Instant, ids []control.EntryID) (outcomes []control.Outcome) {
	machine.applyControl(now) // A disk write can have committed an entry since the last tick.
	for _, id := range ids {
		if outcome, isKnown := machine.GetOutcome(id); isKnown {
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

// GetAuditLog returns the producers' commands in causal order.
func (machine *Machine) GetAuditLog() []control.Entry { return machine.replica.GetAuditLog() }

// GetSelection returns the latest selection of a meeting that this server knows of. The owner replaces the machine if that
// names another meeting than Config.Meeting.
func (machine *Machine) GetSelection() control.Selection { return machine.replica.GetSelection() }

// encodeNotice returns what a dial tells another server: this process, its clock and the selection of a meeting.
func (machine *Machine) encodeNotice() []byte {
	notice := binary.AppendVarint(binary.BigEndian.AppendUint64(nil, machine.links.GetIncarnation()), int64(machine.eventTime))
	return append(notice, control.EncodeSelection(machine.GetSelection())...)
}

func (machine *Machine) handleNotice(notice []byte) error {
	reader := binenc.NewReader(notice)
	sender, dialTime, encoded := history.GetServerClock(reader.ReadUint64()), clock.Instant(reader.ReadVarint()), reader.ReadRest()
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("parse dial notice: %w", err)
	}
	machine.recording.GetHistoryRecorder().NoteMessage(machine.eventTime, sender, dialTime)
	if len(encoded) == 0 {
		return nil
	}
	selection, err := control.ParseSelection(encoded)
	if err == nil {
		machine.replica.NoteSelection(selection)
	}
	return err
}

// GetHandover returns the Config.Handover of the process's next machine, or nil. This machine must have stopped.
func (machine *Machine) GetHandover() *control.Handover { return machine.replica.GetHandover() }

// GetControlFile returns the current meeting's log, with the entries that are not on disk yet.
func (machine *Machine) GetControlFile() control.File { return machine.replica.GetFile() }

// bindSpeaker records in the log that epoch of the token's speaker ID belongs to the token's person, unless the log says so already.
func (machine *Machine) bindSpeaker(now clock.Instant, speaker *connection, epoch media.Epoch) error {
	if speaker.boundEpoch == epoch {
		return nil
	}
	speaker.boundEpoch = epoch
	return machine.submitBinding(now, speaker, epoch)
}

// submitBinding is bindSpeaker for any epoch of speaker.
func (machine *Machine) submitBinding(now clock.Instant, speaker *connection, epoch media.Epoch) error {
	claims := speaker.claims
	holder := machine.snapshot.GetSpeakerAt(claims.Speaker, epoch)
	if machine.snapshot.HasSpeaker(claims.Speaker) && holder.Subject == claims.Subject && holder.Name == claims.Name && holder.Language == claims.Language {
		return nil
	}
	_, err := machine.SubmitAction(now, "", newBinding(claims, epoch))
	return err
}
