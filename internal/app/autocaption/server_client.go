package autocaption

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
)

const (
	// postTimeout exceeds a TLS handshake and a push on the longest link. A slower server is paused or cut off.
	postTimeout = 1500 * time.Millisecond
	// retryDelay separates the attempts of a request.
	retryDelay = 100 * time.Millisecond
	// homeProbeInterval is how often a client that posts to another region tries its own again.
	homeProbeInterval = 10 * time.Second
)

// serverClient posts to one server until that fails. postJSON is safe for concurrent use.
type serverClient struct {
	// clients has the homeCount servers of the home region, then those of its fallback region, and then the rest.
	clients      []console.Client
	homeCount    int64
	currentIndex atomic.Int64
	probeTime    time.Time
}

func newServerClient(config Config) *serverClient {
	client, regions := &serverClient{}, []int{config.Region}
	if fallback, isFound := config.Deployment.FindFallbackRegion(config.Region); isFound {
		regions = append(regions, fallback)
	}
	for region := range config.Deployment.Regions {
		if !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	for _, region := range regions {
		for _, server := range config.Deployment.Regions[region].ListServers() {
			client.clients = append(client.clients, console.Client{HTTPClient: config.HTTPClient, ServerURL: server.URL, Token: config.Token})
		}
	}
	client.homeCount = int64(config.Deployment.Regions[config.Region].CountServers())
	return client
}

// isTransient reports whether a repetition of the request that failed with err can succeed.
func isTransient(err error) bool {
	problem, isProblem := errors.AsType[*httpapi.Problem](err)
	return err != nil && (!isProblem || problem.Status >= http.StatusInternalServerError || problem.Status == http.StatusTooManyRequests)
}

// postJSON makes one attempt at path under /api/. If the server is at fault, the next call uses another.
func (client *serverClient) postJSON(ctx context.Context, path string, body, response any) error {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	index := client.currentIndex.Load()
	err := client.clients[index].Call(ctx, http.MethodPost, path, body, response)
	problem, isProblem := errors.AsType[*httpapi.Problem](err)
	if isTransient(err) && !errors.Is(err, context.Canceled) && (!isProblem || problem.Status != http.StatusTooManyRequests) {
		client.currentIndex.CompareAndSwap(index, (index+1)%int64(len(client.clients)))
	}
	return err
}

// probeHomeRegion returns to the home region if one of its servers is ready.
func (client *serverClient) probeHomeRegion(ctx context.Context) {
	if client.currentIndex.Load() < client.homeCount {
		client.probeTime = time.Now()
	}
	if time.Since(client.probeTime) < homeProbeInterval {
		return
	}
	client.probeTime = time.Now()
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	index := rand.N(client.homeCount)
	home := client.clients[index]
	if response, err := httpapi.SendRequest(ctx, home.HTTPClient, http.MethodGet, home.ServerURL+"/readyz", home.Token, nil); err == nil && response.Body.Close() == nil {
		client.currentIndex.Store(index)
	}
}
