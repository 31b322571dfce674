package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/console"
	"example.com/meshrelay/internal/control"
)

// rehearsalDirectoryName is the subdirectory of the data directory that holds a rehearsal's recording
// while it runs.
const rehearsalDirectoryName = "rehearsal"

// serverMode is what a Server runs: the meeting, or a rehearsal instead of it.
type serverMode struct {
	meeting *config.LoadedServer
	// rehearsal is nil for the meeting. meetingControl is the meeting's state before the rehearsal.
	rehearsal      *console.Rehearsal
	meetingControl *control.Snapshot
}

func (mode serverMode) getRehearsalDirectory() string {
	return filepath.Join(mode.meeting.DataDirectory, rehearsalDirectoryName)
}

// getConfig returns the configuration of the machines.
func (mode serverMode) getConfig() *config.LoadedServer {
	if mode.rehearsal == nil {
		return mode.meeting
	}
	derived := *mode.meeting
	derived.Deployment = mode.rehearsal.GetIdentity().DeriveDeployment(derived.Deployment)
	derived.DataDirectory, derived.StartLive = mode.getRehearsalDirectory(), true
	return &derived
}

// RunServer serves the meeting until ctx ends, and then drains for at most drainTimeout. For a rehearsal
// it closes the server and opens another on the same addresses, which shares no state with the meeting.
func RunServer(ctx context.Context, loaded *config.LoadedServer, drainTimeout time.Duration, logger *slog.Logger) error {
	for mode := (serverMode{meeting: loaded}); ctx.Err() == nil; {
		next, err := runServerMode(ctx, mode, drainTimeout, logger)
		switch {
		case errors.Is(err, ErrStopRequested):
			return nil
		case err != nil && mode.rehearsal == nil:
			return err
		case err != nil:
			logger.Error("rehearsal failed", "rehearsal", mode.rehearsal.ID, "error", err)
		}
		mode = next
	}
	return nil
}

func runServerMode(ctx context.Context, mode serverMode, drainTimeout time.Duration, logger *slog.Logger) (next serverMode, err error) {
	next = serverMode{meeting: mode.meeting}
	process, err := openServer(ctx, mode, logger)
	if err != nil {
		return next, err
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
		drainTimeout = min(drainTimeout, ingestHandoverDuration) // No server remains to move to.
	}
	defer process.Close()
	var tasks sync.WaitGroup
	tasks.Go(func() { process.runSyntheticSpeakers(serveCtx) })
	tasks.Go(func() {
		select {
		case <-serveCtx.Done():
		case next.rehearsal = <-process.switches:
			next.meetingControl = process.GetIngestStatus().Control
			stopServing()
		}
	})
	err = process.Serve(serveCtx, drainTimeout)
	stopServing()
	tasks.Wait()
	return next, err
}

func (process *Server) requestSwitch(rehearsal *console.Rehearsal) {
	select {
	case process.switches <- rehearsal:
	default:
	}
}
