package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/app/version"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/server"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/server/subnet"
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

// The results of Serve after a drain that an operator asked for.
var (
	ErrStopRequested = errors.New("an operator stopped the server")
	// ErrRestartRequested is also a result of RunServer. The service manager should start the process again.
	ErrRestartRequested = errors.New("an operator asked for a restart of the server")
)

// Server is a server process: its machines, their hosts and its HTTP listeners.
type Server struct {
	Config *config.LoadedServer
	Logger *slog.Logger
	// Machines may be called only through the Post or Call method of the machine's host.
	Machines   *server.Server
	IngestHost *native.Host
	CellHosts  []*native.Host
	// Mux serves the server's URL. See mountRoutes.
	Mux *http.ServeMux

	mode            serverMode
	console         *console.Console
	monitor         *monitor.Monitor
	text            serverText
	handshakeDelays handshakeDelays
	replays         *replay.Library
	refiller        *archive.Refiller
	// getStoredTitle is readStoredTitle with a cache.
	getStoredTitle func() string
	overload       *overloadControl
	// viewerOutages has the direct viewers that are cut off or have left.
	viewerOutages viewerOutages
	// stopRequests receives an operator's request for a drain, as the result of Serve.
	stopRequests chan error
	services     []*httpService
	cleanups     []func()
	// tlsConfig is nil for plain HTTP.
	tlsConfig  *tls.Config
	webRTCPort uint16
	isDraining atomic.Bool
	// isLastToLeave is true if all servers close at once, so that a drain has nowhere to move participants.
	isLastToLeave atomic.Bool
	// earlierLogMutex serializes the writes of the logs of other meetings.
	earlierLogMutex sync.Mutex
	// damagedLogCount counts those that were found damaged.
	damagedLogCount atomic.Uint64
	// claimsLock is true from the server's claim to its region's lock on reopening.
	claimsLock atomic.Bool
	openTime   time.Time
	// subnets is the map in effect. Config has the one of the start.
	subnets atomic.Pointer[subnet.Map]
}

// openServer binds all of a server's addresses, opens its data directory and constructs its machines.
// The caller calls Serve, and then Close.
func openServer(ctx context.Context, mode serverMode, logger *slog.Logger) (*Server, error) {
	process := &Server{
		Config: mode.getConfig(), Logger: logger.With("server", mode.meeting.Name), Mux: http.NewServeMux(), mode: mode, openTime: time.Now(),
		stopRequests: make(chan error, 1), overload: newOverloadControl(),
	}
	process.getStoredTitle = cacheResult(process.readStoredTitle)
	process.subnets.Store(process.Config.Subnets)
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
	process.tlsConfig, certificateBytes = newServerTLSConfig(process.mode.credentials.certificates)
	process.IngestHost, err = native.OpenHost(native.HostConfig{
		ListenAddress: loaded.Listen.Ingest, IsServer: true, DataDirectory: loaded.DataDirectory,
		DirectoryLock: process.mode.getDirectoryLock(),
		PollInterval:  ingestPollInterval, Logger: process.Logger,
	})
	if err != nil {
		return err
	}
	process.AddCleanup(process.IngestHost.Close)
	var cellEnvironments []node.Environment
	for shard, address := range loaded.Listen.Cells {
		host, err := native.OpenHost(native.HostConfig{
			ListenAddress: address, IsServer: true, PollInterval: cellPollInterval, PollsStreams: true, Logger: process.Logger.With("shard", shard),
		})
		if err != nil {
			return err
		}
		process.AddCleanup(host.Close)
		process.CellHosts, cellEnvironments = append(process.CellHosts, host), append(cellEnvironments, host.GetEnvironment())
	}
	restore, err := readRestoreRecord(loaded.DataDirectory)
	if err != nil {
		process.Logger.Error("the record of this directory's restore is unreadable, so a meeting that its backup lacked can be sealed as whole", "error", err)
	}
	process.Machines = server.New(native.ReadClock(), server.Config{
		Deployment: loaded.GetDeploymentView(), ID: loaded.ID, Secrets: loaded.Secrets, CertificateBytes: certificateBytes,
		Settings: loaded.Deployment.Settings, Meeting: loaded.Deployment.Meeting, StartLive: loaded.StartLive,
		Subnets:         process.mode.applyDisabledSites(loaded.Subnets),
		FindGuestSigner: process.findGuestSigner, Restore: restore, HasNewDirectory: process.mode.hasNewDirectory, RewindDisk: process.openRewindDisk(),
		CoreCount: runtime.GOMAXPROCS(0), StartPolicy: loaded.StartPolicy, Selection: process.mode.selection, Handover: process.mode.getHandover(),
	}, process.IngestHost.GetEnvironment(), cellEnvironments)
	return nil
}

func (process *Server) openListeners(ctx context.Context) error {
	tlsConfig := paceHandshakes(process.tlsConfig, process.handshakeDelays.wrapReserver(process.Machines.ReserveHandshake))
	if tlsConfig != nil {
		process.overload.queueHandshakes(tlsConfig)
	}
	if err := process.openListener(ctx, process.Config.Listen.HTTP, process.overload.wrapHandler(process.refuseWritesIfLeaving(process.getHandler())), tlsConfig); err != nil || process.Config.Listen.Metrics == "" {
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
	process.startText(ctx)
	process.AddCleanup(startTask(ctx, process.monitor.Run))
	process.AddCleanup(startTask(ctx, process.replays.Run))
	process.AddCleanup(startTask(ctx, process.runRebroadcast))
	for _, service := range process.services {
		service.startServing(fail)
	}
	process.Logger.Info("server started", "version", version.GetVersion(), "meeting", process.Config.Deployment.Meeting,
		"url", process.Config.Deployment.GetServer(process.Config.ID).URL, "data_directory", process.Config.DataDirectory)
	var err error
	select {
	case err = <-process.stopRequests:
	case <-serveCtx.Done():
		err = getFailure(ctx, serveCtx)
	}
	process.drainServer(drainTimeout)
	return err
}

func getStopResult(shouldRestart bool) error {
	if shouldRestart {
		return ErrRestartRequested
	}
	return ErrStopRequested
}

func (process *Server) requestStop(shouldRestart bool) {
	select {
	case process.stopRequests <- getStopResult(shouldRestart):
	default:
	}
}

func (process *Server) drainServer(timeout time.Duration) {
	if process.isLastToLeave.Load() {
		timeout = min(timeout, ingestHandoverDuration)
	}
	process.Logger.Info("server is draining", "timeout", timeout)
	process.isDraining.Store(true)
	process.Machines.Drain()
	if !process.isLastToLeave.Load() { // A stalled disk would lose the figures since the last save.
		defer startTask(context.Background(), process.console.HandOverParts)()
	}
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
