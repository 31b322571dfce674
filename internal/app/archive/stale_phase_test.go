package archive_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/recording/store"
)

func TestDeletionIsRefusedIfAWaitingServerCanHaveMissedTheMeeting(t *testing.T) {
	for name, test := range map[string]struct {
		other         store.Deletion
		expectedError error
	}{
		"waiting":   {store.Deletion{IsWaiting: true, HasFiles: true}, nil},
		"set aside": {store.Deletion{IsSetAside: true, HasFiles: true}, nil},
		"never ran": {store.Deletion{}, nil},
		"ended":     {store.Deletion{HasEnded: true, HasFiles: true}, archive.ErrNothingDeleted},
		"replaced":  {store.Deletion{HasFiles: true}, archive.ErrNothingDeleted},
	} {
		t.Run(name, func(t *testing.T) {
			var servers []archive.ServerSource
			for _, answer := range []store.Deletion{{IsWaiting: true, HasFiles: true}, test.other} {
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { httpapi.WriteJSON(writer, answer) }))
				t.Cleanup(server.Close)
				servers = append(servers, archive.ServerSource{URL: server.URL, Client: server.Client()})
			}
			if _, err := archive.PrepareDeletion(t.Context(), "q1", servers); !errors.Is(err, test.expectedError) {
				t.Errorf("the error is %v, expected %v", err, test.expectedError)
			}
		})
	}
}
