package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

// While a meeting is live, these files of the data directory have the deployment and the private keys in use. A backup omits names with a leading dot.
const runningDeploymentFileName, runningKeyFileName = ".running-deployment.yaml", ".running-server.key"

const pendingKeysMessage = "new server keys take effect once the meeting is not live; to exclude a stolen server now, retire it"

// restoreRunningKeys returns loaded with the keys that the server had if it stopped in a live meeting. pending is loaded if those differ, and otherwise nil.
func restoreRunningKeys(loaded *config.LoadedServer, logger *slog.Logger) (running, pending *config.LoadedServer) {
	running, err := loaded.LoadEarlierKeys(filepath.Join(loaded.DataDirectory, runningDeploymentFileName), filepath.Join(loaded.DataDirectory, runningKeyFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		logger.Warn("the keys of the last start are unusable; the server uses the configured ones", "error", err)
	case running != loaded:
		logger.Warn(pendingKeysMessage)
		return running, loaded
	}
	return loaded, nil
}

// maintainRunningKeys keeps the files that restoreRunningKeys reads for as long as the meeting is live.
func (process *Server) maintainRunningKeys(ctx context.Context) {
	for isKnown, wasLive := false, false; timeutil.SleepUnlessDone(ctx, selectionPollInterval); {
		snapshot := process.getMeetingControl()
		if snapshot == nil || isKnown && wasLive == (snapshot.Phase == control.Live) {
			continue
		}
		isKnown, wasLive = true, snapshot.Phase == control.Live
		if err := process.mode.updateRunningKeys(wasLive); err != nil {
			process.Logger.Warn("the copy of the keys in use was not updated", "error", err)
		}
	}
}

func (mode serverMode) updateRunningKeys(isLive bool) (err error) {
	for name, encodeFile := range map[string]func() ([]byte, error){
		runningDeploymentFileName: mode.configured.Deployment.Encode, runningKeyFileName: mode.configured.EncodeKeyFile,
	} {
		if !isLive {
			err = errors.Join(err, mode.directoryLock.RemoveFile(name))
			continue
		}
		data, encodeError := encodeFile()
		if encodeError != nil {
			return encodeError
		}
		err = errors.Join(err, mode.directoryLock.ReplaceFile(name, data))
	}
	return err
}

// startAwaitingKeyAdoption closes isAdopted once the other servers of some region use the keys of pending, which may be nil. This server has no
// link to them until it follows: it has missed the meeting's end, or its only sibling has started with an empty disk.
func (process *Server) startAwaitingKeyAdoption(ctx context.Context, pending *config.LoadedServer) (isAdopted <-chan struct{}, stop func()) {
	done := make(chan struct{})
	return done, startTask(ctx, func(ctx context.Context) {
		hasAdopted := func(region deployment.Region) bool { return process.hasAdoptedKeys(ctx, region, pending) }
		for pending != nil && timeutil.SleepUnlessDone(ctx, siblingKeyPollInterval) {
			if slices.ContainsFunc(pending.Deployment.Regions, hasAdopted) {
				close(done)
				return
			}
		}
	})
}

// hasAdoptedKeys reports whether another server of region answers, and all that do publish the keys of pending.
func (process *Server) hasAdoptedKeys(ctx context.Context, region deployment.Region, pending *config.LoadedServer) (hasAdopted bool) {
	for _, server := range region.IterateServers() {
		if server.Name == pending.Name {
			continue
		}
		requestCtx, cancel := context.WithTimeout(ctx, lockProbeTimeout)
		published, err := config.FetchDeployment(requestCtx, process.console.HTTPClient, server.URL)
		cancel()
		if err != nil {
			continue
		}
		if hasAdopted = pending.HasServerKeys(published); !hasAdopted {
			break
		}
	}
	return hasAdopted
}

// canChangeKeys reports whether the meeting is known not to be live. Servers have no link while their keys differ.
func (process *Server) canChangeKeys() bool {
	snapshot := process.getMeetingControl()
	return snapshot != nil && snapshot.Phase != control.Live
}

// getPublishedRegions returns the servers and keys that participants should use.
func (process *Server) getPublishedRegions() []deployment.Region {
	return process.mode.siblingKeys.applyOverrides(process.mode.meeting.Deployment.Regions)
}
