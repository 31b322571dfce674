package console

import (
	"context"
	"net/http"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/ingest"
)

// Connectivity is the part of the response of GET session by which a client selects a server.
type Connectivity struct {
	UnreachableServers []string `json:"unreachable_servers,omitempty"`
	UnreadyReason      string   `json:"unready_reason,omitempty"`
	// IsIsolated is true if the server has siblings and reaches no other server.
	IsIsolated bool `json:"is_isolated,omitempty"`
}

// FetchConnectivity returns the server's view of the others.
func (client Client) FetchConnectivity(ctx context.Context) (Connectivity, error) {
	var session struct {
		Connectivity Connectivity `json:"connectivity"`
	}
	err := client.Call(ctx, http.MethodGet, "console/session", nil, &session)
	return session.Connectivity, err
}

func (console *Console) getConnectivity() Connectivity {
	status := console.Server.GetIngestStatus()
	unreachable := console.listUnreachableServers(status)
	connectivity := Connectivity{UnreadyReason: status.UnreadyReason, IsIsolated: status.Availability != ingest.Available && len(unreachable) == len(status.Peers)}
	for _, server := range unreachable {
		connectivity.UnreachableServers = append(connectivity.UnreachableServers, server.Name)
	}
	return connectivity
}

func (console *Console) listUnreachableServers(status ingest.Status) (servers []*deployment.Server) {
	for _, peer := range status.Peers {
		if !peer.IsReachable {
			servers = append(servers, console.Deployment.GetServer(peer.ID))
		}
	}
	return servers
}

// ReachesMajority reports whether a server and those that it reaches are more than half of serverCount.
func ReachesMajority(unreachableCount, serverCount int) bool { return 2*unreachableCount < serverCount }

// ListAlternativeServerURLs returns the unreachable servers, which may have started another meeting, unless this one reaches a majority.
func (console *Console) ListAlternativeServerURLs() (serverURLs []string) {
	status := console.Server.GetIngestStatus()
	if unreachable := console.listUnreachableServers(status); !ReachesMajority(len(unreachable), len(status.Peers)+1) {
		for _, server := range unreachable {
			serverURLs = append(serverURLs, server.URL)
		}
	}
	return serverURLs
}
