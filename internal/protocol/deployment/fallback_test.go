package deployment_test

import (
	"net/netip"
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/deployment"
)

// Regions a and b are each other's fallback, c uses b, and d has none.
func newDeployment() *deployment.Deployment {
	var servers deployment.Deployment
	for index, names := range [][2]string{{"a", "b"}, {"b", "a"}, {"c", "b"}, {"d", ""}} {
		var server deployment.Server
		for shard := range 4 {
			server.CellAddresses = append(server.CellAddresses, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(10*index+shard)))
		}
		servers.Regions = append(servers.Regions, deployment.Region{Name: names[0], FallbackRegion: names[1], Servers: []deployment.Server{{IsVacant: true}, server}})
	}
	return &servers
}

func TestRegionsShareNoCell(t *testing.T) {
	for region, expected := range [][]uint16{{0, 1, 12}, {10, 11, 2, 3}, {20, 21, 22, 23, 13}, {30, 31, 32, 33}} {
		var ports []uint16
		for _, server := range newDeployment().GetAttendeeRegion(region).IterateServers() {
			for _, address := range server.CellAddresses {
				ports = append(ports, address.Port())
			}
		}
		if !slices.Equal(ports, expected) {
			t.Errorf("region %d has the ports %v, expected %v", region, ports, expected)
		}
	}
}

func TestChainsOfFallbackRegionsShareAClock(t *testing.T) {
	for region, expected := range []bool{true, true, true, false} {
		if actual := newDeployment().SharesClock(0, region); actual != expected {
			t.Errorf("SharesClock(0, %d) is %v, expected %v", region, actual, expected)
		}
	}
}
