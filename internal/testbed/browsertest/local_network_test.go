package browsertest

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// Headless Chromium denies the prompt for Local Network Access.
func TestPublicLinkToPrivateServersPlaysOrNamesThePermission(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	serverURLs := cluster.Deployment.GetServerURLs()
	public := httptest.NewServer(newForwarder(t, serverURLs[0]))
	t.Cleanup(public.Close)
	t.Cleanup(public.CloseClientConnections)
	overrides := strings.ReplaceAll(fmt.Sprintf("%s=public,%s=local,%s=local", public.URL, serverURLs[0], serverURLs[1]), "http://", "")
	browser := startBrowser(t, withoutCapturePermission, chromedp.Flag("ip-address-space-overrides", overrides))
	openPublicLink := func(claims auth.Claims) *page {
		opened := browser.openTab()
		opened.isPolicyErrorExpected.Store(true)
		opened.run(loadURL(strings.Replace(issueLink(t, cluster, claims), serverURLs[0], public.URL, 1)))
		return opened
	}
	viewer := openPublicLink(viewerClaims)
	viewer.selectSharing("500kbps")
	viewer.click("#join")
	viewer.waitForText("#source", "Receiving from a server")
	viewer.checkTrue(fmt.Sprintf(`location.origin !== %q && document.querySelector("#upload-limit").value === "500kbps"`, public.URL))

	speaker := openPublicLink(auth.Claims{Subject: "eve", Role: auth.Speaker, Speaker: 1})
	speaker.waitForText("#warnings", "denies this page Local Network Access")
	speaker.checkLayouts("local-network-speaker")
}

func TestPageNamesADeniedPermissionThatKeepsItFromColleagues(t *testing.T) {
	t.Parallel()
	const denyPermission = `navigator.permissions.query = async () => Object.assign(new EventTarget(), {state: "denied"})`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), denyPermission)
	viewer.click("#join")
	viewer.waitForText("#source", "Receiving from a server in europe · This browser denies this page Local Network Access")
	viewer.checkLayouts("local-network-attendee")
}
