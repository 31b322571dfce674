package replay

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestTicketEndsWithTheKeyOfItsLink(t *testing.T) {
	oldPublic, oldKey, _ := ed25519.GenerateKey(nil)
	newPublic, _, _ := ed25519.GenerateKey(nil)
	_, serverKey, _ := ed25519.GenerateKey(nil)
	servers, replay := &deployment.Deployment{AuthorityKey: oldPublic}, control.ReplayState{RequestID: 1, Digest: "a"}
	snapshot := &control.Snapshot{Schedule: control.Schedule{Meetings: []control.MeetingState{{Name: "q1", Replay: replay}}}}
	library := NewLibrary(Config{
		Deployment: servers, SigningKey: serverKey, GetControl: func() *control.Snapshot { return snapshot }, IsResuming: func() bool { return false },
	})
	directory, mux := t.TempDir(), http.NewServeMux()
	for _, name := range []string{manifestFileName, export.MixedFileName} {
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	library.stored.Store(getDirectoryName(replay), newStoredReplay(directory, manifest{Digests: map[string]string{export.MixedFileName: "b"}}))
	library.Mount(mux)
	token, err := auth.IssueToken(suite.Standard{}, oldKey, auth.Claims{Meeting: "q1", Subject: "val", Role: auth.Attendee, Expiry: auth.NoExpiry})
	testutil.CheckNoError(t, err)
	requestPath := func(path string, expectedStatus int) []byte {
		t.Helper()
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		if mux.ServeHTTP(recorder, request); recorder.Code != expectedStatus {
			t.Fatalf("the status is %d with %s, expected %d", recorder.Code, recorder.Body, expectedStatus)
		}
		return recorder.Body.Bytes()
	}
	var playback Playback
	testutil.CheckNoError(t, json.Unmarshal(requestPath(PlaybackPath, http.StatusOK), &playback))
	servers.AuthorityKey, servers.TokenKeys = newPublic, []ed25519.PublicKey{oldPublic}
	requestPath(playback.VideoPath, http.StatusOK)
	servers.TokenKeys = nil
	requestPath(playback.VideoPath, http.StatusUnauthorized)
}
