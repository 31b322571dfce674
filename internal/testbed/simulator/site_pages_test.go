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
