package config_test

import (
	"errors"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

// writeParkedDirectory returns a directory whose region asia is parked. Nothing contacts its addresses.
func writeParkedDirectory(t *testing.T, hosts config.HostList) (*config.Directory, *config.Cluster) {
	t.Helper()
	hosts.Meeting, hosts.Regions = "q1", []string{"asia=192.0.2.1,192.0.2.2", "europe=192.0.2.3,192.0.2.4"}
	cluster, err := config.NewClusterForHosts(t.Context(), hosts)
	testutil.CheckNoError(t, err)
	path := t.TempDir()
	testutil.CheckNoError(t, cluster.Write(path))
	directory, err := config.OpenDirectory(path)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, errors.Join(directory.SetParkingTarget("europe"), directory.CommitParking()))
	directory, err = config.OpenDirectory(path)
	testutil.CheckNoError(t, err)
	return directory, cluster
}

func TestResumptionHasTheHomeRegionsSchemeAndCanBeRepeated(t *testing.T) {
	for _, scheme := range []string{"http:", "https:"} {
		directory, _ := writeParkedDirectory(t, config.HostList{CellCount: 1, UDPPort: 7400, IsTLSDisabled: scheme == "http:"})
		planResumption := func(region string) (*config.Resumption, error) {
			return directory.PlanResumption(t.Context(), config.HostList{CellCount: 1, UDPPort: 7400, Regions: []string{region}})
		}
		plan, err := planResumption("Asia=192.0.2.1,192.0.2.9")
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, directory.CommitResumption(plan))
		if server := plan.Servers[0]; server.Name != "asia-3" || !strings.HasPrefix(server.URL, scheme) {
			t.Errorf("the first new server is %s at %s, expected asia-3 with the scheme %s", server.Name, server.URL, scheme)
		}
		if plan, err := planResumption("asia=192.0.2.9, 192.0.2.1"); err != nil || plan.HasChanges() || len(plan.Servers) != 2 {
			t.Errorf("the repeated plan is %+v with the error %v, expected the same two servers and no change", plan, err)
		}
		for _, region := range []string{"asia=192.0.2.8,192.0.2.9", "asia=", "asia", "africa=192.0.2.8"} {
			if _, err := planResumption(region); err == nil {
				t.Errorf("the plan for %q has no error, expected one", region)
			}
		}
	}
}

func TestMembershipNeedsTheDeploymentsOwnSignature(t *testing.T) {
	hosts := config.HostList{CellCount: 1, UDPPort: 7400}
	directory, cluster := writeParkedDirectory(t, hosts)
	other, otherCluster := writeParkedDirectory(t, hosts)
	for name, test := range map[string]struct {
		source  *config.Deployment
		signer  *config.Cluster
		isValid bool
	}{"own": {directory.Deployment, cluster, true}, "other key": {directory.Deployment, otherCluster, false}, "other deployment": {other.Deployment, cluster, false}} {
		data, err := test.source.SignMembership(test.signer.AuthorityKey)
		testutil.CheckNoError(t, err)
		if _, err := cluster.Deployment.ParseMembership(data); (err == nil) != test.isValid {
			t.Errorf("%s: the error is %v, expected success: %t", name, err, test.isValid)
		}
	}
}
