package statistics

import (
	"fmt"
	"maps"
	"slices"

	"example.com/meshrelay/internal/server/cell"
)

// listAdvice names the offices among people, who are those of site, in which several pages reached no colleague for most of their
// time. Outside the subnet map, a public address names an office.
func listAdvice(region, site string, people audience) (advice []string) {
	pageCounts := map[string]int{}
	for _, record := range people {
		switch {
		case record.getLongestSharing() != cell.AddressHidden:
		case site != "":
			pageCounts["site "+site]++
		case record.PublicIP.IsValid(): // An erasure removes it.
			pageCounts["the network behind "+record.PublicIP.String()]++
		}
	}
	for _, office := range slices.Sorted(maps.Keys(pageCounts)) {
		if pageCounts[office] > 1 {
			advice = append(advice, fmt.Sprintf("In %s (region %s), %d pages reached no colleague, so each drew its own copy. If they share a LAN, "+
				"run an office relay there, let mDNS pass, or add the servers' URLs to the Chrome and Edge policy WebRtcLocalIpsAllowedUrls. "+
				"If the pages say that Local Network Access is denied, add those URLs to the policy LocalNetworkAccessAllowedForUrls.", office, region, pageCounts[office]))
		}
	}
	return advice
}
