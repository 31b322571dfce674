package web_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
)

func TestAdmissionCheckIsDebitedOnlyWithAValidToken(t *testing.T) {
	test := newFixture(t)
	valid := issueToken(t, test.cluster, auth.Attendee, nil)
	expired := issueToken(t, test.cluster, auth.Attendee, func(claims *auth.Claims) { claims.Expiry = time.Now().Add(-time.Hour) })
	for _, body := range []string{"", "text", expired, valid[:len(valid)/2], valid} {
		if response := test.sendRequest("server", "POST "+httpapi.AdmissionPath, "", body, nil); response.Code != http.StatusOK {
			t.Errorf("the status for the body %q is %d, expected %d", body, response.Code, http.StatusOK)
		}
	}
	if expected := []string{auth.Attendee.String()}; !slices.Equal(test.debitedSubjects, expected) {
		t.Errorf("the debited subjects are %q, expected %q", test.debitedSubjects, expected)
	}
}
