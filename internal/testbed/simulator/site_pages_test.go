package simulator_test

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

func TestPagesAndAgentsOfAnOfficeShareOneCopy(t *testing.T) {
	t.Parallel()
	const officeClass, maxCopyCount = 0, 1.5
	for _, filtersMDNS := range []bool{false, true} {
		t.Run(fmt.Sprint("mDNS filtered ", filtersMDNS), func(t *testing.T) {
			t.Parallel()
			source := loadScenario(t, "testdata/pages.yaml", 1, simulator.Overrides{})
			office := &source.AccessClasses[officeClass]
			source.BrowserShare, office.NAT, office.Site.FiltersMDNS = 0.8, scenario.NATUDPBlocked, filtersMDNS
			figures := runSimulation(t, newOptions(source)).Result.Classes[office.Name]
			if !(figures.SiteCopies <= maxCopyCount) {
				t.Errorf("site_copies is %v, expected at most %v", figures.SiteCopies, maxCopyCount)
			}
			checkAtLeast(t, "audio_on_time", figures.AudioOnTime, 0.999)
			checkAtLeast(t, "main_on_time", figures.MainOnTime, 0.99)
		})
	}
}

func TestPagesOfAnOfficeWithoutANATShareOneCopy(t *testing.T) {
	t.Parallel()
	const maxCopyCount = 1.5
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 24s
duration: 6s
browser_share: 100%
regions: [{name: east, attendees: 40, speakers: 2, servers: 2, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: office, share: 60%, uplink: 50Mbps, downlink: 100Mbps, delay: 2ms, jitter: 2ms, queue: 50ms, site: {size: 100, uplink: 20Mbps, downlink: 50Mbps}}
  - {name: fibre, share: 40%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, jitter: 2ms, queue: 60ms, nat: cone}
churn: {per_minute: 0}`))
	if copyCount := result.Classes["office"].SiteCopies; !(copyCount <= maxCopyCount) {
		t.Errorf("site_copies is %v, expected at most %v", copyCount, maxCopyCount)
	}
	checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.99)
}
