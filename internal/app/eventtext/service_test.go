package eventtext

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestCaptionsOfOffAirWordsAndWrongClocksAreRefused(t *testing.T) {
	for _, test := range []struct {
		phase          control.Phase
		body, expected string
	}{
		{control.Waiting, `{}`, "only while the meeting is live"},
		{control.Ended, `{}`, "only while the meeting is live"},
		{control.Live, `{"speaker": "ann"}`, "backstage or muted"},
		{control.Live, `{"start_time": "2020-01-01T00:00:00Z"}`, "from the server's time"},
		{control.Live, `{"age_ms": -61000}`, "from the server's time"},
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/captions", strings.NewReader(test.body))
		_, err := New(Config{}).postCaption(call{request: request, control: &control.Snapshot{Phase: test.phase}})
		testutil.CheckError(t, err, test.expected)
	}
}

func TestRateLimitAdmitsItsBurstForEachPerson(t *testing.T) {
	var limits rateLimits
	now := clock.Instant(time.Hour)
	for range questionLimit.burstCount {
		testutil.CheckNoError(t, limits.admitRequest(now, questionLimit, "eve"))
	}
	testutil.CheckNoError(t, limits.admitRequest(now, questionLimit, "ann"))
	testutil.CheckError(t, limits.admitRequest(now.Add(questionLimit.interval-time.Second), questionLimit, "eve"), "too many questions")
	testutil.CheckNoError(t, limits.admitRequest(now.Add(questionLimit.interval), questionLimit, "eve"))
}
