package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/suite"
	"example.com/meshrelay/internal/transport"
)

// regionProbeTimeout bounds the search for the nearest region.
const regionProbeTimeout = 5 * time.Second

// Participant is everything that an agent needs to join a meeting.
type Participant struct {
	Agent      config.Agent
	Deployment *config.Deployment
	Token      string
	Claims     auth.Claims
	// Region is an index of Deployment.Regions.
	Region     int
	HTTPClient *http.Client
}

// ResolveParticipant obtains the deployment, checks the token against it and selects the region.
// credential is a link, or a bare token if agent names servers or a deployment file. The servers
// check the token's expiry, since this machine's calendar time may be wrong.
func ResolveParticipant(ctx context.Context, agent config.Agent, credential string) (*Participant, error) {
	client, err := NewHTTPClient(agent.CAFile)
	if err != nil {
		return nil, err
	}
	participant := &Participant{Agent: agent, Token: strings.TrimSpace(credential), HTTPClient: client}
	sources := shuffleCopy(agent.Servers)
	if strings.Contains(credential, "/") {
		link, err := config.ParseLink(credential)
		if err != nil {
			return nil, err
		}
		participant.Token, sources = link.Token, append([]string{link.ServerURL}, sources...)
	}
	if agent.DeploymentFile != "" {
		sources = []string{agent.DeploymentFile}
	}
	if participant.Deployment, err = fetchFirstDeployment(ctx, client, sources); err != nil {
		return nil, err
	}
	if participant.Claims, err = auth.VerifyToken(suite.Standard{}, participant.Deployment.AuthorityKey, participant.Token, time.Time{}); err != nil {
		return nil, err
	}
	if actual, expected := participant.Claims.Meeting, participant.Deployment.Meeting; actual != expected {
		return nil, fmt.Errorf("token is for meeting %q, expected the current meeting %q", actual, expected)
	}
	if name := cmp.Or(participant.Claims.Region, agent.Region); name != "" {
		participant.Region, err = participant.Deployment.FindRegion(name)
	} else {
		participant.Region, err = findNearestRegion(ctx, client, participant.Deployment.Regions)
	}
	if err != nil {
		return nil, err
	}
	return participant, nil
}

func shuffleCopy[T any](values []T) []T {
	shuffled := make([]T, len(values))
	for index, source := range rand.Perm(len(values)) {
		shuffled[index] = values[source]
	}
	return shuffled
}

// fetchFirstDeployment returns the deployment of the first source that has one, or the first source's error.
func fetchFirstDeployment(ctx context.Context, client *http.Client, sources []string) (*config.Deployment, error) {
	var firstErr error
	for _, source := range sources {
		fetched, err := config.FetchDeployment(ctx, client, source)
		if err == nil {
			return fetched, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, cmp.Or(firstErr, errors.New("no server is known: give the whole link, or a token with --server or --deployment"))
}

// findNearestRegion returns the region that first answers a request on a new connection. That takes
// three round trips with TLS, which magnifies the difference, and also works where UDP is blocked.
func findNearestRegion(ctx context.Context, client *http.Client, regions []deployment.Region) (int, error) {
	if len(regions) == 1 {
		return 0, nil
	}
	client.CloseIdleConnections()
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, regionProbeTimeout)
	defer cancel()
	answers := make(chan int, 1)
	for index, region := range regions {
		// Two servers per region, so that one dead server does not send a participant to another region.
		for _, server := range shuffleCopy(region.Servers)[:min(2, len(region.Servers))] {
			go func() {
				if isServerHealthy(ctx, client, server.URL) {
					select {
					case answers <- index:
					default:
					}
				}
			}()
		}
	}
	select {
	case index := <-answers:
		return index, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("find the nearest region (or name one with --region): no server answered within %v: %w", regionProbeTimeout, ctx.Err())
	}
}

func isServerHealthy(ctx context.Context, client *http.Client, serverURL string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, serverURL+HealthPath, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// openHost opens the driver of an agent's machine. dataDirectory is empty for a machine without a disk.
func (participant *Participant) openHost(dataDirectory string, logger *slog.Logger) (*transport.Host, error) {
	servers := &participant.Deployment.Deployment
	return transport.OpenHost(transport.HostConfig{
		ListenAddress: participant.Agent.ListenUDP,
		RouteTarget:   servers.Regions[participant.Region].Servers[0].IngestAddress,
		DataDirectory: dataDirectory,
		GetStreamURL:  func(address netip.AddrPort) (string, bool) { return transport.GetStreamURL(servers, address) },
		HTTPClient:    participant.HTTPClient,
		Logger:        logger,
	})
}

func (participant *Participant) getRegionName() string {
	return participant.Deployment.Regions[participant.Region].Name
}
