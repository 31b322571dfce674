package daemon

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// keyStepTimeout bounds the wait for the other servers to complete a step of config.LoadedServer.LimitKeyChanges.
	keyStepTimeout      = time.Minute
	keyStepPollInterval = time.Second
	// keyStepDelay follows that wait. It lets a participant fetch the new keys from the server that reopened last.
	keyStepDelay = 12 * time.Second
	// keyStepFileName is the file of the data directory that has the deployment in effect while steps are pending.
	keyStepFileName = "key-step.yaml"
)

func (mode serverMode) getKeyStepPath() string {
	return filepath.Join(mode.configured.DataDirectory, keyStepFileName)
}

// storeKeyStep writes running to keyStepFileName if steps are pending, and otherwise removes that file.
func (mode serverMode) storeKeyStep(running *config.Deployment, logger *slog.Logger) {
	if mode.pendingReload == nil {
		mode.removeKeyStep(logger)
		return
	}
	encoded, err := running.Encode()
	if err == nil {
		err = mode.directoryLock.ReplaceFile(keyStepFileName, encoded)
	}
	if err != nil {
		logger.Warn("the key step was not stored; do not restart the server before the last step", "error", err)
	}
}

func (mode serverMode) removeKeyStep(logger *slog.Logger) {
	if err := os.Remove(mode.getKeyStepPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the file of a completed key replacement was not removed", "error", err)
	}
}

// listLastRekeyedServers returns the servers whose keys have changed since beforeKeyStep.
func (mode serverMode) listLastRekeyedServers() []deployment.ServerID {
	if mode.beforeKeyStep == nil {
		return nil
	}
	return mode.beforeKeyStep.ListRekeyedServers(mode.configured.Deployment)
}

// hasReplacedKey reports whether published still has a key that the last step replaced.
func (mode serverMode) hasReplacedKey(published *config.Deployment) bool {
	return slices.ContainsFunc(mode.listLastRekeyedServers(), func(id deployment.ServerID) bool {
		return !slices.Contains(mode.beforeKeyStep.ListRekeyedServers(published), id)
	})
}

// startAwaitingKeyStep closes isDue once the next server's keys may be replaced, which a later reload may request too.
// Without a recent or pending change of keys, isDue is nil.
func (process *Server) startAwaitingKeyStep(ctx context.Context) (isDue <-chan struct{}, stop func()) {
	if process.mode.pendingReload == nil && process.mode.beforeKeyStep == nil {
		return nil, func() {}
	}
	done := make(chan struct{})
	return done, startTask(ctx, func(ctx context.Context) {
		process.awaitKeyStepOfPeers(ctx)
		if timeutil.SleepUnlessDone(ctx, keyStepDelay) {
			close(done)
		}
	})
}

// awaitKeyStepOfPeers waits while a server reopens, or lacks the last step and publishes more old keys than this one.
// One that fails to answer twice in a row is down.
func (process *Server) awaitKeyStepOfPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keyStepTimeout)
	defer cancel()
	target := cmp.Or(process.mode.pendingReload, process.mode.configured).Deployment
	// The key of the last step counts as new even if a pending step replaces it again.
	oldKeyCount := len(slices.DeleteFunc(process.mode.configured.Deployment.ListRekeyedServers(target), func(id deployment.ServerID) bool {
		return slices.Contains(process.mode.listLastRekeyedServers(), id)
	}))
	for _, serverURL := range target.GetServerURLs() {
		for failureCount := 0; failureCount < 2; timeutil.SleepUnlessDone(ctx, keyStepPollInterval) {
			requestCtx, cancelRequest := context.WithTimeout(ctx, lockProbeTimeout)
			published, err := config.FetchDeployment(requestCtx, process.console.HTTPClient, serverURL)
			cancelRequest()
			if failureCount++; err != nil {
				continue
			}
			if failureCount = 0; len(target.ListRekeyedServers(published)) > oldKeyCount && process.mode.hasReplacedKey(published) {
				continue
			}
			if isHeld, err := process.probeLock(ctx, serverURL); err == nil && !isHeld {
				break
			}
		}
	}
}

// announceNextKeys publishes the servers of next before the reopening, if only siblings have new keys. This server may be the last
// one whose key the participants know, and they need another during its drain.
func (process *Server) announceNextKeys(next *config.LoadedServer) {
	current := process.mode.meeting.Deployment
	isInRegion := func(id deployment.ServerID) bool { return id.Region == next.ID.Region }
	var published *config.Deployment
	var notice wire.KeyNotice
	if slices.ContainsFunc(current.ListRekeyedServers(next.Deployment), isInRegion) && reflect.DeepEqual(current.GetServer(next.ID), next.Deployment.GetServer(next.ID)) {
		published, notice = next.Deployment, wire.KeyNotice(next.Deployment.Regions[next.ID.Region].GetKeyDigest())
	}
	process.nextDeployment.Store(published)
	process.Machines.SetKeyNotice(notice)
}

// getPublishedRegions returns the servers and keys that participants should use.
func (process *Server) getPublishedRegions() []deployment.Region {
	return process.mode.siblingKeys.applyOverrides(cmp.Or(process.nextDeployment.Load(), process.mode.meeting.Deployment).Regions)
}
