package config_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRegionLimitsAndFallbacks(t *testing.T) {
	for _, test := range []struct {
		serverCount, cellCount  int
		fallback, expectedError string
	}{
		{32, 2, "WEST = East", ""},
		{33, 2, "west=east", "has 33 entries, expected 1 to 32"},
		{2, 1, "west=east", "has 1 cell_addresses, expected at least 2"},
		{2, 2, "west=west", "expected the name of another region"},
		{2, 2, "west=north", "expected one of: west, east"},
		{2, 2, "west", "REGION=FALLBACK"},
	} {
		cluster, err := config.NewClusterForHosts(t.Context(), config.HostList{
			Meeting: "test", Regions: []string{"west=127.0.0.2", "east=" + strings.Repeat("127.0.0.1,", test.serverCount)}, CellCount: test.cellCount, UDPPort: 7400,
		})
		if err == nil {
			err = cluster.Deployment.SetFallbackRegions([]string{test.fallback})
		}
		if test.expectedError != "" {
			if !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("%+v: error is %v", test, err)
			}
			continue
		}
		testutil.CheckNoError(t, err)
		directory := t.TempDir()
		testutil.CheckNoError(t, cluster.Write(directory))
		loaded, err := config.LoadDeployment(filepath.Join(directory, config.DeploymentFileName))
		testutil.CheckNoError(t, err)
		if count := loaded.GetAttendeeRegion(0).CountServers(); count != 1+test.serverCount {
			t.Errorf("%+v: attendees of west have %d servers, expected their own and those of east", test, count)
		}
	}
}
