package monitor

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/probe"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/ingest"
)

const (
	// requestTimeout includes TLS on the longest link. probeTimeout allows four probes within a region.
	requestTimeout = 4 * time.Second
	probeTimeout   = 2 * time.Second
	// maxDifferenceCount bounds the problems for a configuration that differs throughout.
	maxDifferenceCount = 5
)

// peerCheck asks the other servers, and probes the ports of those of its region.
type peerCheck struct {
	*Monitor
	// hadAudience is true once any server had an audience in the live meeting.
	hadAudience bool
}

func (check *peerCheck) findProblems(ctx context.Context) (problems []Problem) {
	status, own := check.GetIngestStatus(), check.GetConfiguration()
	answers := map[string]Description{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, peer := range status.Peers {
		requests.Go(func() {
			description, found := check.examinePeer(ctx, peer, own)
			mutex.Lock()
			defer mutex.Unlock()
			if problems = append(problems, found...); description != nil {
				answers[check.Server.Deployment.GetServer(peer.ID).Name] = *description
			}
		})
	}
	requests.Wait()
	check.SiblingClient.CloseIdleConnections()
	hasAudience := check.hasAudience.Load() || slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(answer Description) bool { return answer.HasAudience })
	check.hadAudience = status.Control != nil && status.Control.Phase == control.Live && (check.hadAudience || hasAudience)
	for _, name := range status.LostGuestRegions {
		problems = append(problems, newProblem(RegionLost, name, "No server of region %s answers. Its attendees and speakers use its fallback region %s.",
			name, check.Server.Deployment.Regions[check.Server.ID.Region].Name))
	}
	// A server that does not answer may have the audience, unless it is down.
	if check.hadAudience && !hasAudience && 2*len(answers) >= len(status.Peers) {
		problems = append(problems, newProblem(NoAudience, status.Control.Meeting, "The meeting %s is live, and its audience has fallen to zero.", status.Control.Meeting))
	}
	return append(problems, compareConfigurations(own, answers)...)
}

// examinePeer returns a nil description for a server that does not answer.
func (check *peerCheck) examinePeer(ctx context.Context, peer ingest.PeerStatus, own map[string]string) (*Description, []Problem) {
	server, client := check.Server.Deployment.GetServer(peer.ID), check.RemoteClient
	isSibling := peer.ID.Region == check.Server.ID.Region
	if isSibling {
		client = check.SiblingClient
	}
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	description, err := FetchDescription(requestCtx, client, server.URL, own)
	_, hasPrivateAddress := check.Server.ServerAddresses[server.Name]
	switch {
	case err != nil && isSibling && peer.IsReachable:
		return nil, []Problem{newProblem(URLFailing, server.Name, "Server %s runs, but its URL fails: %v.", server.Name, err)}
	case err != nil:
		return nil, nil
	case isSibling && !hasPrivateAddress: // With a private address, the public ones may be unreachable from here.
		return &description, probePorts(ctx, server, description.WebRTCPort)
	}
	return &description, nil
}

func probePorts(ctx context.Context, server *deployment.Server, webRTCPort uint16) (problems []Problem) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	addProblem := func(role, protocol string, port uint16) {
		problems = append(problems, newProblem(PortBlocked, fmt.Sprintf("%s %s %d", server.Name, protocol, port),
			"The %s port of %s, %s %d, does not answer.", role, server.Name, protocol, port))
	}
	var prober probe.Prober
	result := make(chan error)
	go func() { result <- prober.ProbeServers(ctx, []deployment.Server{*server}, nil) }()
	for _, protocol := range probe.ListSilentWebRTCProtocols(ctx, netip.AddrPortFrom(server.IngestAddress.Addr(), webRTCPort)) {
		addProblem("WebRTC", protocol, webRTCPort)
	}
	if <-result != nil {
		return problems // This host lacks a socket, which says nothing about the other.
	}
	for _, address := range prober.ListSilent(probe.ListAddresses(server)) {
		role := "cell"
		if address == server.IngestAddress {
			role = "ingest"
		}
		addProblem(role, "UDP", address.Port())
	}
	return problems
}

// compareConfigurations reports each key in which this server is not in the majority, so that a stale server names itself.
func compareConfigurations(own map[string]string, answers map[string]Description) (problems []Problem) {
	dissenters := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		for _, key := range ListDifferences(own, answers[name].Configuration) {
			dissenters[key] = append(dissenters[key], name)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(dissenters)) {
		if names := dissenters[key]; 2*len(names) > len(answers) && len(problems) < maxDifferenceCount {
			problems = append(problems, newProblem(ConfigurationDiffers, key, "%s is %s here, and %s on %s.",
				key, FormatValue(own, key), FormatValue(answers[names[0]].Configuration, key), strings.Join(names, ", ")))
		}
	}
	return problems
}
