package console

import (
	"slices"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/ingest"
)

// maxLogEntryCount bounds the actions in each event. The report has all of them.
const maxLogEntryCount = 50

// controlState is an event of the control stream.
type controlState struct {
	Server          string                 `json:"server"`
	Meeting         string                 `json:"meeting"`
	Phase           control.Phase          `json:"phase"`
	Banner          string                 `json:"banner"`
	PinnedSpeaker   media.SpeakerID        `json:"pinned_speaker"`
	ActiveSpeaker   media.SpeakerID        `json:"active_speaker"`
	Speakers        []ingest.SpeakerStatus `json:"speakers"`
	DisabledSites   []string               `json:"disabled_sites"`
	RemovedSubjects []string               `json:"removed_subjects"`
	Log             []control.Entry        `json:"log"`
	// SeenIDs is the precondition of a command that is based on this state.
	SeenIDs []control.EntryID `json:"seen_ids"`
	// Pending has the commands of Log that are not complete.
	Pending []CommandOutcome `json:"pending"`
	// Rehearsal is empty for the meeting. RehearsalEnd is a Unix time.
	Rehearsal    string `json:"rehearsal"`
	RehearsalEnd int64  `json:"rehearsal_end"`
	CanRehearse  bool   `json:"can_rehearse"`
	// IsIsolated is that of Connectivity.
	IsIsolated bool `json:"is_isolated,omitempty"`
	// Rewind is nil unless the setting rewind.enabled is true.
	Rewind *rewindState `json:"rewind,omitempty"`
}

type rewindState struct {
	IsOff bool                `json:"is_off"`
	Cuts  []control.RewindCut `json:"cuts"`
}

// addReplayCommands inserts the commands on the replay of period, which the installation's log holds, into log by their times.
func addReplayCommands(log []control.Entry, snapshot *control.Snapshot, period statistics.Period) []control.Entry {
	if period.Rehearsal != "" {
		return log
	}
	for _, command := range snapshot.ListReplayCommands(period.Meeting) {
		index := len(log)
		for index > 0 && log[index-1].Meeting == "" && log[index-1].Kind != control.EndMeeting && log[index-1].Time.After(command.Time) {
			index--
		}
		log = slices.Insert(log, index, command)
	}
	return log
}

func (console *Console) getControlState() (any, error) {
	status := console.Server.GetIngestStatus()
	snapshot := status.Control
	if snapshot == nil {
		return nil, httpapi.ErrUnavailable
	}
	log := addReplayCommands(console.Server.GetAuditLog(), snapshot, console.period)
	state := controlState{
		Server: console.self.Name, Meeting: console.period.Meeting, Phase: snapshot.Phase, Banner: snapshot.Banner, PinnedSpeaker: snapshot.PinnedSpeaker, ActiveSpeaker: status.ActiveSpeaker,
		Speakers: status.Speakers, DisabledSites: snapshot.GetDisabledSites(), RemovedSubjects: snapshot.GetRevokedSubjects(),
		Log: log[max(len(log)-maxLogEntryCount, 0):], Rehearsal: console.period.Rehearsal, CanRehearse: console.Rehearsal == nil && !console.isOnAir(snapshot),
	}
	state.Pending, state.SeenIDs = console.getPendingCommands(state.Log), status.ControlHeads
	state.IsIsolated = console.getConnectivity().IsIsolated
	if console.Deployment.Settings.Rewind.Enabled {
		state.Rewind = &rewindState{IsOff: snapshot.IsRewindOff, Cuts: snapshot.RewindCuts}
	}
	if console.Rehearsal != nil {
		state.RehearsalEnd = console.Rehearsal.EndTime.Unix()
	}
	return state, nil
}
