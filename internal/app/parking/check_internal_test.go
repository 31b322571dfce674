package parking

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/deployment"
)

// Only the test's server is contacted. Its certificate has the name example.com.
func TestCheckFindsACertificateWithoutTheSharedName(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	for linkURL, expected := range map[string]bool{"": true, "https://example.com": true, "https://meet.example.org": false} {
		operator := Operator{Client: server.Client(), Directory: &config.Directory{Deployment: &config.Deployment{LinkURL: linkURL}}}
		if actual := operator.hasSharedName(t.Context(), deployment.Server{URL: server.URL}); actual != expected {
			t.Errorf("hasSharedName is %t for the link_url %q, expected %t", actual, linkURL, expected)
		}
	}
}
