package web_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

func TestResumedServerRefusesAViewerWhoWasRemovedDuringItsPause(t *testing.T) {
	for _, route := range []string{"GET /api/events", "POST /whep"} {
		test := newFixture(t)
		test.hasBudget = true
		test.missedSnapshot.Store(control.NewSnapshot("q3", true, control.Action{Kind: control.RevokeSubject, Text: "attendee"}))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // It ends a stream that was wrongly opened.
		response := test.sendRequest("server", route, issueToken(t, test.cluster, auth.Attendee, nil), viewerOffer, func(request *http.Request) {
			*request = *request.WithContext(ctx)
		})
		cancel()
		if response.Code != http.StatusForbidden {
			t.Errorf("%s returned %d, expected 403", route, response.Code)
		}
	}
}
