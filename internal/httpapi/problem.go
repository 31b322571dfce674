// Package httpapi holds what all HTTP endpoints share: errors as RFC 9457 problem details, JSON
// bodies, bearer tokens with roles, CORS and event streams.
package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"
)

// maxJSONBytes bounds a request body. The largest holds a token or a banner.
const maxJSONBytes = 16 << 10

// Problem is an error that an endpoint reports to its client.
type Problem struct {
	Status int
	// Detail is shown to the user.
	Detail string
	// RetryAfter is sent as the Retry-After header unless it is 0.
	RetryAfter time.Duration
}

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
	if problem.RetryAfter > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(problem.RetryAfter.Seconds()))))
	}
	if problem.Status == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeBody(writer, problem.Status, "application/problem+json",
		map[string]any{"status": problem.Status, "title": http.StatusText(problem.Status), "detail": problem.Detail})
}

// WriteJSON sends value with the status 200.
func WriteJSON(writer http.ResponseWriter, value any) {
	writeBody(writer, http.StatusOK, "application/json", value)
}

func writeBody(writer http.ResponseWriter, status int, contentType string, value any) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has gone.
}

// ReadJSON decodes the request's body into target and rejects unknown fields.
func ReadJSON(writer http.ResponseWriter, request *http.Request, target any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxJSONBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return NewProblem(http.StatusBadRequest, "the request body is not the expected JSON of at most %d bytes: %v", maxJSONBytes, err)
	}
	return nil
}
