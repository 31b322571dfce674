package httpapi_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/app/httpapi"
)

func TestEveryUnavailableAnswerHasARetryHint(t *testing.T) {
	for status, expected := range map[int]string{http.StatusServiceUnavailable: "1", http.StatusConflict: ""} {
		response := httptest.NewRecorder()
		handler := httpapi.HandlerFunc(func(http.ResponseWriter, *http.Request) error {
			return httpapi.NewProblem(status, "the server is cut off")
		})
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", http.NoBody))
		if actual := response.Header().Get("Retry-After"); actual != expected {
			t.Errorf("Retry-After is %q for status %d, expected %q", actual, status, expected)
		}
	}
}
