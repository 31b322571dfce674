package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/speaker"
)

// speakerRefreshInterval is how often a speaker fetches the deployment. Speakers are few, and saving needs two known servers.
const speakerRefreshInterval = 10 * time.Second

// speakerRetryInterval replaces it while the speaker lacks a server, whose key may have changed. The next one reopens 5 s later.
const speakerRetryInterval = time.Second

// retirementCheckTimeout allows for a TLS handshake with another continent.
const retirementCheckTimeout = 2 * time.Second

// deploymentWatch keeps the servers of an agent's machine current.
type deploymentWatch struct {
	participant *Participant
	current     atomic.Pointer[config.Deployment]
	// serverOffset selects the server that fetchSuccessor asks first. It starts at random, which spreads the agents.
	serverOffset int
	// interval is the time between two calls of isDue, which may be nil. isDue and apply run in the machine's context.
	interval time.Duration
	isDue    func(now clock.Instant) bool
	apply    func(now clock.Instant, servers *deployment.Deployment)
	// checkRegion, which may be nil, precedes each fetch.
	checkRegion func(ctx context.Context)
}

func newDeploymentWatch(participant *Participant) *deploymentWatch {
	watch := &deploymentWatch{participant: participant, serverOffset: rand.IntN(math.MaxInt16)}
	watch.current.Store(participant.Deployment)
	return watch
}

// followSpeaker makes the watch that of machine.
func (watch *deploymentWatch) followSpeaker(machine *speaker.Speaker) {
	fetchTime := native.ReadClock()
	watch.interval, watch.apply = speakerRetryInterval, machine.SetDeployment
	watch.isDue = func(now clock.Instant) bool {
		serverCount := watch.current.Load().Regions[watch.participant.Region].CountServers()
		if machine.GetStatus(now).ConnectedServerCount >= serverCount && now.Sub(fetchTime) < speakerRefreshInterval {
			return false
		}
		fetchTime = now
		return true
	}
}

// fetchSuccessor returns the deployment of the servers of current in turn, if possible in the participant's region. A retired server that
// still runs publishes its old deployment for ever, so the link's server comes last. No server can bring a retired one back.
func (watch *deploymentWatch) fetchSuccessor(ctx context.Context, current *config.Deployment) (*config.Deployment, error) {
	source := watch.participant.source
	if source.isFile {
		return source.fetchDeployment(ctx, "")
	}
	defer source.client.CloseIdleConnections()
	var serverURLs []string
	servers := current.Regions[watch.participant.Region].ListServers()
	watch.serverOffset++
	for index := range servers {
		serverURLs = append(serverURLs, servers[(watch.serverOffset+index)%len(servers)].URL)
	}
	otherURLs := slices.DeleteFunc(shuffleCopy(current.GetServerURLs()), func(url string) bool { return slices.Contains(serverURLs, url) })
	fetchCurrent := func(ctx context.Context, location string) (*config.Deployment, error) {
		fetched, err := source.fetchFromLocation(ctx, location)
		if err == nil && fetched.ListsAnyServer(current.RetiredServers) {
			return nil, fmt.Errorf("the deployment of %s lists one of the retired servers %q", location, current.RetiredServers)
		}
		return fetched, err
	}
	fetched, err := httpapi.TryServers(ctx, append(serverURLs, otherURLs...), fetchCurrent)
	if err != nil {
		fetched, err = httpapi.TryServers(ctx, source.locations, fetchCurrent)
	}
	if err != nil {
		return nil, err
	}
	// The answer may be that of a retired server, whose siblings are down. Other regions may lag in anything but retirements.
	if len(otherURLs) > 0 && reflect.DeepEqual(fetched.Regions, current.Regions) {
		checkCtx, cancel := context.WithTimeout(ctx, retirementCheckTimeout)
		defer cancel()
		if other, err := httpapi.TryServers(checkCtx, otherURLs, fetchCurrent); err == nil && fetched.ListsAnyServer(other.RetiredServers) {
			fetched = other
		}
	}
	source.clock.setServerURLs(fetched.GetServerURLs())
	return fetched, nil
}

// startWatching runs until stop is called. It does nothing for a participant without a source.
func (watch *deploymentWatch) startWatching(host *native.Host, logger *slog.Logger) (stop func()) {
	source, region := watch.participant.source, watch.participant.Region
	return startTask(context.Background(), func(ctx context.Context) {
		for source != nil && timeutil.SleepUnlessDone(ctx, watch.interval) {
			isDue := watch.isDue == nil
			host.Call(func(now clock.Instant) { isDue = isDue || watch.isDue(now) })
			if !isDue {
				continue
			}
			if watch.checkRegion != nil {
				watch.checkRegion(ctx)
			}
			current := watch.current.Load()
			fetched, err := watch.fetchSuccessor(ctx, current)
			if err != nil || current.CheckSuccessor(fetched) != nil {
				continue
			}
			if watch.current.Store(fetched); reflect.DeepEqual(current.GetAttendeeRegion(region), fetched.GetAttendeeRegion(region)) {
				continue
			}
			host.Call(func(now clock.Instant) { watch.apply(now, &fetched.Deployment) })
			logger.Info("the region's servers have changed", "server_count", fetched.Regions[region].CountServers())
		}
	})
}
