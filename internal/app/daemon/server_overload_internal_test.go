package daemon

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/signin"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The test counts writes instead of time, so the machine's load does not matter.
func TestBacklogOfDownloadsRefusesOnlyNewVisitsAndDelaysNoOtherGoroutine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const downloadCount, yieldCount, maxWritesPerYield = 4 * maxQueuedRequestCount, 100, 8
	control := newOverloadControl()
	var isDone atomic.Bool
	var writeCount atomic.Int64
	handler := control.wrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for request.URL.Path == "/module/endless" && !isDone.Load() {
			_, _ = writer.Write(nil)
			writeCount.Add(1)
		}
	}))
	sendRequest := func(method, path string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(method, path, nil))
		return recorder
	}
	var downloads sync.WaitGroup
	defer downloads.Wait()
	defer isDone.Store(true)
	for range downloadCount {
		downloads.Go(func() { sendRequest(http.MethodGet, "/module/endless") })
	}
	testutil.WaitUntil(t, "the downloads are queued", func() bool { return control.requests.GetLength() == downloadCount })

	startCount := writeCount.Load()
	for range yieldCount {
		runtime.Gosched()
	}
	if count := (writeCount.Load() - startCount) / yieldCount; count > maxWritesPerYield {
		t.Errorf("a runnable goroutine waited for %d writes of %d downloads, expected at most %d", count, downloadCount, maxWritesPerYield)
	}
	for _, testCase := range []struct {
		method, path string
		isRefused    bool
	}{
		{http.MethodGet, "/", true}, {http.MethodGet, signin.StartPath, true}, {http.MethodPost, "/whep", true},
		{http.MethodOptions, "/whep", false}, {http.MethodGet, "/assets/api.js", false}, {http.MethodGet, signin.CallbackPath, false},
		{http.MethodGet, HealthPath, false}, {http.MethodGet, "/console", false}, {http.MethodGet, "/speaker", false},
	} {
		response := sendRequest(testCase.method, testCase.path)
		if isRefused := response.Code == http.StatusServiceUnavailable && response.Header().Get("Retry-After") != ""; isRefused != testCase.isRefused {
			t.Errorf("the response has status %d and the header %v, expected %+v", response.Code, response.Header(), testCase)
		}
	}
}
