package daemon

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	siblingKeyPollInterval = time.Second
	// siblingKeyWatchTimeout exceeds the length of a meeting. It bounds how long two stolen servers can confirm each other's keys.
	siblingKeyWatchTimeout = 12 * time.Hour
	// firstKeyPollTimeout bounds how long an unresponsive sibling delays the restart of a server in a live meeting.
	firstKeyPollTimeout = 250 * time.Millisecond
)

// siblingKeyWatch tracks the keys that the siblings of a newly started server use. With an empty disk in a key replacement it has only
// the new keys, with which neither it nor participants could connect to the rekeyed servers before the meeting's end.
type siblingKeyWatch struct {
	loaded *config.LoadedServer
	client *http.Client
	// responses has the deployment as each sibling last published it, or nil. An entry outlasts that sibling's reopening.
	responses []*config.Deployment
	// ownerEntries has the entry that each server of another region last published for itself.
	ownerEntries map[deployment.ServerID]deployment.Server
	// overrides maps another server to its confirmed entry, if that has other keys than loaded.
	overrides atomic.Pointer[map[deployment.ServerID]deployment.Server]
	// isOwnKeyPending is true if a sibling has published other keys for this server than loaded has.
	isOwnKeyPending atomic.Bool
}

// startSiblingKeyWatch polls until no sibling publishes other keys than loaded, and at most for siblingKeyWatchTimeout.
func startSiblingKeyWatch(ctx context.Context, mode serverMode, logger *slog.Logger) (watch *siblingKeyWatch, stop func()) {
	loaded, client := mode.configured, mode.credentials.peerTrust.NewClient()
	watch = &siblingKeyWatch{loaded: loaded, client: client, ownerEntries: map[deployment.ServerID]deployment.Server{}}
	watch.responses = make([]*config.Deployment, len(watch.getConfiguredServers()))
	watch.overrides.Store(new(map[deployment.ServerID]deployment.Server))
	timeout := firstKeyPollTimeout
	if _, err := os.Stat(filepath.Join(loaded.DataDirectory, runningDeploymentFileName)); err != nil {
		timeout += lockProbeTimeout // Only the first poll can tell the keys for its own links.
	}
	firstPoll, finishFirstPoll := context.WithTimeout(ctx, timeout)
	defer finishFirstPoll()
	stop = startTask(ctx, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, siblingKeyWatchTimeout)
		defer cancel()
		defer watch.overrides.Store(new(map[deployment.ServerID]deployment.Server))
		defer client.CloseIdleConnections()
		hasOtherKeys := watch.pollSiblings(ctx)
		if finishFirstPoll(); hasOtherKeys {
			logger.Warn("the region uses other server keys than the deployment file has; participants get those that two servers confirm")
		}
		for hasOtherKeys && timeutil.SleepUnlessDone(ctx, siblingKeyPollInterval) {
			hasOtherKeys = watch.pollSiblings(ctx)
		}
	})
	<-firstPoll.Done()
	return watch, stop
}

func (watch *siblingKeyWatch) getConfiguredServers() []deployment.Server {
	return watch.loaded.Deployment.Regions[watch.loaded.ID.Region].Servers
}

// pollSiblings updates overrides, and reports whether any response has another key for another server than loaded.
func (watch *siblingKeyWatch) pollSiblings(ctx context.Context) (hasOtherKeys bool) {
	watch.fetchResponses(ctx)
	overrides := make(map[deployment.ServerID]deployment.Server)
	for regionIndex, region := range watch.loaded.Deployment.Regions {
		for index, configured := range region.IterateServers() {
			id := deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)}
			entries := watch.listOtherEntries(configured)
			if id == watch.loaded.ID {
				watch.isOwnKeyPending.Store(len(entries) > 0)
				continue
			}
			hasOtherKeys = hasOtherKeys || len(entries) > 0
			if confirmed, isConfirmed := watch.findConfirmedEntry(id, entries); isConfirmed {
				overrides[id] = confirmed
			}
		}
	}
	watch.dropDisownedEntries(ctx, overrides)
	watch.overrides.Store(&overrides)
	return hasOtherKeys
}

// dropDisownedEntries removes from overrides the servers of other regions that do not publish those keys themselves. The siblings
// publish their own overrides, and would otherwise go on confirming each other's.
func (watch *siblingKeyWatch) dropDisownedEntries(ctx context.Context, overrides map[deployment.ServerID]deployment.Server) {
	ctx, cancel := context.WithTimeout(ctx, lockProbeTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for id := range overrides {
		if id.Region == watch.loaded.ID.Region {
			continue
		}
		requests.Go(func() {
			owner := watch.loaded.Deployment.GetServer(id)
			if published, err := config.FetchDeployment(ctx, watch.client, owner.URL); err == nil {
				if publishedID, isListed := published.FindServer(owner.Name); isListed {
					mutex.Lock()
					defer mutex.Unlock()
					watch.ownerEntries[id] = *published.GetServer(publishedID)
				}
			}
		})
	}
	requests.Wait()
	maps.DeleteFunc(overrides, func(id deployment.ServerID, confirmed deployment.Server) bool {
		return id.Region != watch.loaded.ID.Region && !hasSameKeys(watch.ownerEntries[id], confirmed)
	})
}

// listOtherEntries returns the published entries of a server that have other keys than configured, by the index of their publisher.
func (watch *siblingKeyWatch) listOtherEntries(configured *deployment.Server) map[int]deployment.Server {
	entries := map[int]deployment.Server{}
	for publisherIndex, published := range watch.responses {
		if published == nil {
			continue
		}
		if id, isListed := published.FindServer(configured.Name); isListed && !hasSameKeys(*published.GetServer(id), *configured) {
			entries[publisherIndex] = *published.GetServer(id)
		}
	}
	return entries
}

// findConfirmedEntry returns the one of entries that two siblings publish for the server id, so that a compromised server cannot keep
// its own old key trusted. If that server is a sibling, it must be one of the two.
func (watch *siblingKeyWatch) findConfirmedEntry(id deployment.ServerID, entries map[int]deployment.Server) (confirmed deployment.Server, isConfirmed bool) {
	for firstIndex, first := range entries {
		for secondIndex, second := range entries {
			if firstIndex != secondIndex && hasSameKeys(first, second) && (id.Region != watch.loaded.ID.Region || firstIndex == int(id.Index)) {
				return first, true
			}
		}
	}
	return confirmed, false
}

// findRunningKeys returns loaded with the confirmed keys. It is nil if there is none, or if the siblings lack this server's own new key.
func (watch *siblingKeyWatch) findRunningKeys() *config.LoadedServer {
	if len(*watch.overrides.Load()) == 0 || watch.isOwnKeyPending.Load() {
		return nil
	}
	running := new(*watch.loaded)
	running.Deployment = new(*running.Deployment)
	running.Deployment.Regions = watch.applyOverrides(running.Deployment.Regions)
	return running
}

func (watch *siblingKeyWatch) isSibling(index int) bool {
	return index != int(watch.loaded.ID.Index) && !watch.getConfiguredServers()[index].IsVacant
}

func (watch *siblingKeyWatch) fetchResponses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lockProbeTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for index, server := range watch.getConfiguredServers() {
		if !watch.isSibling(index) {
			continue
		}
		requests.Go(func() {
			if published, err := config.FetchDeployment(ctx, watch.client, server.URL); err == nil {
				watch.setResponse(index, published)
			}
		})
	}
	requests.Wait()
}

func (watch *siblingKeyWatch) setResponse(index int, published *config.Deployment) {
	if watch.loaded.Deployment.CheckSuccessor(published) == nil {
		watch.responses[index] = published
	}
}

// applyOverrides returns regions with the confirmed keys, except where a reload has changed a key since the start. watch may be nil.
func (watch *siblingKeyWatch) applyOverrides(regions []deployment.Region) []deployment.Region {
	if watch == nil {
		return regions
	}
	for id, confirmed := range *watch.overrides.Load() {
		if servers := slices.Clone(regions[id.Region].Servers); int(id.Index) < len(servers) && hasSameKeys(servers[id.Index], *watch.loaded.Deployment.GetServer(id)) {
			servers[id.Index].StaticKey, servers[id.Index].SigningKey = confirmed.StaticKey, confirmed.SigningKey
			regions = slices.Clone(regions)
			regions[id.Region].Servers = servers
		}
	}
	return regions
}

func hasSameKeys(first, second deployment.Server) bool {
	return first.StaticKey == second.StaticKey && first.SigningKey.Equal(second.SigningKey)
}
