package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// probeTimeout includes TLS on the longest link.
	probeTimeout = 4 * time.Second
	// requestTimeout is far above the time for which a server waits for the others during a command.
	requestTimeout = 2 * time.Minute
)

// serverProbe is one server's response to console.Client.FetchConnectivity.
type serverProbe struct {
	serverName string
	client     console.Client
	// connectivity and err are valid once done is closed.
	done         chan struct{}
	connectivity console.Connectivity
	err          error
}

// startProbes sends the requests concurrently. The result starts with the server of preferredURL, and then has the deployment's order.
func (access serverAccess) startProbes(ctx context.Context) (probes []*serverProbe) {
	httpClient := *access.client
	httpClient.Timeout = requestTimeout
	var servers []deployment.Server
	for _, region := range access.deployment.Regions {
		servers = append(servers, region.ListServers()...)
	}
	for index, server := range servers {
		probe := &serverProbe{
			serverName: server.Name, client: console.Client{HTTPClient: &httpClient, ServerURL: server.URL, Token: access.token}, done: make(chan struct{}),
		}
		go func() {
			defer close(probe.done)
			probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			probe.connectivity, probe.err = probe.client.FetchConnectivity(probeCtx)
		}()
		if server.URL == access.preferredURL {
			index = 0
		}
		probes = slices.Insert(probes, index, probe)
	}
	return probes
}

// findReadyServer returns the probe of the server that --deployment names, or else the
// first that is ready and reaches a majority, or else the best connected one. A command goes to only one server, since a request
// without an answer may have taken effect.
func (access serverAccess) findReadyServer(ctx context.Context) (*serverProbe, error) {
	var best *serverProbe
	var failures []error
	probes := access.startProbes(ctx)
	for _, probe := range probes {
		<-probe.done
		problem, isProblem := errors.AsType[*httpapi.Problem](probe.err)
		switch {
		case isProblem && problem.Status < http.StatusInternalServerError && problem.Status != http.StatusConflict && best == nil:
			return nil, probe.err // The token is refused. A 409 is not final, since the server may have missed the start of its meeting.
		case probe.err != nil:
			failures = append(failures, fmt.Errorf("%s: %w", probe.client.ServerURL, probe.err))
		case access.isServerExplicit && probe.client.ServerURL == access.preferredURL,
			probe.connectivity.UnreadyReason == "" && console.ReachesMajority(len(probe.connectivity.UnreachableServers), len(probes)):
			return probe, nil
		case best == nil || isBetterConnected(probe.connectivity, best.connectivity):
			best = probe
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no server accepted the request:\n%w", errors.Join(failures...))
	}
	return best, nil
}

func isBetterConnected(candidate, other console.Connectivity) bool {
	if isReady := candidate.UnreadyReason == ""; isReady != (other.UnreadyReason == "") {
		return isReady
	}
	return len(candidate.UnreachableServers) < len(other.UnreachableServers)
}

// fetchMeetings returns the list of the result of findReadyServer, and warns if that may be outdated.
func (access serverAccess) fetchMeetings(ctx context.Context) (console.MeetingList, error) {
	server, err := access.findReadyServer(ctx)
	if err != nil {
		return console.MeetingList{}, err
	}
	list, err := server.client.ListMeetings(ctx)
	if names := server.connectivity.UnreachableServers; err == nil && len(names) > 0 {
		fmt.Fprintf(os.Stderr, "The list of meetings is from %s, which does not reach %s and lacks any command given there since.\n", server.serverName, joinNames(names))
	}
	return list, err
}
