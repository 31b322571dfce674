package eventtext

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// queuedCaptionCase has times from the start of a whole millisecond.
type queuedCaptionCase struct {
	pauseOffset, unmuteOffset, wakeOffset time.Duration
	// hasSecondPause pauses the server again while the request waits for the missed commands.
	hasSecondPause bool
}

// postQueuedCaption returns the status of a caption without start_time that the server reads at the end of a pause.
func postQueuedCaption(t *testing.T, test queuedCaptionCase) (status int) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		service, _ := newServiceWithInvitation(t, board.Invited)
		publicKey, privateKey, _ := ed25519.GenerateKey(nil)
		config, origin := &service.config, time.Now()
		snapshot := control.NewLog(
			control.Entry{Action: control.Action{Kind: control.MuteSpeaker, Subject: "bob"}, ID: 1, IsVersion1: true, Time: origin.Add(-time.Second)},
			control.Entry{Action: control.Action{Kind: control.UnmuteSpeaker, Subject: "bob"}, ID: 2, Time: origin.Add(test.unmuteOffset).Truncate(time.Millisecond)},
		).GetSnapshot("q3", true, nil)
		pauseTime, wakeTime := origin.Add(test.pauseOffset), origin.Add(test.wakeOffset)
		config.Meeting, config.Deployment.AuthorityKey = "q3", publicKey
		config.GetControl = func() *control.Snapshot { return snapshot }
		config.IsResuming = func() bool { return test.hasSecondPause && time.Since(wakeTime) < 500*time.Millisecond }
		config.GetQueuedDuration = func(time.Duration) time.Duration {
			if secondPauseTime := wakeTime.Add(100 * time.Millisecond); time.Now().After(secondPauseTime) {
				return time.Since(secondPauseTime)
			}
			return time.Since(pauseTime)
		}
		token, err := auth.IssueToken(suite.Standard{}, privateKey, auth.Claims{Meeting: "q3", Subject: "cap", Role: auth.Captioner, Expiry: auth.NoExpiry})
		testutil.CheckNoError(t, err)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/captions", strings.NewReader(`{"language": "en", "speaker": "bob", "text": "words"}`))
		request.Header.Set("Authorization", "Bearer "+token)
		mux, recorder := http.NewServeMux(), httptest.NewRecorder()
		service.Mount(mux)
		time.Sleep(test.wakeOffset)
		mux.ServeHTTP(recorder, request)
		status = recorder.Code
		time.Sleep(time.Second) // The log's writer ends.
	})
	return status
}

func TestQueuedCaptionIsRefusedIfTheUnmuteCanHaveFollowedIt(t *testing.T) {
	const microsecond, pauseDuration = time.Microsecond, 600 * time.Millisecond
	for test, expectedStatus := range map[queuedCaptionCase]int{
		{100 * microsecond, 900 * microsecond, pauseDuration + 500*microsecond, false}:  http.StatusServiceUnavailable,
		{900 * microsecond, 1900 * microsecond, pauseDuration + 100*microsecond, false}: http.StatusServiceUnavailable,
		{900 * microsecond, 950 * microsecond, pauseDuration, false}:                    http.StatusServiceUnavailable,
		{0, 300 * time.Millisecond, pauseDuration, false}:                               http.StatusServiceUnavailable,
		{0, 300 * time.Millisecond, pauseDuration, true}:                                http.StatusServiceUnavailable,
		{3 * time.Millisecond, 0, pauseDuration, false}:                                 http.StatusOK,
		{3 * time.Millisecond, 0, pauseDuration, true}:                                  http.StatusOK,
	} {
		if status := postQueuedCaption(t, test); status != expectedStatus {
			t.Errorf("the status is %d for %+v, expected %d", status, test, expectedStatus)
		}
	}
}
