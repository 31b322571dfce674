package browsertest

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestPageNamesALossThatLeftNothingInItsStorage(t *testing.T) {
	runInParallel(t)
	bug := knownbug.ExpectFailure(t, "S14", `^the warnings are .*, expected one about the recording$`)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	link := issueLink(t, cluster, annClaims)
	publisher := browser.openPage(link, getTalkingScript(annCamera.color))
	publisher.click("#join")
	publisher.waitUntilSavedAdvances()
	browser.killTabs()

	// A disk that was full from the start leaves the storage empty, as that of another profile is.
	reopened := startBrowser(t).openPage(link, getTalkingScript(annCamera.color))
	reopened.click("#join")
	reopened.waitUntilSavedAdvances()
	if warnings := getValue[string](reopened, `document.querySelector("#warnings").textContent`); !strings.Contains(warnings, "the recording") {
		bug.Errorf("the warnings are %q, expected one about the recording", warnings)
	}
}
