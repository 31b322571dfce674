// Package httpapi holds what all HTTP endpoints share: errors as RFC 9457 problem details, JSON
// bodies, bearer tokens with roles, CORS, event streams, and their client.
package httpapi

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"strconv"
	"time"
)

// defaultRetryDelay is the smallest delay above 0 that Retry-After can express.
const defaultRetryDelay = time.Second

const problemMediaType = "application/problem+json"

// Problem is an error that an endpoint reports to its client.
type Problem struct {
	Status int
	// Detail is shown to the user.
	Detail string
	// RetryAfter is sent as the Retry-After header. If it is 0, only the status 503 has that header, with defaultRetryDelay.
	RetryAfter time.Duration
	// Extensions are further members of the body.
	Extensions map[string]any
}

// ErrUnavailable is the answer of a server that has no control state yet, or is draining.
var ErrUnavailable = &Problem{Status: http.StatusServiceUnavailable, Detail: "the server is starting or stopping", RetryAfter: time.Second}

// NewProblem returns a Problem with a formatted detail.
func NewProblem(status int, format string, arguments ...any) *Problem {
	return &Problem{Status: status, Detail: fmt.Sprintf(format, arguments...)}
}

func (problem *Problem) Error() string { return problem.Detail }

// HandlerFunc is an http.Handler whose error becomes the response. An error that is not a *Problem
// has the status 500.
type HandlerFunc func(writer http.ResponseWriter, request *http.Request) error

func (handle HandlerFunc) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	err := handle(writer, request)
	if err == nil {
		return
	}
	problem, isProblem := errors.AsType[*Problem](err)
	if !isProblem {
		problem = &Problem{Status: http.StatusInternalServerError, Detail: err.Error()}
	}
	retryDelay := problem.RetryAfter
	if retryDelay == 0 && problem.Status == http.StatusServiceUnavailable {
		retryDelay = defaultRetryDelay
	}
	if retryDelay > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(retryDelay.Seconds()))))
	}
	if problem.Status == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	body := map[string]any{"status": problem.Status, "title": http.StatusText(problem.Status), "detail": problem.Detail}
	maps.Copy(body, problem.Extensions)
	writeBody(writer, problem.Status, problemMediaType, body)
}
