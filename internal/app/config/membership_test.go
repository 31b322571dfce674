package config_test

import (
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAddedServerTrustsWhatItsSiblingsTrust(t *testing.T) {
	cluster := newCluster(t)
	cluster.Servers[0].TLS.CAFile, cluster.Servers[0].TrustForwardedFor = "../../ca.crt", true
	directory, err := config.OpenDirectory(writeCluster(t, cluster))
	testutil.CheckNoError(t, err)
	added, err := directory.AddServer(t.Context(), "europe", "203.0.113.9", "", testHosts)
	testutil.CheckNoError(t, err)
	checkEqual(t, "tls", added.TLS, cluster.Servers[0].TLS)
	checkEqual(t, "trust_forwarded_for", added.TrustForwardedFor, true)
}
