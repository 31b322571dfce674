package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/meshrelay/internal/driver/connlimit"
)

const (
	// keepAliveInterval is below the idle timeout of common proxies. Pages reconnect after 2.5 times it.
	keepAliveInterval = 4 * time.Second
	// acknowledgmentTimeout ends the stream of a device that has left its network. Its page has given up by then.
	acknowledgmentTimeout = 12 * time.Second
	// minSignalInterval bounds the rate of the events that a signal causes.
	minSignalInterval = 100 * time.Millisecond
	// maxIgnoredBodyBytes bounds the body of a request for a stream, which needs none.
	maxIgnoredBodyBytes = 4 << 10
	// EventProbePath is where a server mounts EventProbeHandler.
	EventProbePath = "/api/events/probe"
	// EventProbeDuration is the time after which a page gives up on a silent stream.
	EventProbeDuration = 10 * time.Second
)

// StreamState sends the result of getState as a server-sent event at once, and again whenever a poll
// at interval finds it changed. It returns when the client leaves. If getState fails before the first
// event, that error is returned; later it ends the stream, and the client's next request receives it.
func StreamState(writer http.ResponseWriter, request *http.Request, interval time.Duration, getState func() (any, error)) error {
	return StreamSignaledState(writer, request, interval, func() <-chan struct{} { return nil }, getState)
}

// StreamSignaledState is StreamState that also polls once the channel that getSignal returned after the previous poll is closed.
func StreamSignaledState(writer http.ResponseWriter, request *http.Request, interval time.Duration, getSignal func() <-chan struct{}, getState func() (any, error)) error {
	// net/http reads the rest of a body before it responds, and would do that without a deadline.
	if _, err := io.Copy(io.Discard, http.MaxBytesReader(writer, request.Body, maxIgnoredBodyBytes)); err != nil {
		return NewProblem(http.StatusBadRequest, "the request's body is unreadable, expected none: %v", err)
	}
	connlimit.SetAcknowledgmentTimeout(request.Context(), acknowledgmentTimeout)
	state, err := getState()
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store, no-transform") // A proxy that compresses a stream also buffers it.
	writer.Header().Set("X-Accel-Buffering", "no")                 // By default, nginx forwards a response in blocks of 4 kB or more.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Time{}) // A server's ReadTimeout would cancel the request.
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var previous []byte
	var lastWriteTime time.Time
	for ; err == nil; state, err = getState() {
		encoded, encodeErr := json.Marshal(state)
		if encodeErr != nil {
			return fmt.Errorf("encode event: %w", encodeErr)
		}
		var message string
		if !bytes.Equal(encoded, previous) {
			message = "data: " + string(encoded) + "\n\n"
		} else if time.Since(lastWriteTime) >= keepAliveInterval {
			message = ":\n\n"
		}
		if message != "" {
			previous, lastWriteTime = encoded, time.Now()
			if !writeEvent(writer, controller, message) {
				break
			}
		}
		select {
		case <-request.Context().Done():
			return nil
		case <-ticker.C:
		case <-getSignal():
			time.Sleep(minSignalInterval - time.Since(lastWriteTime))
		}
	}
	return nil
}

func writeEvent(writer http.ResponseWriter, controller *http.ResponseController, message string) (isWritten bool) {
	_, err := writer.Write([]byte(message))
	return err == nil && controller.Flush() == nil
}

// EventProbeHandler serves, without a token, an event stream with one event and a length of EventProbeDuration.
// A client that gets that event only at the end is behind a proxy that buffers event streams.
var EventProbeHandler = HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithTimeout(request.Context(), EventProbeDuration)
	defer cancel()
	return StreamState(writer, request.WithContext(ctx), keepAliveInterval, func() (any, error) { return struct{}{}, nil })
})
