package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

const (
	// keepAliveInterval is below the idle timeout of common proxies. Pages reconnect after 2.5 times it.
	keepAliveInterval = 4 * time.Second
	// eventWriteTimeout ends the stream of a client that has stopped reading.
	eventWriteTimeout = 10 * time.Second
)

// StreamState sends the result of getState as a server-sent event at once, and again whenever a poll
// at interval finds it changed. It returns when the client leaves. If getState fails before the first
// event, that error is returned; later it ends the stream, and the client's next request receives it.
func StreamState(writer http.ResponseWriter, request *http.Request, interval time.Duration, getState func() (any, error)) error {
	state, err := getState()
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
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
		}
	}
	return nil
}

func writeEvent(writer http.ResponseWriter, controller *http.ResponseController, message string) (isWritten bool) {
	_ = controller.SetWriteDeadline(time.Now().Add(eventWriteTimeout)) // Test recorders have no deadlines.
	_, err := writer.Write([]byte(message))
	isWritten = err == nil && controller.Flush() == nil
	_ = controller.SetWriteDeadline(time.Time{}) // HTTP/2 would reset an idle stream at the deadline.
	return isWritten
}
