package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/strictyaml"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/protocol/auth"
)

const (
	// regionProbeTimeout bounds the search for the nearest region.
	regionProbeTimeout = 5 * time.Second
	// probedServerCount servers of each region are asked, so that one failed server sends nobody to another region.
	probedServerCount = 2
)

// errAssignmentUnknown is the answer of a server that runs another meeting, or is not ready.
var errAssignmentUnknown = errors.New("the server cannot tell the participant's region")

// Participant is everything that an agent needs to join a meeting.
type Participant struct {
	Agent      config.Agent
	Deployment *config.Deployment
	Token      string
	Claims     auth.Claims
	// Region is an index of Deployment.Regions.
	Region     int
	HTTPClient *http.Client
	// WrapNetwork, unless it is nil, puts an emulated link between an attendee and its socket.
	WrapNetwork func(env node.Environment) node.Network
	// lanRate is attendee.Config.LANRate.
	lanRate int64
	// clock and source are nil unless the participant comes from a deploymentSource.
	clock  *serverClock
	source *deploymentSource
}

// ResolveParticipant obtains the deployment, checks the token against it and selects the region.
// credential is a link, or a bare token if agent names servers or a deployment file. The servers
// check the token's expiry, since this machine's calendar time may be wrong.
func ResolveParticipant(ctx context.Context, agent config.Agent, credential string) (*Participant, error) {
	source, token, err := newDeploymentSource(agent, credential)
	if err != nil {
		return nil, err
	}
	fetched, err := source.fetchDeployment(ctx, token)
	if err != nil {
		return nil, err
	}
	return newParticipant(ctx, Participant{Agent: agent, Deployment: fetched, Token: token, HTTPClient: source.client, clock: source.clock, source: source})
}

// newParticipant returns participant with its Claims and Region.
func newParticipant(ctx context.Context, participant Participant) (_ *Participant, err error) {
	if participant.Claims, err = auth.VerifyToken(suite.Standard{}, participant.Deployment.GetTokenKeys(), participant.Token, time.Time{}); err != nil {
		return nil, err
	}
	if actual, expected := participant.Claims.Meeting, participant.Deployment.Meeting; actual != expected {
		return nil, fmt.Errorf("token is for meeting %q, expected the current meeting %q%s", actual, expected, participant.explainMeeting(ctx))
	}
	name := cmp.Or(participant.Claims.Region, participant.Agent.Region)
	if name == "" {
		if name, err = participant.findRegionName(ctx); err != nil {
			return nil, err
		}
	}
	if participant.Region, err = participant.Deployment.FindUnparkedRegion(name); err != nil {
		return nil, err
	}
	return &participant, nil
}

// explainMeeting returns when the token's meeting starts or that it is over, after a colon, or "" if no server tells.
func (participant *Participant) explainMeeting(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, regionProbeTimeout)
	defer cancel()
	for _, serverURL := range shuffleCopy(participant.Deployment.GetServerURLs()) {
		client := console.Client{HTTPClient: participant.HTTPClient, ServerURL: serverURL, Token: participant.Token}
		err := client.Call(ctx, http.MethodGet, "meeting", nil, &struct{}{})
		problem, isProblem := errors.AsType[*httpapi.Problem](err)
		switch {
		case err == nil:
			return ": the servers run the token's meeting, so this machine's copy of the deployment is out of date"
		case isProblem && (problem.Status == http.StatusConflict || problem.Status == http.StatusGone):
			return ": " + problem.Detail
		case isProblem && problem.Status < http.StatusInternalServerError:
			return ""
		}
	}
	return ""
}

// findRegionName returns the region that the servers' subnet map names, or else the one that first
// answers on a new connection. With TLS that takes three round trips, which magnifies the difference,
// and it also works where UDP is blocked.
func (participant *Participant) findRegionName(ctx context.Context) (string, error) {
	regions := participant.Deployment.Regions
	if len(regions) == 1 {
		return regions[0].Name, nil
	}
	participant.HTTPClient.CloseIdleConnections()
	defer participant.HTTPClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, regionProbeTimeout)
	defer cancel()
	answers := make(chan string, probedServerCount*len(regions))
	// A server that cannot tell the assignment still shows which region is near.
	nearRegions := make(chan string, probedServerCount*len(regions))
	var requests sync.WaitGroup
	for _, region := range regions {
		for _, server := range shuffleCopy(region.ListServers())[:min(probedServerCount, region.CountServers())] {
			requests.Go(func() {
				if name, err := participant.fetchAssignedRegion(ctx, server.URL); err == nil {
					answers <- cmp.Or(name, region.Name)
				} else if errors.Is(err, errAssignmentUnknown) {
					nearRegions <- region.Name
				}
			})
		}
	}
	go func() {
		requests.Wait()
		close(nearRegions)
		if name, isPresent := <-nearRegions; isPresent {
			answers <- name
		}
		close(answers)
	}()
	if name, isPresent := <-answers; isPresent {
		return name, nil
	}
	return "", fmt.Errorf("find the nearest region (or name one with --region): no server answered within %v", regionProbeTimeout)
}

// canProbeOwnRegion reports whether so many servers of the participant's region answer that findRegionName asks one of them.
func (participant *Participant) canProbeOwnRegion(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, regionProbeTimeout)
	defer cancel()
	servers := participant.Deployment.Regions[participant.Region].ListServers()
	var failureCount atomic.Int32
	var requests sync.WaitGroup
	for _, server := range servers {
		requests.Go(func() {
			if _, err := participant.fetchAssignedRegion(ctx, server.URL); err != nil {
				failureCount.Add(1)
			}
		})
	}
	requests.Wait()
	return int(failureCount.Load()) < min(probedServerCount, len(servers))
}

// fetchAssignedRegion returns the region that a server assigns to the participant, or "" if it assigns
// none. A refusal also assigns none: the handshake reports its cause.
func (participant *Participant) fetchAssignedRegion(ctx context.Context, serverURL string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serverURL+"/api/meeting", nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+participant.Token)
	response, err := participant.HTTPClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var meeting struct {
		Region string `json:"region"`
	}
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return "", nil
	}
	err = json.NewDecoder(io.LimitReader(response.Body, strictyaml.MaxDocumentBytes)).Decode(&meeting)
	if err == nil && response.StatusCode != http.StatusOK {
		return "", errAssignmentUnknown
	}
	return meeting.Region, err
}

// openHost opens the driver of an agent's machine. dataDirectory is empty for an attendee. getDeployment
// returns the one that the machine uses.
func (participant *Participant) openHost(dataDirectory string, getDeployment func() *config.Deployment, logger *slog.Logger) (*native.Host, error) {
	servers := &participant.Deployment.Deployment
	return native.OpenHost(native.HostConfig{
		ListenAddress: participant.Agent.ListenUDP,
		RouteTarget:   servers.Regions[participant.Region].ListServers()[0].IngestAddress,
		DataDirectory: dataDirectory, DefersDirectoryCreation: dataDirectory != "",
		GetStreamURL: func(address netip.AddrPort) (string, bool) {
			return streamwire.GetStreamURL(&getDeployment().Deployment, address)
		},
		HTTPClient: participant.HTTPClient,
		IsAttendee: dataDirectory == "",
		Logger:     logger,
	})
}

func (participant *Participant) getRegionName() string {
	return participant.Deployment.Regions[participant.Region].Name
}
