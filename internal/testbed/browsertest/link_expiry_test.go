package browsertest

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestExpiringLinksWarnAndStopWhileASignInGoesOn(t *testing.T) {
	t.Parallel()
	// Each page has this long to load and join.
	const validity = 30 * time.Second
	// The text stays recorded, since a loaded machine can poll the page only after the expiry.
	const recordWarning = `new MutationObserver(() => document.querySelector("#link-expiry")?.checkVisibility() && (sessionStorage.warning = document.querySelector("#link-expiry").textContent))
		.observe(document, {subtree: true, childList: true, attributes: true})`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	formatLink := func(claims auth.Claims) string {
		claims.Meeting = cluster.Deployment.Meeting
		token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
		testutil.CheckNoError(t, err)
		return config.FormatLink(cluster.Deployment.GetServerURLs()[0], token)
	}
	// The speaker has no camera, so the pages decode little.
	scripts := []string{recordWarning, `localStorage["camera-off"] = "true"`}
	signedIn := browser.openPage(formatLink(auth.Claims{Subject: "sam", Role: auth.Attendee, Expiry: auth.NoExpiry, ExpiryAfterEnd: time.Now().Add(-time.Hour)}), scripts...)
	signedIn.click("#join")
	signedIn.waitForText("#phase", "Live")
	openExpiring := func(claims auth.Claims, path string, extraScripts ...string) *page {
		claims.Expiry = time.Now().Add(validity)
		link, err := config.ParseLink(formatLink(claims))
		testutil.CheckNoError(t, err)
		return browser.openPage(fmt.Sprintf("%s%s#token=%s", link.ServerURL, path, link.Token), append(extraScripts, scripts...)...)
	}
	peer := openExpiring(auth.Claims{Subject: "ann", Role: auth.Attendee}, "/")
	peer.click("#join")
	direct := openExpiring(auth.Claims{Subject: "bob", Role: auth.Attendee}, "/", withoutWebCodecs)
	direct.click("#join")
	speaker := openExpiring(auth.Claims{Subject: "eve", Role: auth.Speaker, Speaker: 1}, "/speaker")
	speaker.click("#join")
	producer := openExpiring(producerClaims, "/console")
	if *screenshotDirectory != "" {
		peer.checkLayouts("expiry-attendee")
		speaker.checkLayouts("expiry-speaker")
	}
	for expiring, selector := range map[*page]string{peer: "#slate-detail", direct: "#slate-detail", speaker: "#failure", producer: "#failure"} {
		expiring.waitForText(selector, "This link has expired")
		expiring.checkTrue(`sessionStorage.warning?.includes("Your link expires at")`)
	}
	signedIn.run(reloadDocument())
	signedIn.waitForText("#phase", "Live")
	signedIn.checkTrue(`sessionStorage.warning === undefined`)
}
