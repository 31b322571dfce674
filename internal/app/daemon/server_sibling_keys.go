package daemon

import (
	"context"
	"log/slog"
	"net/http"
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
	// firstKeyPollTimeout bounds how long an unresponsive sibling delays the start of a server.
	firstKeyPollTimeout = 250 * time.Millisecond
)

// siblingKeyWatch tracks the keys that the siblings of a newly started server use. With an empty disk in a key replacement it has only
// the new keys, with which participants could not connect to the siblings before the meeting's end.
type siblingKeyWatch struct {
	loaded *config.LoadedServer
	client *http.Client
	// responses has the region's servers as each sibling last published them. An entry outlasts that sibling's reopening.
	responses [][]deployment.Server
	// overrides maps the index of a sibling to its confirmed entry, if that has other keys than loaded.
	overrides atomic.Pointer[map[int]deployment.Server]
}

// startSiblingKeyWatch polls until no sibling publishes other keys than loaded, and at most for siblingKeyWatchTimeout.
func startSiblingKeyWatch(ctx context.Context, mode serverMode, logger *slog.Logger) (watch *siblingKeyWatch, stop func()) {
	loaded, client := mode.configured, mode.credentials.peerTrust.NewClient()
	watch = &siblingKeyWatch{loaded: loaded, client: client}
	watch.responses = make([][]deployment.Server, len(watch.getConfiguredServers()))
	watch.overrides.Store(new(map[int]deployment.Server))
	firstPoll, finishFirstPoll := context.WithTimeout(ctx, firstKeyPollTimeout)
	defer finishFirstPoll()
	stop = startTask(ctx, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, siblingKeyWatchTimeout)
		defer cancel()
		defer watch.overrides.Store(new(map[int]deployment.Server))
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

// pollSiblings updates overrides, and reports whether any response has another key for a sibling than loaded. An override needs
// the responses of the key's owner and of a second server, so a compromised server cannot keep its own old key trusted.
func (watch *siblingKeyWatch) pollSiblings(ctx context.Context) (hasOtherKeys bool) {
	watch.fetchResponses(ctx)
	overrides := make(map[int]deployment.Server)
	for index, configured := range watch.getConfiguredServers() {
		for publisherIndex, servers := range watch.responses {
			if !watch.isSibling(index) || index >= len(servers) || servers[index].Name != configured.Name || hasSameKeys(servers[index], configured) {
				continue
			}
			ownerResponse := watch.responses[index]
			hasOtherKeys = true
			if publisherIndex != index && index < len(ownerResponse) && hasSameKeys(ownerResponse[index], servers[index]) {
				overrides[index] = servers[index]
			}
		}
	}
	watch.overrides.Store(&overrides)
	return hasOtherKeys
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
		watch.responses[index] = published.Regions[watch.loaded.ID.Region].Servers
	}
}

// applyOverrides returns regions with the confirmed keys, except where a reload has changed a key since the start. watch may be nil.
func (watch *siblingKeyWatch) applyOverrides(regions []deployment.Region) []deployment.Region {
	if watch == nil {
		return regions
	}
	regionIndex := watch.loaded.ID.Region
	for index, confirmed := range *watch.overrides.Load() {
		if servers := slices.Clone(regions[regionIndex].Servers); index < len(servers) && hasSameKeys(servers[index], watch.getConfiguredServers()[index]) {
			servers[index].StaticKey, servers[index].SigningKey = confirmed.StaticKey, confirmed.SigningKey
			regions = slices.Clone(regions)
			regions[regionIndex].Servers = servers
		}
	}
	return regions
}

func hasSameKeys(first, second deployment.Server) bool {
	return first.StaticKey == second.StaticKey && first.SigningKey.Equal(second.SigningKey)
}
