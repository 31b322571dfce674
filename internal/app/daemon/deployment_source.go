package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
)

const (
	// meetingRequestTimeout bounds how long an agent that has a deployment waits for one with the current meeting.
	meetingRequestTimeout = 5 * time.Second
	// maxComparedServerCount exceeds the servers of one region, which may be cut off together.
	maxComparedServerCount = 4
)

// deploymentSource is where an agent obtains the deployment. It is fixed when the agent starts, so no
// page can point the agent at other servers.
type deploymentSource struct {
	client *http.Client
	// locations are server URLs in the order of trial, or one file.
	locations []string
	isFile    bool
	clock     *serverClock
	// published is the servers' last answer to an agent with a file, or nil.
	published atomic.Pointer[config.Deployment]
	// lastLocation is the last one that has returned a deployment, or nil.
	lastLocation atomic.Pointer[string]
}

// newDeploymentSource also returns the token of credential, which is a link, a token or empty.
func newDeploymentSource(agent config.Agent, credential string) (source *deploymentSource, token string, err error) {
	source, token = &deploymentSource{locations: shuffleCopy(agent.Servers)}, strings.TrimSpace(credential)
	if strings.Contains(credential, "/") {
		link, err := config.ParseLink(credential)
		if err != nil {
			return nil, "", err
		}
		token, source.locations = link.Token, append([]string{link.ServerURL}, source.locations...)
	}
	if agent.DeploymentFile != "" {
		source.locations, source.isFile = []string{agent.DeploymentFile}, true
	}
	if len(source.locations) == 0 {
		return nil, "", errors.New("no server is known: give the whole meeting link, or one of --config, --server and --deployment")
	}
	source.client, err = httpapi.NewClient(agent.CAFile)
	source.clock = &serverClock{client: source.client}
	return source, token, err
}

// FetchAgentDeployment returns the deployment with which an idle agent would join.
func FetchAgentDeployment(ctx context.Context, agent config.Agent) (*config.Deployment, error) {
	source, _, err := newDeploymentSource(agent, "")
	if err != nil {
		return nil, err
	}
	return source.fetchDeployment(ctx, "")
}

// fetchDeployment returns the deployment of the file, or else of a server, if possible one that accepts token.
func (source *deploymentSource) fetchDeployment(ctx context.Context, token string) (*config.Deployment, error) {
	return source.fetchPreferredDeployment(ctx, func(published *config.Deployment) bool { return acceptsToken(published, token) })
}

// deploymentFilter reports whether a server's answer can be current.
type deploymentFilter func(published *config.Deployment) bool

// fetchPreferredDeployment returns the deployment of the file, or else of a server, if possible one that passes isPreferred.
func (source *deploymentSource) fetchPreferredDeployment(ctx context.Context, isPreferred deploymentFilter) (*config.Deployment, error) {
	defer source.client.CloseIdleConnections() // A server would hold one for every attendee.
	fetch := source.fetchPublishedDeployment
	if source.isFile {
		fetch = source.loadPinnedDeployment
	}
	fetched, err := fetch(ctx, isPreferred)
	if err == nil {
		source.clock.setServerURLs(fetched.GetServerURLs())
	}
	return fetched, err
}

func (source *deploymentSource) fetchFromLocation(ctx context.Context, location string) (*config.Deployment, error) {
	fetched, err := config.FetchDeployment(ctx, source.clock.getObservingClient(), location)
	if err == nil {
		source.lastLocation.Store(&location)
	}
	return fetched, err
}

func (source *deploymentSource) fetchPublishedDeployment(ctx context.Context, isPreferred deploymentFilter) (*config.Deployment, error) {
	// The given servers may have been retired since.
	isGiven := func(serverURL string) bool { return slices.Contains(source.locations, serverURL) }
	locations := slices.Concat(source.locations, slices.DeleteFunc(shuffleCopy(source.clock.getServerURLs()), isGiven))
	return source.fetchFromServers(ctx, locations, isPreferred)
}

// acceptsToken reports whether token is empty, or is signed for the meeting of published.
func acceptsToken(published *config.Deployment, token string) bool {
	claims, err := auth.VerifyToken(suite.Standard{}, published.GetTokenKeys(), token, time.Time{})
	return token == "" || err == nil && claims.Meeting == published.Meeting
}

// fetchFromServers returns the first answer of serverURLs. If that fails isPreferred, its server may have missed the start
// of a meeting or a new key, so an answer of another server that passes replaces it.
func (source *deploymentSource) fetchFromServers(ctx context.Context, serverURLs []string, isPreferred deploymentFilter) (*config.Deployment, error) {
	first, err := httpapi.TryServers(ctx, serverURLs, source.fetchFromLocation)
	if err != nil || isPreferred(first) {
		return first, err
	}
	ctx, cancel := context.WithTimeout(ctx, meetingRequestTimeout)
	defer cancel()
	serverURLs = shuffleCopy(first.GetServerURLs())
	accepting, _ := httpapi.TryServers(ctx, serverURLs[:min(len(serverURLs), maxComparedServerCount)], // After an error, first stands.
		func(ctx context.Context, serverURL string) (*config.Deployment, error) {
			other, err := source.fetchFromLocation(ctx, serverURL)
			if err == nil && !isPreferred(other) {
				return nil, fmt.Errorf("the deployment of %s has another meeting or other keys than expected", serverURL)
			}
			return other, err
		})
	return cmp.Or(accepting, first), nil
}

// loadPinnedDeployment returns the file's deployment with the meeting that its servers last published. The keys, the addresses
// and the settings are always the file's.
func (source *deploymentSource) loadPinnedDeployment(ctx context.Context, isPreferred deploymentFilter) (*config.Deployment, error) {
	pinned, err := source.fetchFromLocation(ctx, source.locations[0])
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, meetingRequestTimeout)
	defer cancel()
	published, err := source.fetchFromServers(ctx, shuffleCopy(pinned.GetServerURLs()), isPreferred)
	if err == nil && published.AuthorityKey.Equal(pinned.AuthorityKey) {
		source.published.Store(published)
	}
	if published := source.published.Load(); published != nil {
		pinned.Meeting, pinned.Title = published.Meeting, published.Title
	}
	return pinned, nil
}

func shuffleCopy[T any](values []T) []T {
	shuffled := make([]T, len(values))
	for index, source := range rand.Perm(len(values)) {
		shuffled[index] = values[source]
	}
	return shuffled
}
