package console_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
)

func TestAdmissionIsRefusedOnlyWhenTwoServersFindTheTokenInvalid(t *testing.T) {
	const admits, invalid, forbids, unavailable = http.StatusOK, http.StatusUnauthorized, http.StatusForbidden, http.StatusServiceUnavailable
	for _, test := range []struct {
		statuses           []int
		isRefused, isError bool
	}{
		{statuses: []int{invalid, admits, admits}},
		{statuses: []int{invalid, unavailable, admits}},
		{statuses: []int{invalid, unavailable, unavailable}, isError: true},
		{statuses: []int{invalid, unavailable, invalid}, isRefused: true, isError: true},
		{statuses: []int{invalid}, isRefused: true, isError: true},
		{statuses: []int{forbids, unavailable, unavailable}, isRefused: true, isError: true},
	} {
		var serverURLs []string
		for _, status := range test.statuses {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				httpapi.WriteJSONStatus(writer, status, struct{}{})
			}))
			t.Cleanup(server.Close)
			serverURLs = append(serverURLs, server.URL)
		}
		_, err := console.RequestAdmission(t.Context(), http.DefaultClient, serverURLs, 2, "token", console.AgentIdentity{})
		if errors.Is(err, console.ErrAdmissionRefused) != test.isRefused || (err != nil) != test.isError {
			t.Errorf("error is %v for the statuses %v, expected an error: %v, and a refusal: %v", err, test.statuses, test.isError, test.isRefused)
		}
	}
}
