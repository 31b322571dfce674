package daemon

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/subnet"
)

const (
	// reopeningHeader is in the answers of ReadinessPath while the server drains, or holds its region's lock on reopening.
	reopeningHeader = "Meshrelay-Reopening"
	// lockPollInterval is how often a server that waits for the lock asks its siblings.
	lockPollInterval = 100 * time.Millisecond
	// A sibling that does not answer within lockProbeTimeout is asked once more after lockProbeRetryDelay, which exceeds the time
	// for which a reopening server has no listener.
	lockProbeTimeout, lockProbeRetryDelay = time.Second, time.Second
	// A reopened server holds the lock for minLockDuration, in which attendees take it as their backup again, and up to
	// maxLockDuration while it is not ready.
	minLockDuration, maxLockDuration = 4 * time.Second, 30 * time.Second
	// departureTimeout is how long a server waits for one that the new deployment excludes to leave by itself.
	departureTimeout = 30 * time.Second
	// keyChangeDelay lets all servers learn of the meeting's end, and seal it, while they still have links.
	keyChangeDelay = 3 * time.Second
)

// GetSubnets returns the subnet map in effect, or nil.
func (process *Server) GetSubnets() *subnet.Map { return process.subnets.Load() }

// applyReload puts the subnet map of reloaded into effect, and updates the configuration and credentials of mode, which the next
// Server runs. needsReopening is true if the configuration differs in more than the map, or a secret of sign-in has changed.
// Without canChangeKeys, all servers keep their keys, and mode.pendingReload gets the new ones.
func (process *Server) applyReload(mode *serverMode, reloaded *config.LoadedServer, canChangeKeys bool) (needsReopening bool) {
	credentials := mode.credentials
	merged, deferredKeys, err := mode.configured.MergeReload(reloaded)
	next := merged
	if err == nil {
		if !canChangeKeys {
			next = mode.configured.KeepServerKeys(merged)
		}
		compared := *mode.configured
		compared.Subnets, compared.SubnetMapFile = next.Subnets, next.SubnetMapFile
		if needsReopening = !reflect.DeepEqual(&compared, next) || credentials.hasOutdatedSecrets(next, process.Logger); needsReopening {
			credentials, err = loadCredentials(next, process.Logger)
		}
	}
	if err != nil {
		process.Logger.Error("configuration was not reloaded; the server keeps the previous one", "error", err)
		return false
	}
	mode.configured, mode.credentials, mode.pendingReload = next, credentials, nil
	if next != merged {
		mode.pendingReload = merged
		process.Logger.Warn(pendingKeysMessage)
	}
	process.subnets.Store(next.Subnets)
	process.Machines.SetSubnets(process.mode.applyDisabledSites(next.Subnets))
	process.Logger.Info("configuration reloaded", "subnet_map_file", next.SubnetMapFile, "needs_reopening", needsReopening)
	if len(deferredKeys) > 0 {
		process.Logger.Warn("some changes take effect only when the server is restarted", "keys", deferredKeys)
	}
	return needsReopening
}

// holdsReopeningLock reports whether the siblings must not drain now.
func (process *Server) holdsReopeningLock(isReady bool) bool {
	uptime := time.Since(process.openTime)
	// After a change of keys, readiness can depend on the reopening of a sibling, which needs the lock.
	isSettling := process.mode.isReopened && (uptime < minLockDuration || !isReady && !process.mode.hasNewKeys && uptime < maxLockDuration)
	return isSettling || process.claimsLock.Load() || process.isDraining.Load() || process.mode.processState.MayDrain()
}

// startAwaitingReopening runs awaitReopening until stop is called. isDue is closed once that returns true.
func (process *Server) startAwaitingReopening(ctx context.Context, next *config.LoadedServer) (isDue <-chan struct{}, stop func()) {
	done := make(chan struct{})
	return done, startTask(ctx, func(ctx context.Context) {
		if process.awaitReopening(ctx, next) {
			close(done)
		}
	})
}

// awaitReopening returns true once the server may drain and open with next, or false when ctx ends. A region's servers reopen one at
// a time, by Burns's algorithm: a claim yields to one with a lower index, and then waits out those with a higher one.
func (process *Server) awaitReopening(ctx context.Context, next *config.LoadedServer) bool {
	process.claimsLock.Store(false)
	process.awaitDepartures(ctx, next.Deployment)
	if process.mode.configured.KeepServerKeys(next) != next {
		timeutil.SleepUnlessDone(ctx, keyChangeDelay)
	}
	servers, ownIndex := next.Deployment.Regions[next.ID.Region].Servers, next.ID.Index
	for ; ctx.Err() == nil; timeutil.SleepUnlessDone(ctx, lockPollInterval) {
		process.claimsLock.Store(false)
		if process.isLockHeld(ctx, servers[:ownIndex]) {
			continue
		}
		process.claimsLock.Store(true)
		if process.isLockHeld(ctx, servers[:ownIndex]) {
			continue
		}
		for ctx.Err() == nil && process.isLockHeld(ctx, servers[ownIndex+1:]) {
			timeutil.SleepUnlessDone(ctx, lockPollInterval)
		}
		break
	}
	return ctx.Err() == nil
}

// awaitDepartures waits for the servers that next lacks to stop. Their attendees would lose the media without a drain.
func (process *Server) awaitDepartures(ctx context.Context, next *config.Deployment) {
	ctx, cancel := context.WithTimeout(ctx, departureTimeout)
	defer cancel()
	for hasLogged := false; ; hasLogged = true {
		var names []string
		for _, peer := range process.GetIngestStatus().Peers {
			server := process.Config.Deployment.GetServer(peer.ID)
			if _, isListed := next.FindServer(server.Name); peer.IsReachable && !isListed {
				names = append(names, server.Name)
			}
		}
		if len(names) > 0 && !hasLogged {
			process.Logger.Warn("waiting for retired servers to stop", "peers", names, "timeout", departureTimeout)
		}
		if len(names) == 0 || !timeutil.SleepUnlessDone(ctx, lockPollInterval) {
			return
		}
	}
}

// isLockHeld reports whether one of siblings holds the lock. One that does not answer is down, and holds none.
func (process *Server) isLockHeld(ctx context.Context, siblings []deployment.Server) bool {
	return slices.ContainsFunc(siblings, func(sibling deployment.Server) bool {
		if sibling.IsVacant {
			return false
		}
		isHeld, err := process.probeLock(ctx, sibling.URL)
		if err != nil && timeutil.SleepUnlessDone(ctx, lockProbeRetryDelay) {
			isHeld, _ = process.probeLock(ctx, sibling.URL)
		}
		return isHeld
	})
}

func (process *Server) probeLock(ctx context.Context, serverURL string) (isHeld bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockProbeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, serverURL+ReadinessPath, nil)
	if err != nil {
		return false, err
	}
	response, err := process.console.HTTPClient.Do(request)
	if err != nil {
		return false, err
	}
	return response.Header.Get(reopeningHeader) != "", errors.Join(httpapi.CheckUpstream(response), response.Body.Close())
}
