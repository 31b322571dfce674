package signin

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/web"
)

// The bounds of the delay before a retry, without its jitter.
const (
	minRetryDelay = 3 * time.Second
	maxRetryDelay = time.Minute
)

// outageError is a failure of the provider that a later retry can overcome.
type outageError struct {
	cause error
	// retryTime is when the provider expects to answer again, or zero.
	retryTime time.Time
}

func (outage *outageError) Error() string { return outage.cause.Error() }

// writeRetryPage makes the browser repeat request. The jitter spreads the retries of a whole audience.
func (outage *outageError) writeRetryPage(writer http.ResponseWriter, request *http.Request) {
	delay := min(max(time.Until(outage.retryTime), minRetryDelay), maxRetryDelay)
	seconds := strconv.Itoa(int((delay + rand.N(delay)).Seconds()) + 1) //nolint:gosec // Jitter is not a secret.
	writer.Header().Set("Retry-After", seconds)
	writer.Header().Set("Refresh", seconds)
	web.WriteFailure(writer, request, http.StatusServiceUnavailable, "sign_in_delayed", "sign_in_wait",
		"the identity provider is busy; keep this page open, and it tries again in "+seconds+" seconds")
}

// outageMonitor is the transport to the provider, and records its latest temporary failure. The OpenID
// libraries' errors keep neither the status nor the headers, and concurrent sign-ins share one request for keys.
type outageMonitor struct {
	transport http.RoundTripper
	latest    atomic.Pointer[temporaryFailure]
}

type temporaryFailure struct{ time, retryTime time.Time }

// RoundTrip implements http.RoundTripper.
func (monitor *outageMonitor) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := monitor.transport.RoundTrip(request)
	now := time.Now()
	if err != nil {
		if os.IsTimeout(err) || os.IsTimeout(request.Context().Err()) {
			monitor.latest.Store(&temporaryFailure{time: now})
		}
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		monitor.latest.Store(&temporaryFailure{time: now, retryTime: parseRetryTime(response.Header, now)})
	}
	return response, nil
}

// classifyError returns err as an *outageError if the provider has failed temporarily since startTime.
func (monitor *outageMonitor) classifyError(err error, startTime time.Time) error {
	if failure := monitor.latest.Load(); failure != nil && !failure.time.Before(startTime) {
		return &outageError{cause: fmt.Errorf("temporary failure: %w", err), retryTime: failure.retryTime}
	}
	return err
}

// parseRetryTime reads Retry-After (RFC 9110, section 10.2.3) or Okta's X-Rate-Limit-Reset.
func parseRetryTime(header http.Header, now time.Time) time.Time {
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 31); err == nil {
		return now.Add(time.Duration(seconds) * time.Second)
	}
	if unixSeconds, err := strconv.ParseInt(header.Get("X-Rate-Limit-Reset"), 10, 64); err == nil {
		return time.Unix(unixSeconds, 0)
	}
	retryTime, _ := http.ParseTime(header.Get("Retry-After")) // The zero time selects minRetryDelay.
	return retryTime
}
