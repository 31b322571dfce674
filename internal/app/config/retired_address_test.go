package config_test

import (
	"net/netip"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestServerAddressOfARetiredServerIsIgnored(t *testing.T) {
	cluster := newCluster(t)
	kept, retired := &cluster.Servers[0], cluster.Servers[1].Name
	kept.ServerAddresses = map[string]netip.AddrPort{retired: netip.MustParseAddrPort("203.0.113.9:1")}
	directory, err := config.OpenDirectory(writeCluster(t, cluster))
	testutil.CheckNoError(t, err)
	_, _, err = directory.RetireServer(retired)
	testutil.CheckNoError(t, err)
	loaded, err := config.LoadServer(config.GetServerConfigPath(directory.Path, kept.Name))
	testutil.CheckNoError(t, err)
	checkEqual(t, "regions", loaded.GetDeploymentView().Regions, loaded.Deployment.Regions)
}
