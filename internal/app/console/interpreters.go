package console

import (
	"net/http"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
)

// interpreterState is what an interpreter's page needs beside the state of its program.
type interpreterState struct {
	Language media.Language `json:"language"`
	// IsMutedByProducer and HasHandedOver tell why the interpreter is muted. Both can be true.
	IsMutedByProducer bool `json:"is_muted_by_producer"`
	HasHandedOver     bool `json:"has_handed_over"`
	// Partners are the language's other interpreters.
	Partners []partnerState `json:"partners"`
}

type partnerState struct {
	Name      string `json:"name"`
	IsPresent bool   `json:"is_present"`
	// IsSending is true for a partner on stage who is not muted, and whose audio arrives.
	IsSending bool `json:"is_sending"`
}

func (console *Console) mountInterpreterRoutes(mux *http.ServeMux) {
	roles := []auth.Role{auth.Interpreter}
	console.mountEndpoint(mux, http.MethodGet, "interpreter", roles, console.serveInterpreterState)
	console.mountEndpoint(mux, http.MethodPost, "interpreter/takeover", roles, console.takeOverLanguage)
}

// getInterpreterStatus returns the status of the meeting, and the other interpreters of the language of claims.
func (console *Console) getInterpreterStatus(claims auth.Claims) (status ingest.Status, partners []ingest.SpeakerStatus, err error) {
	if console.Rehearsal != nil {
		return status, nil, errRehearsing
	}
	if status = console.Server.GetIngestStatus(); status.Control == nil {
		return status, nil, httpapi.ErrUnavailable
	}
	for _, speaker := range status.Speakers {
		if speaker.Language == claims.Language && speaker.Subject != claims.Subject && !status.Control.IsRevoked(speaker.Subject) {
			partners = append(partners, speaker)
		}
	}
	return status, partners, nil
}

func (console *Console) serveInterpreterState(writer http.ResponseWriter, _ *http.Request, claims auth.Claims) error {
	status, partners, err := console.getInterpreterStatus(claims)
	if err != nil {
		return err
	}
	state := interpreterState{Language: claims.Language, Partners: []partnerState{}}
	state.IsMutedByProducer, state.HasHandedOver = status.Control.GetMuteCauses(claims.Subject)
	for _, partner := range partners {
		state.Partners = append(state.Partners, partnerState{Name: partner.Name, IsPresent: partner.IsPresent, IsSending: partner.HasAudio && partner.IsOnStage && !partner.IsMuted})
	}
	httpapi.WriteJSON(writer, state)
	return nil
}

// takeOverLanguage unmutes the interpreter and then mutes the partners, so that the listeners have no gap. These are ordinary
// commands, and a producer's mute that is concurrent with them wins.
func (console *Console) takeOverLanguage(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	status, partners, err := console.getInterpreterStatus(claims)
	if err != nil {
		return err
	}
	own := status.Control.GetPerson(claims.Subject)
	switch isMutedByProducer, _ := status.Control.GetMuteCauses(claims.Subject); {
	case !own.IsOnStage:
		return httpapi.NewProblem(http.StatusConflict, "you are backstage; ask a producer to bring you on stage")
	case isMutedByProducer:
		return httpapi.NewProblem(http.StatusConflict, "a producer has muted you, and only a producer can undo that")
	case own.IsMuted:
		unmute := control.Action{Kind: control.UnmuteSpeaker, Subject: claims.Subject, IsHandover: true}
		outcome, err := console.runRequest(request.Context(), claims.Subject, control.Request{Action: unmute, SeenIDs: status.ControlHeads})
		if err != nil {
			return err
		}
		if !outcome.IsInEffect {
			return httpapi.NewProblem(http.StatusServiceUnavailable, "the servers have not stored the takeover yet, so your partner stays on air")
		}
	}
	for _, partner := range partners {
		if _, hasHandedOver := status.Control.GetMuteCauses(partner.Subject); partner.IsOnStage && !hasHandedOver {
			if _, err := console.runCommand(request.Context(), claims.Subject, control.Action{Kind: control.MuteSpeaker, Subject: partner.Subject, IsHandover: true}); err != nil {
				return err
			}
		}
	}
	return console.serveInterpreterState(writer, request, claims)
}

// sumListeners returns the present listeners of each language in cells.
func sumListeners(cells []cell.Statistics) cell.ListenerCounts {
	var sum cell.ListenerCounts
	for _, statistics := range cells {
		sum.Add(statistics.ListenerCounts)
	}
	return sum
}
