package daemon

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/deployment"
)

func TestRelayIsRefusedOnlyByAMajorityOfTheServers(t *testing.T) {
	const serverCount = 6
	for refusingCount := range serverCount + 1 {
		var region deployment.Region
		for index := range serverCount {
			status := http.StatusServiceUnavailable
			if index < refusingCount {
				status = http.StatusUnauthorized
			}
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }))
			t.Cleanup(server.Close)
			region.Servers = append(region.Servers, deployment.Server{URL: server.URL})
		}
		relay := &officeRelay{source: &deploymentSource{client: new(http.Client)}}
		_, err := relay.requestAdmission(t.Context(), &config.Deployment{Deployment: deployment.Deployment{Regions: []deployment.Region{region}}})
		if isExpected := refusingCount > serverCount/2; errors.Is(err, errRelayRefused) != isExpected {
			t.Errorf("error is %v while %d of %d servers refuse, expected a final refusal: %v", err, refusingCount, serverCount, isExpected)
		}
	}
}
