package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

// regionPingTimeout spans a TLS handshake with each of several servers, which are asked in turn.
const regionPingTimeout = 2 * time.Second

// wasRegionLostAtStart returns attendee.Config.IsRegionLost. It sends no request if a server of the region has just given the deployment.
func (participant *Participant) wasRegionLostAtStart(ctx context.Context) bool {
	if participant.source == nil {
		return false
	}
	location := participant.source.lastLocation.Load()
	return (location == nil || !slices.Contains(participant.listServerURLs(participant.Region), *location)) && participant.isRegionLost(ctx)
}

// isRegionLost reports whether a server of the fallback region answers, and none of the participant's own.
// Unlike an attendee's dials, these requests wait in no queue of handshakes.
func (participant *Participant) isRegionLost(ctx context.Context) bool {
	fallback, hasFallback := participant.Deployment.FindFallbackRegion(participant.Region)
	if !hasFallback {
		return false
	}
	defer participant.HTTPClient.CloseIdleConnections()
	return !participant.pingAnyServer(ctx, participant.listServerURLs(participant.Region)) && participant.pingAnyServer(ctx, participant.listServerURLs(fallback))
}

// isRegionHosted reports whether a server of the fallback region says that the participant's audience is there. A server of its own
// region that has returned then has the handshakes of that whole audience in its queue.
func (participant *Participant) isRegionHosted(ctx context.Context) bool {
	fallback, hasFallback := participant.Deployment.FindFallbackRegion(participant.Region)
	if !hasFallback {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, regionPingTimeout)
	defer cancel()
	admission, _ := httpapi.TryServers(ctx, participant.listServerURLs(fallback), func(ctx context.Context, serverURL string) (httpapi.Admission, error) {
		return participant.fetchAdmission(ctx, serverURL, participant.getRegionName())
	})
	return admission.IsRegionLost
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

// checkServer implements attendee.Config.CheckServer.
func (agent *Attendee) checkServer(server *deployment.Server) {
	name, serverURL := server.Name, server.URL
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), attendee.ServerCheckTimeout)
		defer cancel()
		admission, err := agent.Participant.fetchAdmission(ctx, serverURL, "")
		if admission.IsAdmitting || err != nil && ctx.Err() == nil {
			agent.host.Call(func(now clock.Instant) { agent.machine.HandleServerCheck(now, name, err == nil) })
		}
	}()
}

func (participant *Participant) fetchAdmission(ctx context.Context, serverURL, regionName string) (admission httpapi.Admission, err error) {
	client, requestURL := cmp.Or(participant.HTTPClient, http.DefaultClient), serverURL+httpapi.AdmissionPath+"?region="+url.QueryEscape(regionName)
	response, err := httpapi.SendRequest(ctx, client, http.MethodPost, requestURL, "", strings.NewReader(participant.Token))
	if err != nil {
		return admission, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&admission)
	return admission, err
}
