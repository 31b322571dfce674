package config_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestServersOfOneMachineGetDistinctMetricsAddresses(t *testing.T) {
	hosts := config.HostList{Meeting: "q1", Regions: []string{"lab=127.0.0.1,127.0.0.2,127.0.0.2"}, CellCount: 1, UDPPort: 7400}
	cluster, err := config.NewClusterForHosts(t.Context(), hosts)
	testutil.CheckNoError(t, err)
	var actual []string
	for _, server := range cluster.Servers {
		actual = append(actual, server.Listen.Metrics)
	}
	if expected := []string{"127.0.0.1:9740", "127.0.0.2:9740", "127.0.0.2:9741"}; !slices.Equal(actual, expected) {
		t.Errorf("listen.metrics is %q, expected %q", actual, expected)
	}
}
