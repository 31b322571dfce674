package daemon_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestServerTellsWithoutATokenThatItAdmitsAndWhichRegionIsLost(t *testing.T) {
	t.Parallel()
	cluster := writeClusterWithFallback(t, nil, []string{"east=west"}, "west", "east")
	cluster.startServers(t) // Those of east do not start.
	client := cluster.resolveParticipant(t, auth.Claims{Subject: "eve", Role: auth.Attendee, Region: "west"}).HTTPClient
	for region, isLost := range map[string]bool{"east": true, "west": false, "": false, "nowhere": false} {
		testutil.WaitUntil(t, "the server has the expected admission for the region "+region, func() bool {
			response, err := httpapi.SendRequest(t.Context(), client, http.MethodGet, cluster.Deployment.GetServerURLs()[0]+httpapi.AdmissionPath+"?region="+region, "", nil)
			testutil.CheckNoError(t, err)
			defer response.Body.Close()
			var admission httpapi.Admission
			testutil.CheckNoError(t, json.NewDecoder(response.Body).Decode(&admission))
			return admission == httpapi.Admission{IsAdmitting: true, IsRegionLost: isLost}
		})
	}
}
