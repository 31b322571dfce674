package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestPageNamesALossThatLeftNothingInItsStorage(t *testing.T) {
	runInParallel(t)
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
	reopened.waitForText("#warnings", "the recording may lack")
	reopened.waitForText("#saved", "but a part may be missing")

	// The first profile still has its spool.
	browser.openPage(link, getTalkingScript(annCamera.color))
	reopened.waitForTrue(`!document.querySelector("#warnings").textContent.includes("the recording")`)
	reopened.checkTrue(`!document.querySelector("#saved").textContent.includes("missing")`)
}
