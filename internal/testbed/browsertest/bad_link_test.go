package browsertest

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPagesExplainABadLinkAndIgnoreStrayCharacters(t *testing.T) {
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1}), startBrowser(t)
	link := issueLink(t, cluster, auth.Claims{Subject: "ann", Role: auth.Attendee})
	claims := auth.Claims{Meeting: cluster.Deployment.Meeting, Subject: "ann", Role: auth.Attendee, Expiry: time.Now().Add(-time.Hour)}
	expiredToken, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
	testutil.CheckNoError(t, err)
	expired := config.FormatLink(cluster.Deployment.GetServerURLs()[0], expiredToken)
	middle := len(link) - 30
	for text, expected := range map[string]string{
		link + ".": "You are joining as ann", link + "%0D%0A": "You are joining as ann", link + "%E3%80%82)": "You are joining as ann",
		link[:middle] + "%0A" + link[middle:]: "You are joining as ann",
		link[:len(link)-1]:                    "This link is incomplete", link[:middle]: "This link is incomplete", expired: "This link has expired",
	} {
		opened := browser.openPage(text)
		opened.waitForText("#slate", expected)
		opened.closePage()
	}
	console := browser.openPage(convertToConsoleLink(link[:middle]))
	console.waitForText("#failure", "This link is incomplete")
}

func TestConsoleSaysThatAnUnansweredCommandMayTakeEffect(t *testing.T) {
	cluster := startProducedCluster(t)
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	page.waitForText("#tiles", "disks healthy")
	// The request arrives, and its answer does not.
	page.execute(`const send = fetch;
		window.fetch = async (url, options) => {
			const response = await send(url, options);
			return options.method === "POST" ? Promise.reject(new DOMException("", "TimeoutError")) : response;
		}`)
	page.submitText("banner-text", "Hello")
	page.waitForText("#action-error", "may still take effect")
	page.waitForText("#log", "posted the banner")
}
