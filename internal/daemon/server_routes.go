package daemon

import (
	"context"
	"net/http"
	"os"

	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/recording/archive"
	"example.com/meshrelay/internal/transport"
)

// mountRoutes adds every handler of the server's URL. The machines exist and have not started.
func (process *Server) mountRoutes(_ context.Context) error {
	process.Mux.Handle("GET "+transport.IngestStreamPath, process.IngestHost.Streams)
	for shard, host := range process.CellHosts {
		process.Mux.Handle("GET "+transport.GetCellStreamPath(shard), host.Streams)
	}
	process.mountHealthRoutes(process.Mux)
	process.Mux.Handle(archive.PathPrefix, archive.NewHandler(archive.HandlerConfig{
		Deployment: &process.Config.Deployment.Deployment, ID: process.Config.ID, GetControl: process.newControlCache(), Files: os.DirFS(process.Config.DataDirectory),
		Store: process.Machines.Ingest.GetRecordingStore(), Mailbox: process.IngestHost, Logger: process.Logger,
		DeleteReports: func() error { return process.console.RemoveDeletedReports() },
	}))
	if err := process.mountSignInRoutes(); err != nil {
		return err
	}
	if err := process.mountPages(); err != nil {
		return err
	}
	if err := process.mountConsole(); err != nil {
		return err
	}
	return process.mountDeploymentRoute()
}

// mountDeploymentRoute publishes the advertised addresses and the settings in effect.
func (process *Server) mountDeploymentRoute() error {
	encoded, err := process.mode.meeting.Deployment.Encode()
	if err != nil {
		return err
	}
	process.Mux.HandleFunc("GET "+config.DeploymentPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/yaml")
		writer.Header().Set("Cache-Control", "no-cache")
		_, _ = writer.Write(encoded) // A client that has gone needs no report.
	})
	return nil
}
