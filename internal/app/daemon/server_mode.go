package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/server/subnet"
)

// rehearsalDirectoryName is the subdirectory of the data directory that holds a rehearsal's recording
// while it runs.
const rehearsalDirectoryName = "rehearsal"

// selectionPollInterval is how often a server looks whether another meeting or a rehearsal was started.
const selectionPollInterval = 100 * time.Millisecond

var errNotOpened = errors.New("open the server")

// serverMode is what a Server runs: the meeting, or a rehearsal instead of it.
type serverMode struct {
	// configured is what the files say, and meeting is the same with the selected meeting.
	configured, meeting *config.LoadedServer
	credentials         *serverCredentials
	// pendingReload is what the files say if configured still has some old keys, and otherwise nil.
	pendingReload *config.LoadedServer
	// membership, siblingKeys, siblingText, directoryLock and processState are the same in all modes of a process.
	membership    *membershipKeeper
	siblingText   *textlog.SiblingHoldings
	siblingKeys   *siblingKeyWatch
	directoryLock *native.DirectoryLock
	processState  *console.ProcessState
	// identity is that of the meeting's data directory.
	identity segment.Identity
	// hasNewDirectory is true for the first Server on that directory.
	hasNewDirectory bool
	// rehearsal is nil for the meeting. meetingControl and meetingRecording are the meeting's state before the rehearsal.
	rehearsal        *console.Rehearsal
	meetingControl   *control.Snapshot
	meetingRecording store.Status
	selection        control.Selection
	// handover is nil until a Server of the process has caught up.
	handover *control.Handover
	// recordingHandover is from the last Server that ran a meeting.
	recordingHandover *store.Handover
	// isReopened is true if the previous Server ran the same meeting with another configuration, and wasCaughtUp if it had also caught up.
	isReopened, wasCaughtUp bool
	// hasNewKeys is true if the previous Server had other keys for some server.
	hasNewKeys bool
}

func (mode serverMode) getRehearsalDirectory() string {
	return filepath.Join(mode.meeting.DataDirectory, rehearsalDirectoryName)
}

// getHandover returns nil for a rehearsal, which shares no state with the meeting.
func (mode serverMode) getHandover() *control.Handover {
	if mode.rehearsal != nil {
		return nil
	}
	return mode.handover
}

// getDirectoryLock returns nil for a rehearsal, whose host locks its own directory.
func (mode serverMode) getDirectoryLock() *native.DirectoryLock {
	if mode.rehearsal != nil {
		return nil
	}
	return mode.directoryLock
}

// applyDisabledSites returns the subnet map of the machines. A rehearsal lacks the meeting's control log, so its map has the
// sites whose peering a producer has turned off.
func (mode serverMode) applyDisabledSites(subnets *subnet.Map) *subnet.Map {
	if mode.rehearsal == nil {
		return subnets
	}
	return subnets.DisablePeering(mode.meetingControl.GetDisabledSites())
}

// getConfig returns the configuration of the machines.
func (mode serverMode) getConfig() *config.LoadedServer {
	derived := *mode.meeting
	derived.HasCaughtUpBefore = hasFile(filepath.Join(derived.DataDirectory, currentMarkerName))
	if mode.wasCaughtUp {
		derived.StartPolicy = control.SkipCatchUp
	} else if mode.handover != nil {
		derived.StartPolicy = control.AwaitCatchUp // Only the first start is forced.
	}
	if mode.rehearsal == nil {
		return &derived
	}
	derived.Deployment = mode.rehearsal.GetIdentity().DeriveDeployment(derived.Deployment)
	derived.DataDirectory, derived.StartLive = mode.getRehearsalDirectory(), true
	derived.StartPolicy = control.SkipCatchUp
	return &derived
}

// ServerOptions is the input of RunServer besides the configuration.
type ServerOptions struct {
	DrainTimeout time.Duration
	// Reloads receives the configuration each time that its files were read again. It may be nil.
	Reloads <-chan *config.LoadedServer

	// isServing is true from the start of a Server to the end of its drain.
	isServing *atomic.Bool
}

// RunServer serves the meeting until ctx ends, and then drains for at most options.DrainTimeout. For another
// meeting, a rehearsal or a changed configuration it closes the server, and opens a new one on the same addresses.
func RunServer(ctx context.Context, loaded *config.LoadedServer, options ServerOptions, logger *slog.Logger) error {
	mode := serverMode{configured: loaded, processState: &console.ProcessState{}, siblingText: &textlog.SiblingHoldings{}}
	err := runWithExitTimeout(ctx, mode.processState, logger, func(isServing *atomic.Bool) error {
		options.isServing = isServing
		return runServerModes(ctx, mode, options, logger)
	})
	if errors.Is(err, ErrStopRequested) {
		return nil
	}
	return err
}

func runServerModes(ctx context.Context, mode serverMode, options ServerOptions, logger *slog.Logger) (err error) {
	loaded := mode.configured
	if mode.directoryLock, err = native.AcquireDirectoryLock(loaded.DataDirectory); err != nil {
		return err
	}
	defer mode.directoryLock.Release()
	ctx, stopServer := context.WithCancel(ctx)
	defer stopServer()
	if mode.membership, loaded = openMembership(loaded, mode.directoryLock, stopServer, logger.With("server", loaded.Name)); ctx.Err() != nil {
		return nil
	}
	fileReloads := options.Reloads
	mode.configured, options.Reloads = loaded, mode.membership.reloads
	defer startTask(ctx, func(ctx context.Context) { mode.membership.forwardReloads(ctx, fileReloads) })()
	certificateOrders, err := startACME(ctx, loaded, mode.directoryLock, logger.With("server", loaded.Name))
	defer certificateOrders.stop()
	if err != nil || ctx.Err() != nil {
		return err
	}
	if mode.credentials, err = loadCredentials(loaded, logger.With("server", loaded.Name)); err != nil {
		return err
	}
	if mode.identity, mode.hasNewDirectory, err = claimDataDirectory(ctx, mode, logger.With("server", loaded.Name)); err != nil && ctx.Err() == nil {
		return err
	}
	storeConfigPath(mode, logger.With("server", loaded.Name))
	mode.configured, mode.pendingReload = restoreRunningKeys(loaded, logger.With("server", loaded.Name))
	var stopKeyWatch func()
	mode.siblingKeys, stopKeyWatch = startSiblingKeyWatch(ctx, mode, logger.With("server", loaded.Name))
	defer stopKeyWatch()
	if running := mode.siblingKeys.findRunningKeys(); running != nil && mode.pendingReload == nil {
		logger.Warn(pendingKeysMessage, "server", loaded.Name)
		mode.configured, mode.pendingReload = running, loaded
	}
	mode.selection = readSelection(loaded.DataDirectory)
	for usable := mode; ctx.Err() == nil; {
		if isStopping, shouldRestart := mode.processState.GetStopRequest(); isStopping {
			return getStopResult(shouldRestart)
		}
		certificateOrders.updateMembers(mode.configured)
		mode.meeting = selectMeeting(mode.configured, mode.selection)
		mode.identity = updateIdentity(mode.directoryLock, mode.meeting, mode.identity, logger)
		next, err := runServerMode(ctx, mode, options, logger)
		switch {
		case errors.Is(err, errNotOpened) && mode.configured != usable.configured:
			logger.Error("the reloaded configuration is unusable; the server returns to the previous one", "error", err)
			previous := *usable.configured // The subnet map needs no reopening, so the latest one is in effect already.
			previous.Subnets, previous.SubnetMapFile = mode.configured.Subnets, mode.configured.SubnetMapFile
			usable.configured, mode.configured, mode.credentials, mode.pendingReload = &previous, &previous, usable.credentials, nil
			continue
		case errors.Is(err, ErrStopRequested), errors.Is(err, ErrRestartRequested), err != nil && mode.rehearsal == nil:
			return err
		case err != nil:
			logger.Error("rehearsal failed", "rehearsal", mode.rehearsal.ID, "error", err)
		}
		mode.processState.LeaveRehearsal(mode.rehearsal)
		// The listeners are closed, so no request changes this before the next Server serves.
		if next.rehearsal = mode.processState.GetRehearsal(); next.rehearsal == nil || next.meetingControl == nil {
			next.rehearsal, next.meetingControl = nil, nil
		}
		mode, usable = next, mode
	}
	return nil
}

func runServerMode(ctx context.Context, mode serverMode, options ServerOptions, logger *slog.Logger) (next serverMode, err error) {
	next = serverMode{
		configured: mode.configured, credentials: mode.credentials, directoryLock: mode.directoryLock, processState: mode.processState,
		identity: mode.identity, selection: mode.selection, handover: mode.handover, recordingHandover: mode.recordingHandover,
		pendingReload: mode.pendingReload, siblingKeys: mode.siblingKeys, siblingText: mode.siblingText, membership: mode.membership,
	}
	process, err := openServer(ctx, mode, logger)
	if err != nil {
		return next, fmt.Errorf("%w: %w", errNotOpened, err)
	}
	removeRehearsalFiles := func() {
		if err := os.RemoveAll(mode.getRehearsalDirectory()); err != nil {
			process.Logger.Warn("the recording of a rehearsal was not removed", "error", err)
		}
	}
	serveCtx, stopServing := context.WithCancel(ctx)
	defer stopServing()
	if mode.rehearsal == nil {
		removeRehearsalFiles() // They remain after a crash.
	} else {
		defer removeRehearsalFiles()
		defer time.AfterFunc(time.Until(mode.rehearsal.EndTime), stopServing).Stop()
		process.isLastToLeave.Store(true)
	}
	defer process.Close()
	var tasks sync.WaitGroup
	tasks.Go(func() { process.runSyntheticSpeakers(serveCtx) })
	tasks.Go(func() { process.maintainRunningKeys(serveCtx) })
	tasks.Go(func() { process.maintainDiskMarker(serveCtx) })
	tasks.Go(func() { process.pollMembership(serveCtx) })
	tasks.Go(func() {
		next = process.awaitNextMode(serveCtx, next, options.Reloads)
		stopServing()
	})
	options.isServing.Store(true)
	err = process.Serve(serveCtx, options.DrainTimeout)
	options.isServing.Store(false)
	stopServing()
	tasks.Wait()
	next.hasNewKeys = mode.configured.KeepServerKeys(next.configured) != next.configured
	status := process.GetIngestStatus()
	if process.IngestHost.Close(); mode.rehearsal == nil {
		next.meetingControl, next.meetingRecording = status.Control, status.Recording
		next.recordingHandover = process.Machines.Ingest.GetRecordingStore().GetHandover()
		handover := process.Machines.Ingest.GetHandover()
		next.handover, next.wasCaughtUp = cmp.Or(handover, next.handover), handover != nil && next.isReopened
	}
	return next, err
}

// awaitNextMode applies reloads until ctx ends or the server must be replaced. It returns next with their changes.
func (process *Server) awaitNextMode(ctx context.Context, next serverMode, reloads <-chan *config.LoadedServer) serverMode {
	ticker := time.NewTicker(selectionPollInterval)
	defer ticker.Stop()
	var reopening <-chan struct{}
	stopWaiting := func() {}
	keyAdoption, stopKeyPolls := process.startAwaitingKeyAdoption(ctx, next.pendingReload)
	defer func() { stopWaiting(); stopKeyPolls() }()
	handleReload := func(reloaded *config.LoadedServer, canChangeKeys bool) {
		switch {
		case !process.applyReload(&next, reloaded, canChangeKeys):
		case process.mode.rehearsal != nil: // Its end opens the new configuration, which may retire a stolen key.
			process.console.EndRehearsal(ctx, "the configuration has changed")
		default:
			stopWaiting()
			reopening, stopWaiting = process.startAwaitingReopening(ctx, next.configured)
		}
		stopKeyPolls()
		keyAdoption, stopKeyPolls = process.startAwaitingKeyAdoption(ctx, next.pendingReload)
	}
	applyPendingKeys := func() {
		pending := next.pendingReload
		next.pendingReload = nil
		handleReload(pending, true)
	}
	for {
		select {
		case <-ctx.Done():
			return next
		case <-keyAdoption:
			applyPendingKeys()
		case <-ticker.C:
			if next.pendingReload != nil && process.canChangeKeys() {
				applyPendingKeys()
			}
			if selection := process.getSelection(); selection.Supersedes(next.selection) {
				next.selection = selection
			}
			if selected := next.selection.Meeting; selected != "" && selected != process.mode.meeting.Deployment.Meeting {
				process.endSupersededMeeting(next.selection)
				process.isLastToLeave.Store(true)
				return next
			}
			if process.mode.processState.GetRehearsal() != process.mode.rehearsal {
				return next
			}
		case reloaded := <-reloads:
			handleReload(reloaded, process.canChangeKeys())
		case <-reopening:
			next.isReopened = true
			return next
		}
	}
}
