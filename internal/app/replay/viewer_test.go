package replay

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

// slowWriter takes 10 ms for each write.
type slowWriter struct{ http.ResponseWriter }

func (writer slowWriter) Write(data []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return writer.ResponseWriter.Write(data)
}

func TestRunningResponseEndsWhenAMeetingGoesLive(t *testing.T) {
	const fileBytes = 8 << 20
	path := filepath.Join(t.TempDir(), "programme.mp4")
	testutil.CheckNoError(t, os.WriteFile(path, make([]byte, fileBytes), 0o600))
	file, err := os.Open(path)
	testutil.CheckNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Range", "bytes=1000-")
		liveTime, countedBytes := time.Now().Add(550*time.Millisecond), uint64(0)
		testutil.CheckNoError(t, sendFile(slowWriter{recorder}, request, file, func(byteCount uint64) { countedBytes += byteCount }, func() error {
			if time.Now().Before(liveTime) {
				return nil
			}
			return errPaused
		}))
		if delay := time.Since(liveTime); delay < 0 || delay > accessCheckInterval {
			t.Errorf("the response ended %v after the meeting went live, expected 0 to %v", delay, accessCheckInterval)
		}
		if recorder.Code != http.StatusPartialContent || countedBytes != uint64(recorder.Body.Len()) {
			t.Errorf("the status is %d and %d bytes are counted, expected 206 and %d", recorder.Code, countedBytes, recorder.Body.Len())
		}
	})
}
