package console

import (
	"context"
	"errors"
	"net/http"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/httpapi"
	"example.com/meshrelay/internal/ingest"
	"example.com/meshrelay/internal/media"
)

// maxLogEntryCount bounds the actions in each event. The report has all of them.
const maxLogEntryCount = 50

// controlState is an event of the control stream.
type controlState struct {
	Server          string                 `json:"server"`
	Phase           control.Phase          `json:"phase"`
	Banner          string                 `json:"banner"`
	PinnedSpeaker   media.SpeakerID        `json:"pinned_speaker"`
	ActiveSpeaker   media.SpeakerID        `json:"active_speaker"`
	Speakers        []ingest.SpeakerStatus `json:"speakers"`
	DisabledSites   []string               `json:"disabled_sites"`
	RemovedSubjects []string               `json:"removed_subjects"`
	Log             []control.Entry        `json:"log"`
	// Rehearsal is empty for the meeting. RehearsalEnd is a Unix time.
	Rehearsal    string `json:"rehearsal"`
	RehearsalEnd int64  `json:"rehearsal_end"`
	CanRehearse  bool   `json:"can_rehearse"`
}

func (console *Console) getControlState() (any, error) {
	status := console.Server.GetIngestStatus()
	snapshot := status.Control
	if snapshot == nil {
		return nil, httpapi.ErrUnavailable
	}
	log := console.Server.GetAuditLog()
	state := controlState{
		Server: console.self.Name, Phase: snapshot.Phase, Banner: snapshot.Banner, PinnedSpeaker: snapshot.PinnedSpeaker, ActiveSpeaker: status.ActiveSpeaker,
		Speakers: status.Speakers, DisabledSites: snapshot.GetDisabledSites(), RemovedSubjects: snapshot.GetRevokedSubjects(),
		Log: log[max(len(log)-maxLogEntryCount, 0):], Rehearsal: console.period.Rehearsal, CanRehearse: console.Rehearsal == nil && !console.isOnAir(snapshot),
	}
	if console.Rehearsal != nil {
		state.RehearsalEnd = console.Rehearsal.EndTime.Unix()
	}
	return state, nil
}

func (console *Console) applyAction(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	var action control.Action
	if err := httpapi.ReadJSON(writer, request, &action); err != nil {
		return err
	}
	switch {
	case console.Rehearsal != nil:
		return httpapi.NewProblem(http.StatusConflict, "a rehearsal is running; stop it before you moderate the meeting")
	case action.Kind == control.NameSpeaker:
		return httpapi.NewProblem(http.StatusBadRequest, "kind is %v, expected a producer's action; a speaker's name comes from the token", action.Kind)
	case action.Kind == control.RevokeSubject && action.Text == claims.Subject:
		return httpapi.NewProblem(http.StatusBadRequest, "text is your own subject %q, expected another participant's", action.Text)
	}
	if action.Kind == control.GoLive {
		// A server that is still in a rehearsal refuses the meeting's attendees.
		go switchProcedure.callAll(context.WithoutCancel(request.Context()), console, console.getPeersExceptSelf(), nil)
	}
	if err := console.Server.ApplyAction(claims.Subject, action); errors.Is(err, ingest.ErrNotReady) {
		return httpapi.ErrUnavailable
	} else if err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
	}
	httpapi.WriteJSON(writer, action)
	return nil
}
