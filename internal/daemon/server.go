package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/console"
	"example.com/meshrelay/internal/ingest"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/server"
	"example.com/meshrelay/internal/transport"
	"example.com/meshrelay/internal/version"
)

// ingestHandoverDuration is the shortest drain. Within it, speakers and other regions hear of the drain
// over the longest link, and the chunks already sent to this server are played or passed on.
const ingestHandoverDuration = time.Second

// A chunk waits for the poll of up to three ingest machines. A cell's poll delays only attendees' requests,
// since a batch of media wakes it at once.
const (
	ingestPollInterval = 2 * time.Millisecond
	cellPollInterval   = 4 * time.Millisecond
)

// ErrStopRequested is the result of Serve after a drain that an operator asked for.
var ErrStopRequested = errors.New("an operator stopped the server")

// Server is a server process: its machines, their hosts and its HTTP listeners.
type Server struct {
	Config *config.LoadedServer
	Logger *slog.Logger
	// Machines may be called only through the Post or Call method of the machine's host.
	Machines   *server.Server
	IngestHost *transport.Host
	CellHosts  []*transport.Host
	// Mux serves the server's URL. See mountRoutes.
	Mux *http.ServeMux

	mode    serverMode
	console *console.Console
	// switches receives the rehearsal to run next, or nil for the meeting.
	switches chan *console.Rehearsal
	// stopRequests receives an operator's request for a drain.
	stopRequests chan struct{}
	services     []*httpService
	cleanups     []func()
	// tlsConfig is nil for plain HTTP.
	tlsConfig  *tls.Config
	isDraining atomic.Bool
}

// openServer binds all of a server's addresses, opens its data directory and constructs its machines.
// The caller calls Serve, and then Close.
func openServer(ctx context.Context, mode serverMode, logger *slog.Logger) (*Server, error) {
	process := &Server{
		Config: mode.getConfig(), Logger: logger.With("server", mode.meeting.Name), Mux: http.NewServeMux(), mode: mode,
		switches: make(chan *console.Rehearsal, 1), stopRequests: make(chan struct{}, 1),
	}
	for _, step := range []func(ctx context.Context) error{process.openMachines, process.mountRoutes, process.openListeners} {
		if err := step(ctx); err != nil {
			process.Close()
			return nil, err
		}
	}
	return process, nil
}

// AddCleanup registers a function that Close calls before the cleanups that were added earlier.
func (process *Server) AddCleanup(cleanup func()) {
	process.cleanups = append(process.cleanups, cleanup)
}

// Close releases all of the server's resources, without a drain.
func (process *Server) Close() {
	for _, cleanup := range slices.Backward(process.cleanups) {
		cleanup()
	}
	process.cleanups = nil
}

func (process *Server) openMachines(context.Context) (err error) {
	loaded := process.Config
	var certificateBytes int
	if process.tlsConfig, certificateBytes, err = newServerTLSConfig(loaded.TLS, process.Logger); err != nil {
		return err
	}
	process.IngestHost, err = transport.OpenHost(transport.HostConfig{
		ListenAddress: loaded.Listen.Ingest, DataDirectory: loaded.DataDirectory, PollInterval: ingestPollInterval, Logger: process.Logger,
	})
	if err != nil {
		return err
	}
	process.AddCleanup(process.IngestHost.Close)
	var cellEnvironments []node.Environment
	for shard, address := range loaded.Listen.Cells {
		host, err := transport.OpenHost(transport.HostConfig{ListenAddress: address, PollInterval: cellPollInterval, Logger: process.Logger.With("shard", shard)})
		if err != nil {
			return err
		}
		process.AddCleanup(host.Close)
		process.CellHosts, cellEnvironments = append(process.CellHosts, host), append(cellEnvironments, host.GetEnvironment())
	}
	process.Machines = server.New(transport.ReadClock(), server.Config{
		Deployment: loaded.GetDeploymentView(), ID: loaded.ID, Secrets: loaded.Secrets, CertificateBytes: certificateBytes,
		Settings: loaded.Deployment.Settings, Meeting: loaded.Deployment.Meeting, StartLive: loaded.StartLive, Subnets: loaded.Subnets,
	}, process.IngestHost.GetEnvironment(), cellEnvironments)
	return nil
}

func (process *Server) openListeners(ctx context.Context) error {
	if err := process.openListener(ctx, process.Config.Listen.HTTP, process.getHandler(), process.tlsConfig); err != nil || process.Config.Listen.Metrics == "" {
		return err
	}
	return process.openListener(ctx, process.Config.Listen.Metrics, process.newMetricsMux(), nil)
}

func (process *Server) openListener(ctx context.Context, address string, handler http.Handler, tlsConfig *tls.Config) error {
	service, err := listenHTTP(ctx, address, handler, tlsConfig, process.Logger)
	if err != nil {
		return err
	}
	process.AddCleanup(service.closeService)
	process.services = append(process.services, service)
	return nil
}

// Serve runs the server until ctx ends or an operator asks for a drain, and then drains it for at most
// drainTimeout.
func (process *Server) Serve(ctx context.Context, drainTimeout time.Duration) error {
	serveCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for shard, host := range process.CellHosts {
		host.Start(process.Machines.Cells[shard])
	}
	process.IngestHost.Start(process.Machines.Ingest)
	process.startConsole(ctx)
	for _, service := range process.services {
		service.startServing(fail)
	}
	process.Logger.Info("server started", "version", version.GetVersion(), "meeting", process.Config.Deployment.Meeting,
		"url", process.Config.Deployment.GetServer(process.Config.ID).URL, "data_directory", process.Config.DataDirectory)
	err := ErrStopRequested
	select {
	case <-process.stopRequests:
	case <-serveCtx.Done():
		err = getFailure(ctx, serveCtx)
	}
	process.drainServer(drainTimeout)
	return err
}

func (process *Server) requestStop() {
	select {
	case process.stopRequests <- struct{}{}:
	default:
	}
}

func (process *Server) drainServer(timeout time.Duration) {
	process.Logger.Info("server is draining", "timeout", timeout)
	process.isDraining.Store(true)
	process.Machines.Drain()
	handoverTime := min(timeout, ingestHandoverDuration)
	time.Sleep(handoverTime)
	var remainingCount int
	waitUntil(timeout-handoverTime, func() bool {
		remainingCount = 0
		for shard := range process.CellHosts {
			statistics := process.GetCellStatistics(shard)
			remainingCount += max(statistics.MemberCount, statistics.SubscriberCount) + statistics.ViewerCount
		}
		return remainingCount == 0
	})
	process.Logger.Info("server stopped", "remaining_attendee_count", remainingCount)
}

// GetCellStatistics returns the state of the cell at index shard. It is the zero value before Serve and after Close.
func (process *Server) GetCellStatistics(shard int) (statistics cell.Statistics) {
	process.CellHosts[shard].Call(func(now clock.Instant) { statistics = process.Machines.Cells[shard].GetStatistics(now) })
	return statistics
}

// GetIngestStatus returns the state of the ingest machine. It is the zero value before Serve and after Close.
func (process *Server) GetIngestStatus() (status ingest.Status) {
	process.IngestHost.Call(func(now clock.Instant) { status = process.Machines.Ingest.GetStatus(now) })
	return status
}
