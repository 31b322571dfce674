package archive_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/store"
)

func TestConfirmationDoesNotDeleteALaterMeetingWithoutMedia(t *testing.T) {
	notes := ranges.Set{{End: 1}}
	for name, test := range map[string]struct {
		confirmed, current store.Deletion
		expectedError      error
	}{
		"unchanged":                    {store.Deletion{Chunks: notes}, store.Deletion{Chunks: notes}, nil},
		"ran again and ended":          {store.Deletion{}, store.Deletion{HasEnded: true, Chunks: notes}, archive.ErrNothingDeleted},
		"ran again and was replaced":   {store.Deletion{}, store.Deletion{Chunks: notes}, archive.ErrNothingDeleted},
		"same report":                  {store.Deletion{ReportKeys: []string{"a"}}, store.Deletion{ReportKeys: []string{"a"}}, nil},
		"ran again with only a report": {store.Deletion{ReportKeys: []string{"a"}}, store.Deletion{ReportKeys: []string{"a", "b"}}, archive.ErrNothingDeleted},
		"restart after the end":        {store.Deletion{HasEnded: true}, store.Deletion{HasEnded: true, ReportKeys: []string{"a"}}, nil},
		"idle server while waiting":    {store.Deletion{IsWaiting: true}, store.Deletion{IsWaiting: true, Chunks: notes}, nil},
		"idle server after the end":    {store.Deletion{HasEnded: true}, store.Deletion{HasEnded: true, Chunks: notes}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var isDeleted atomic.Bool
			test.current.HasFiles = true
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut {
					isDeleted.Store(true)
				}
				httpapi.WriteJSON(writer, test.current)
			}))
			defer server.Close()
			err := archive.DeleteConfirmedRecording(t.Context(), "q1", test.confirmed, []archive.ServerSource{{URL: server.URL, Client: server.Client()}})
			if !errors.Is(err, test.expectedError) || isDeleted.Load() != (test.expectedError == nil) {
				t.Errorf("the error is %v and isDeleted is %t, expected %v and a deletion only without an error", err, isDeleted.Load(), test.expectedError)
			}
		})
	}
}
