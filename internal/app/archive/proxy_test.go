package archive_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/app/archive"
)

func TestServerIsUnreachableIfOnlyItsReverseProxyAnswers(t *testing.T) {
	for _, test := range []struct {
		status        int
		contentType   string
		isUnreachable bool
	}{
		{http.StatusBadGateway, "text/html", true},
		{http.StatusBadGateway, "", true},
		{http.StatusGatewayTimeout, "text/plain", true},
		{http.StatusServiceUnavailable, "text/html; charset=utf-8", true},
		{http.StatusBadGateway, "application/problem+json", false},
		{http.StatusServiceUnavailable, "application/problem+json", false},
		{http.StatusServiceUnavailable, "text/plain; charset=utf-8", false},
		{http.StatusForbidden, "text/html", false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", test.contentType)
			writer.WriteHeader(test.status)
		}))
		t.Cleanup(server.Close)
		_, err := archive.PrepareDeletion(t.Context(), "all-hands", []archive.ServerSource{{Name: "eu-1", URL: server.URL, Client: server.Client()}})
		if err == nil || errors.Is(err, archive.ErrUnreachable) != test.isUnreachable {
			t.Errorf("error is %v for the status %d with the type %q, expected one with ErrUnreachable: %v", err, test.status, test.contentType, test.isUnreachable)
		}
	}
}
