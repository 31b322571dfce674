package daemon

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
)

// regionPingTimeout spans a TLS handshake with each of several servers, which are asked in turn.
const regionPingTimeout = 2 * time.Second

// isRegionLost returns attendee.Config.IsRegionLost: a server of the fallback region answers, and none of the participant's own.
// Unlike an attendee's dials, these requests wait in no queue of handshakes.
func (participant *Participant) isRegionLost(ctx context.Context) bool {
	fallback, hasFallback := participant.Deployment.FindFallbackRegion(participant.Region)
	if !hasFallback || participant.source == nil {
		return false
	}
	ownURLs := participant.listServerURLs(participant.Region)
	if location := participant.source.lastLocation.Load(); location != nil && slices.Contains(ownURLs, *location) {
		return false
	}
	defer participant.HTTPClient.CloseIdleConnections()
	return !participant.pingAnyServer(ctx, ownURLs) && participant.pingAnyServer(ctx, participant.listServerURLs(fallback))
}

// listServerURLs returns those of region in random order.
func (participant *Participant) listServerURLs(region int) (serverURLs []string) {
	for _, server := range shuffleCopy(participant.Deployment.Regions[region].ListServers()) {
		serverURLs = append(serverURLs, server.URL)
	}
	return serverURLs
}

func (participant *Participant) pingAnyServer(ctx context.Context, serverURLs []string) (hasAnswer bool) {
	ctx, cancel := context.WithTimeout(ctx, regionPingTimeout)
	defer cancel()
	_, err := httpapi.TryServers(ctx, serverURLs, func(ctx context.Context, serverURL string) (struct{}, error) {
		return struct{}{}, pingServer(ctx, participant.HTTPClient, serverURL)
	})
	return err == nil
}

// pingServer takes an error status for that of a reverse proxy whose server is down.
func pingServer(ctx context.Context, client *http.Client, serverURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serverURL+"/api/ping", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("ping %s: status is %d, expected %d", serverURL, response.StatusCode, http.StatusNoContent)
	}
	return nil
}
