package browsertest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const isFedByColleagues = `parseInt(document.querySelector("#source").textContent) >= 90`

// selectSharing selects the option of the sharing control whose value is value.
func (page *page) selectSharing(value string) {
	page.t.Helper()
	page.waitForTrue(`document.querySelector("#upload-limit")?.checkVisibility()`)
	page.execute(`const select = document.querySelector("#upload-limit"); select.value = "` + value + `"; select.dispatchEvent(new Event("change"))`)
}

func TestHiddenPageFeedsAnotherUntilThatOneAvoidsPeers(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	expected, link := startClipSpeaker(t, cluster), issueLink(t, cluster, viewerClaims)
	supplier := startBrowser(t, useDefaultPolicies...).openPage(link)
	supplier.click("#join")
	supplier.waitForSound()
	supplier.minimizeWindow()

	receiver := startBrowser(t, useDefaultPolicies...).openPage(link, recordConnections)
	receiver.selectSharing("off")
	receiver.click("#join")
	receiver.waitForTrue(isFedByColleagues)
	receiver.waitForPicture("#stage", expected)
	receiver.waitForSound()
	receiver.waitForTrue(isFedByColleagues + " && connections.length > 0")
	supplier.waitForTrue(`document.querySelector("#source").textContent.endsWith("sharing with 1 colleague")`)
	receiver.saveScreenshot("page-fed-by-page")

	receiver.selectSharing("server-only")
	receiver.checkTrue(`connections.splice(0).every(({signalingState}) => signalingState === "closed")`)
	receiver.waitForTrue(`document.querySelector("#source").textContent === "Receiving from a server in europe"`)
	receiver.waitForPicture("#stage", expected)
	receiver.checkTrue("connections.length === 0")
}

func TestPageStopsSharingOnAMeteredLink(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	startClipSpeaker(t, cluster)
	browser, link := startBrowser(t), issueLink(t, cluster, viewerClaims)
	supplier := browser.openPage(link)
	supplier.click("#join")
	supplier.waitForSound()
	receiver := browser.openPage(link, `Object.defineProperty(navigator.connection, "saveData", {value: true})`)
	receiver.click("#join")
	receiver.waitForTrue(isFedByColleagues)
	receiver.checkTrue(`document.querySelector("#upload-limit").value === "off"`)

	const changeNetwork = `Object.defineProperty(navigator.connection, "type", {value: %q, configurable: true});
		navigator.connection.dispatchEvent(new Event("change"))`
	supplier.execute(fmt.Sprintf(changeNetwork, "cellular"))
	supplier.waitForTrue("probe.status.consumer_count === 0")
	receiver.waitForText("#source", "Receiving from a server")
	supplier.execute(fmt.Sprintf(changeNetwork, "wifi"))
	receiver.waitForTrue(isFedByColleagues)
}

// The demo and two pages take more than coresPerTest, so this test runs alone.
func TestDemoLinkOpenedTwiceFeedsOnePageFromTheOther(t *testing.T) {
	if !enterLAN(t) {
		return
	}
	command, readOutput := startDemo(t)
	browser, link := startBrowser(t, useDefaultPolicies...), linkPattern.FindString(readOutput())
	first := browser.openPage(link)
	first.click("#join")
	first.waitForSound()
	second := browser.openPage(link)
	second.click("#join")
	// If the first page lowers its level for a moment, the second takes those stripes from the server and keeps them.
	// One copy then still enters, and the two peer shares add up to 100%.
	waitUntil(t, func() error {
		const sourceText = `document.querySelector("#source").textContent`
		texts, totalPercent := []string{getValue[string](first, sourceText), getValue[string](second, sourceText)}, 0
		for index, text := range texts {
			var percent int
			if _, err := fmt.Sscanf(text, "%d%% received from colleagues", &percent); err == nil && strings.HasSuffix(texts[1-index], "sharing with 1 colleague") {
				totalPercent += percent
			}
		}
		if totalPercent < 90 {
			return fmt.Errorf("the pages show %q, expected peer shares that add up to at least 90%%, each with a consumer on the other page", texts)
		}
		return nil
	})
	second.waitForSound()
	testutil.CheckNoError(t, command.Process.Signal(os.Interrupt))
	if err := command.Wait(); err != nil {
		t.Errorf("the demo ended with %v, expected success:\n%s", err, readOutput())
	}
}
