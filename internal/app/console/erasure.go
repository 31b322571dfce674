package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

type erasureRequest struct {
	Subject string `json:"subject"`
}

// ErasureResult is the state of an accepted erasure.
type ErasureResult struct {
	Pseudonym string `json:"pseudonym"`
	// Failures has the cause for each server that has not confirmed, by name. Those go on by themselves.
	Failures map[string]string `json:"failures"`
}

// erasureState has the number of erasures that all files are known to reflect.
type erasureState struct {
	mutex        sync.Mutex
	appliedCount int
}

// erasureProcedure succeeds once no file of the server has the subject of a pseudonym.
var erasureProcedure = procedure[string, struct{}]{"erasure", transferTimeout, func(console *Console, pseudonym string) (struct{}, error) {
	snapshot := console.getMeetingControl()
	if snapshot == nil || console.Rehearsal != nil || !snapshot.Erasures[pseudonym] {
		return struct{}{}, httpapi.NewProblem(http.StatusServiceUnavailable, "the command has not reached this server")
	}
	if err := console.applyErasures(snapshot); err != nil {
		return struct{}{}, httpapi.NewProblem(http.StatusServiceUnavailable, "%v", err)
	}
	return struct{}{}, nil
}}

// applyErasures redacts the reports and the control logs, after each start and each new erasure. snapshot may be nil.
func (console *Console) applyErasures(snapshot *control.Snapshot) error {
	state := &console.erasure
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if snapshot == nil || len(snapshot.Erasures) <= state.appliedCount {
		return nil
	}
	for _, recorder := range console.listRecorders() {
		recorder.SetErasures(snapshot.Erasures)
	}
	if err := errors.Join(console.store.ApplyErasures(snapshot.Erasures), console.Server.RedactControlLogs(snapshot.Erasures)); err != nil {
		return fmt.Errorf("erase personal data: %w", err)
	}
	state.appliedCount = len(snapshot.Erasures)
	return nil
}

func (console *Console) erasePerson(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	var body erasureRequest
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	subject := auth.NormalizeSubject(body.Subject)
	switch {
	case subject == "" || auth.IsAddress(subject) && strings.ContainsAny(subject, " ,;<>"):
		return httpapi.NewProblem(http.StatusBadRequest, "subject is %q, expected one person's address or ID", subject)
	case console.Rehearsal != nil:
		return errRehearsing
	}
	result := ErasureResult{Pseudonym: control.GetPseudonym(subject), Failures: map[string]string{}}
	if _, err := console.runCommand(request.Context(), claims.Subject, control.Action{Kind: control.ErasePerson, Text: result.Pseudonym}); err != nil {
		return err
	}
	for _, answer := range erasureProcedure.callAll(request.Context(), console, console.peers, result.Pseudonym) {
		if answer.err != nil {
			result.Failures[answer.server.Name] = answer.err.Error()
		}
	}
	httpapi.WriteJSON(writer, result)
	return nil
}

// ErasePerson replaces an attendee's subject and name by a pseudonym, in all meetings and on all servers.
func (client Client) ErasePerson(ctx context.Context, subject string) (result ErasureResult, err error) {
	err = client.Call(ctx, http.MethodPost, "console/erasure", erasureRequest{Subject: subject}, &result)
	return result, err
}
