package daemon

import (
	"context"
	"net/http"
	"reflect"
	"sync"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/streamwire"
)

// mountRoutes adds every handler of the server's URL. The machines exist and have not started.
func (process *Server) mountRoutes(ctx context.Context) error {
	process.Mux.Handle("GET "+streamwire.IngestStreamPath, process.IngestHost.Streams)
	for shard, host := range process.CellHosts {
		var handler http.Handler = host.Streams
		if process.Config.TrustForwardedFor {
			handler = httpapi.TrustForwardedFor(handler)
		}
		process.Mux.Handle("GET "+streamwire.GetCellStreamPath(shard), handler)
	}
	process.mountHealthRoutes(process.Mux)
	process.mountRecordingRoutes(ctx)
	if err := process.mountSignInRoutes(); err != nil {
		return err
	}
	if err := process.mountPages(); err != nil {
		return err
	}
	process.mountMonitor()
	process.mountText()
	process.mountReplays()
	process.mountConsole()
	process.mountDeploymentRoute()
	process.mode.membership.mountRoutes(process.Mux)
	return nil
}

// mountDeploymentRoute publishes the advertised addresses, and the meeting and settings in effect.
func (process *Server) mountDeploymentRoute() {
	var mutex sync.Mutex
	var encoded []byte
	published := *process.mode.meeting.Deployment
	getEncoded := func() (_ []byte, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		title, regions := process.getTitle(), process.getPublishedRegions()
		if encoded == nil || title != published.Title || !reflect.DeepEqual(regions, published.Regions) {
			published.Title, published.Regions = title, regions
			encoded, err = published.Encode()
		}
		return encoded, err
	}
	process.Mux.Handle("GET "+config.DeploymentPath, httpapi.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) error {
		body, err := getEncoded()
		if err != nil {
			return err
		}
		writer.Header().Set("Content-Type", "application/yaml")
		writer.Header().Set("Cache-Control", "no-cache")
		_, _ = writer.Write(body) // A client that has gone needs no report.
		return nil
	}))
}
