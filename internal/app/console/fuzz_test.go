package console_test

import (
	"net/http"
	"net/url"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/testbed/consoletest"
)

// FuzzRequest sends any query, body and credential to the console's endpoints. A panic in a handler
// closes the connection, which fails the request.
func FuzzRequest(f *testing.F) {
	deployment := consoletest.Start(f, consoletest.Spec{RegionNames: []string{"europe"}, ServersPerRegion: 2, SitesPerRegion: 1, AttendeeCount: 10})
	endpoints := [][2]string{
		{"GET", "console/report"}, {"GET", "console/report/sites.csv"}, {"GET", "console/timeline"}, {"GET", "console/participants"},
		{"POST", "console/actions"}, {"POST", "console/rehearsal"}, {"POST", "rehearsal/join"}, {"POST", "peer/1/part"},
	}
	for index := range uint8(2 * len(endpoints)) {
		f.Add(index, "meeting=earlier&query=p&rehearsal=1", `{"kind": "set_banner", "text": "Hello", "speaker": 1}`, "")
	}
	f.Add(uint8(5), "", `{"duration_seconds": 60}`, "")
	f.Add(uint8(7), "", "null", "europe-2~1~AAAA")
	clients := []console.Client{deployment.GetClient(0, operator), deployment.GetClient(0, producer)}
	f.Fuzz(func(t *testing.T, index uint8, query, body, credential string) {
		client, endpoint := clients[int(index)/len(endpoints)%len(clients)], endpoints[int(index)%len(endpoints)]
		if credential != "" {
			client.Token = url.PathEscape(credential)
		}
		values, _ := url.ParseQuery(query)
		status, _ := sendRequest(t, client, endpoint[0], endpoint[1]+"?"+values.Encode(), body)
		if status == http.StatusInternalServerError || credential != "" && status/100 != 4 {
			t.Fatalf("%v has the status %d, expected no internal error, and a refusal of a credential that was not issued", endpoint, status)
		}
	})
}
