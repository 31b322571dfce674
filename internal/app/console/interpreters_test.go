package console_test

import (
	"net/http"
	"testing"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestTakeoverMutesOnlyPartnersAndUndoesNoProducersCommand(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	server := deployment.Nodes[0].Server
	interpreters := []auth.Claims{
		{Subject: "ines", Role: auth.Interpreter, Speaker: 11, Language: 2},
		{Subject: "javier", Role: auth.Interpreter, Speaker: 12, Language: 2},
		{Subject: "kenji", Role: auth.Interpreter, Speaker: 13, Language: 4},
	}
	applyCommand := func(kind control.ActionKind, claims auth.Claims) {
		t.Helper()
		_, err := server.SubmitAction(producer.Subject, control.Action{Kind: kind, Subject: claims.Subject, Speaker: claims.Speaker, Language: claims.Language})
		testutil.CheckNoError(t, err)
	}
	checkTakeover := func(claims auth.Claims, expectedStatus int, expectedMutes [3]bool) {
		t.Helper()
		status, _ := sendRequest(t, deployment.GetClient(0, claims), http.MethodPost, "console/interpreter/takeover", "{}")
		var mutes [3]bool
		for index, interpreter := range interpreters {
			mutes[index] = server.GetIngestStatus().Control.GetPerson(interpreter.Subject).IsMuted
		}
		if status != expectedStatus || mutes != expectedMutes {
			t.Fatalf("the takeover of %s has the status %d and the mutes %v, expected %d and %v", claims.Subject, status, mutes, expectedStatus, expectedMutes)
		}
	}
	for _, claims := range interpreters {
		applyCommand(control.NameSpeaker, claims)
		applyCommand(control.MoveOnStage, claims)
	}
	checkTakeover(auth.Claims{Subject: "ann", Role: auth.Speaker, Speaker: 1}, http.StatusForbidden, [3]bool{})
	checkTakeover(interpreters[0], http.StatusOK, [3]bool{false, true, false})
	checkTakeover(interpreters[1], http.StatusOK, [3]bool{true, false, false})
	applyCommand(control.MuteSpeaker, interpreters[0])
	checkTakeover(interpreters[0], http.StatusConflict, [3]bool{true, false, false})
	applyCommand(control.MoveBackstage, interpreters[2])
	checkTakeover(interpreters[2], http.StatusConflict, [3]bool{true, false, true}) // Backstage counts as muted.
	if status, _ := sendRequest(t, deployment.GetClient(0, interpreters[0]), http.MethodPost, "console/actions", `{"kind": "go_live"}`); status != http.StatusForbidden {
		t.Errorf("an interpreter's command has the status %d, expected %d", status, http.StatusForbidden)
	}
}
