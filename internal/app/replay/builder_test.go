package replay

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

// startLibraries returns the libraries of the servers eu-1 to eu-3 and us-1 to us-3. Those of cutNames reach only their own region.
func startLibraries(t *testing.T, cutNames []string) (libraries []*Library) {
	servers, muxes := &deployment.Deployment{Regions: []deployment.Region{{Name: "eu"}, {Name: "us"}}}, map[string]*http.ServeMux{}
	for regionIndex := range servers.Regions {
		for region, index := &servers.Regions[regionIndex], 1; index <= 3; index++ {
			name := fmt.Sprintf("%s-%d", region.Name, index)
			muxes[name] = http.NewServeMux()
			listener := httptest.NewServer(muxes[name])
			t.Cleanup(listener.Close)
			region.Servers = append(region.Servers, deployment.Server{Name: name, URL: listener.URL})
		}
	}
	keys := auth.GenerateDeploymentKeys(suite.Standard{}, rand.NewChaCha8([32]byte{}), servers)
	isCut := func(id deployment.ServerID) bool { return slices.Contains(cutNames, servers.GetServer(id).Name) }
	for _, id := range NewLibrary(Config{Deployment: servers}).listServers() {
		library := NewLibrary(Config{
			Deployment: servers, ID: id, SigningKey: keys.Servers[id.Region][id.Index].SigningKey, Client: http.DefaultClient,
			GetControl:  func() *control.Snapshot { return &control.Snapshot{} },
			IsReachable: func(other deployment.ServerID) bool { return other.Region == id.Region || !isCut(id) && !isCut(other) },
		})
		library.Mount(muxes[servers.GetServer(id).Name])
		libraries = append(libraries, library)
	}
	return libraries
}

// newRequestedReplay returns the state after a request to eu-1 that accepts gaps, and the failures of failedNames.
func newRequestedReplay(failedNames []string) control.ReplayState {
	file := control.File{Entries: []control.Entry{{ID: 1, Action: control.NewReplayRequest("q1", "eu-1", true)}}}
	for index, name := range failedNames {
		failure := control.NewBuilderFailure(file.GetSchedule().Meetings[0], name, "no space")
		file.Entries = append(file.Entries, control.Entry{ID: control.EntryID(index + 2), Action: failure})
	}
	return file.GetSchedule().Meetings[0].Replay
}

func TestFirstServerThatReachesEveryRegionBuilds(t *testing.T) {
	for _, test := range []struct {
		name                  string
		cutNames, failedNames []string
		expected              string
	}{
		{name: "no fault", expected: "eu-1"},
		{name: "requester is cut off", cutNames: []string{"eu-1"}, expected: "eu-2"},
		{name: "next server is cut off", cutNames: []string{"eu-2"}, failedNames: []string{"eu-1"}, expected: "eu-3"},
		{name: "region is lost", cutNames: []string{"us-1", "us-2", "us-3"}, expected: "eu-1"},
		{name: "all others have failed", cutNames: []string{"eu-1"}, failedNames: []string{"eu-2", "eu-3", "us-1", "us-2", "us-3"}, expected: "eu-1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			replay := newRequestedReplay(test.failedNames)
			var builders []string
			for _, library := range startLibraries(t, test.cutNames) {
				if library.isBuilder(t.Context(), replay) {
					builders = append(builders, library.getServerName(library.config.ID))
				}
			}
			if !slices.Equal(builders, []string{test.expected}) {
				t.Errorf("the builders are %v, expected only %s", builders, test.expected)
			}
		})
	}
}

func TestRequesterWhoseExportLackedSourcesBuildsLast(t *testing.T) {
	libraries, replay := startLibraries(t, nil), newRequestedReplay(nil)
	if !libraries[0].defersPartialExport(t.Context(), replay) || libraries[0].isBuilder(t.Context(), replay) || !libraries[1].isBuilder(t.Context(), replay) {
		t.Error("eu-1 keeps the request, expected it to pass to eu-2")
	}
	if libraries[0].defersPartialExport(t.Context(), newRequestedReplay([]string{"eu-2", "eu-3", "us-1", "us-2", "us-3"})) {
		t.Error("eu-1 defers after all others have failed, expected it to publish with gaps")
	}
}
