package daemon

import (
	"context"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock/timeutil"
)

const (
	// keyStepTimeout bounds the wait for the other servers to complete a step of config.LoadedServer.LimitKeyChanges.
	keyStepTimeout      = time.Minute
	keyStepPollInterval = time.Second
	// keyStepDelay follows that wait. It lets a participant fetch the new keys from the server that reopened last.
	keyStepDelay = 12 * time.Second
)

// startAwaitingKeyStep closes isDue once the next server's keys may be replaced. Without pending keys, isDue is nil.
func (process *Server) startAwaitingKeyStep(ctx context.Context) (isDue <-chan struct{}, stop func()) {
	if process.mode.pendingReload == nil {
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

// awaitKeyStepOfPeers waits while a server publishes more old keys than this one. One that fails to answer twice in a row is down.
func (process *Server) awaitKeyStepOfPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keyStepTimeout)
	defer cancel()
	target := process.mode.pendingReload.Deployment
	oldKeyCount := len(target.ListRekeyedServers(process.mode.configured.Deployment))
	for _, serverURL := range target.GetServerURLs() {
		for failureCount := 0; failureCount < 2; timeutil.SleepUnlessDone(ctx, keyStepPollInterval) {
			requestCtx, cancelRequest := context.WithTimeout(ctx, lockProbeTimeout)
			published, err := config.FetchDeployment(requestCtx, process.console.HTTPClient, serverURL)
			cancelRequest()
			if failureCount++; err != nil {
				continue
			}
			if failureCount = 0; len(target.ListRekeyedServers(published)) <= oldKeyCount {
				break
			}
		}
	}
}
