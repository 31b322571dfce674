package httpapi

import (
	"net/http"
	"slices"
	"time"
)

// maxWriteBytes is the part of a response that a client must accept within one timeout.
const maxWriteBytes = 32 << 10

// LimitWriteStalls ends a response once its client has accepted nothing for timeout. Unlike the WriteTimeout of
// an http.Server, it limits neither a long download nor a quiet event stream.
func LimitWriteStalls(handler http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		limited := &deadlineWriter{ResponseWriter: writer, controller: http.NewResponseController(writer), timeout: timeout}
		limited.clearDeadline()
		handler.ServeHTTP(limited, request)
		if !limited.isUpgraded {
			limited.setDeadline() // The server now writes what is still buffered.
		}
	})
}

// deadlineWriter has a deadline only during a write, since HTTP/2 also resets an idle stream at its deadline.
type deadlineWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	timeout    time.Duration
	isUpgraded bool
}

// Unwrap serves http.ResponseController.
func (writer *deadlineWriter) Unwrap() http.ResponseWriter { return writer.ResponseWriter }

func (writer *deadlineWriter) WriteHeader(status int) {
	// The server writes this status at once, and the handler then takes over the connection.
	if status == http.StatusSwitchingProtocols {
		writer.isUpgraded = true
		writer.setDeadline()
	}
	writer.ResponseWriter.WriteHeader(status)
}

func (writer *deadlineWriter) Write(data []byte) (writtenBytes int, err error) {
	defer writer.clearDeadline()
	for part := range slices.Chunk(data, maxWriteBytes) {
		writer.setDeadline()
		partBytes, err := writer.ResponseWriter.Write(part)
		writtenBytes += partBytes
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// FlushError serves http.ResponseController.
func (writer *deadlineWriter) FlushError() error {
	writer.setDeadline()
	defer writer.clearDeadline()
	return writer.controller.Flush()
}

func (writer *deadlineWriter) setDeadline() {
	_ = writer.controller.SetWriteDeadline(time.Now().Add(writer.timeout)) // It fails only on a closed connection.
}

func (writer *deadlineWriter) clearDeadline() { _ = writer.controller.SetWriteDeadline(time.Time{}) }
