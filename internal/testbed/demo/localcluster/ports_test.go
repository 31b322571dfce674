package localcluster_test

import (
	"net/netip"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSpecsShareNoPortBeforeTheirServersStart(t *testing.T) {
	isAllocated := map[netip.AddrPort]bool{}
	for range 200 {
		spec, err := localcluster.BuildSpec(localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3})
		testutil.CheckNoError(t, err)
		for _, server := range spec.Regions[0].Servers {
			for _, address := range append(server.CellAddresses, server.IngestAddress) {
				if isAllocated[address] {
					t.Fatalf("%v is allocated twice, expected once", address)
				}
				isAllocated[address] = true
			}
		}
	}
}
