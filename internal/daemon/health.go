package daemon

import (
	"io"
	"net/http"

	"example.com/meshrelay/internal/clock"
)

const (
	// HealthPath answers 200 while every machine of the server takes calls.
	HealthPath = "/healthz"
	// ReadinessPath answers 200 while the server admits participants, and otherwise 503 with the cause.
	ReadinessPath = "/readyz"
	drainingText  = "draining"
)

func (process *Server) mountHealthRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET "+HealthPath, func(writer http.ResponseWriter, _ *http.Request) {
		isRunning := process.IngestHost.Call(func(clock.Instant) {})
		for _, host := range process.CellHosts {
			isRunning = isRunning && host.Call(func(clock.Instant) {})
		}
		if !isRunning {
			http.Error(writer, "stopped", http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ok\n")
	})
	mux.HandleFunc("GET "+ReadinessPath, func(writer http.ResponseWriter, _ *http.Request) {
		switch {
		case process.isDraining.Load():
			http.Error(writer, drainingText, http.StatusServiceUnavailable)
		case !process.GetIngestStatus().IsReady:
			http.Error(writer, "starting: waiting for the region clock and the control state", http.StatusServiceUnavailable)
		default:
			_, _ = io.WriteString(writer, "ready\n")
		}
	})
}
