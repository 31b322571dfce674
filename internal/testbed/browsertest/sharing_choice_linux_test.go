package browsertest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func disableStartLive(files *config.Cluster) {
	for index := range files.Servers {
		files.Servers[index].StartLive = false
	}
}

// checkChoiceAppliesOnOtherHost opens one server's page under two host names, which /api/meeting is made to list.
func checkChoiceAppliesOnOtherHost(t *testing.T, firstHost, secondHost, meetingOverrides string) {
	t.Helper()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	listHosts := fmt.Sprintf(`
		const {json} = Response.prototype, server_urls = [%q, %q].map((host) => "http://" + host + ":" + location.port);
		Response.prototype.json = async function () {
			return {...await json.call(this), regions: [{name: "europe", server_urls}], %s};
		};
		const sendRequest = fetch;
		// The page's content security policy does not list those hosts.
		window.fetch = (url, options) => sendRequest(String(url).replace(/^http:..[^/]+/, ""), options).then((response) => {
			if (String(url).endsWith("/api/server-only")) window.storedChoice = options.method === "POST" ? "server-only" : "unlimited";
			return response;
		});`, firstHost, secondHost, meetingOverrides)
	browser, link := startBrowser(t), issueLink(t, cluster, viewerClaims)
	first := browser.openPage(strings.Replace(link, "127.0.0.1", firstHost, 1), listHosts)
	for _, choice := range []string{"server-only", "unlimited"} {
		first.selectSharing(choice)
		getValue[string](first, "document.cookie") // The read waits for earlier writes.
		first.waitForTrue(fmt.Sprintf("window.storedChoice === %q", choice))
		second := browser.openPage(strings.Replace(link, "127.0.0.1", secondHost, 1), listHosts)
		second.waitForText("#join", "Join the meeting")
		second.checkTrue(fmt.Sprintf(`document.querySelector("#upload-limit").value === %q`, choice))
		second.checkTrue(fmt.Sprintf(`document.querySelector("#sharing-note").hidden === %t`, choice == "server-only"))
		second.closePage()
	}
}

func TestServersOnlyAppliesOnEveryServerOfTheDomain(t *testing.T) {
	t.Parallel()
	checkChoiceAppliesOnOtherHost(t, "eu-1.meet.localhost", "eu-2.meet.localhost", "is_server_only: false") // The cookie suffices.
}

func TestServersOnlyAppliesOnServersWithoutACommonDomain(t *testing.T) {
	t.Parallel()
	checkChoiceAppliesOnOtherHost(t, "127.0.0.1", "localhost", "")
}

// The servers' ports give each its own localStorage, and cookies are disabled.
func TestServersOnlyAppliesAfterTheLinksServerHasFailed(t *testing.T) {
	t.Parallel()
	const withoutCookies = `Object.defineProperty(document, "cookie", {get: () => "", set() {}})`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	browser, serverURLs := startBrowser(t, useDefaultPolicies...), cluster.Deployment.GetServerURLs()
	openLink := func(serverIndex int, subject string) *page {
		token, err := cluster.IssueToken(auth.Claims{Subject: subject, Role: auth.Attendee})
		testutil.CheckNoError(t, err)
		opened := browser.openPage(config.FormatLink(serverURLs[serverIndex], token), withoutCookies)
		opened.waitForTrue(`document.querySelector("#join")?.hidden === false`)
		return opened
	}
	openLink(0, "ann").selectSharing("server-only")
	for _, directory := range cluster.GetDataDirectories() {
		waitUntil(t, func() error {
			_, err := os.Stat(filepath.Join(directory, "server-only", control.GetPseudonym("ann")))
			return err
		})
	}
	cluster.Processes[0].Kill()
	openLink(1, "ann").checkTrue(`document.querySelector("#upload-limit").value === "server-only"`)
	openLink(1, "bo").checkTrue(`document.querySelector("#upload-limit").value === "unlimited"`)
}

func TestUndoneChoiceInTheLobbyDoesNotOverrideALaterServersOnly(t *testing.T) {
	t.Parallel()
	const recordMethod = `const sendRequest = fetch;
		window.fetch = (url, options) => sendRequest(url, options).then((response) => {
			if (String(url).endsWith("/api/server-only")) window.lastMethod = options.method;
			return response;
		});`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), recordMethod)
	viewer.selectSharing("server-only")
	viewer.waitForTrue(`window.lastMethod === "POST"`)
	viewer.selectSharing("unlimited")
	viewer.waitForTrue(`window.lastMethod === "DELETE"`)
	// A choice on another server's page creates this file, and leaves this origin's storage unchanged.
	for _, directory := range cluster.GetDataDirectories() {
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, "server-only", control.GetPseudonym(viewerClaims.Subject)), nil, 0o600))
	}
	viewer.execute(`window.isFirstLoad = true; setTimeout(() => location.reload())`)
	viewer.waitForTrue(`!window.isFirstLoad && document.querySelector("#join")?.hidden === false`)
	viewer.checkTrue(`document.querySelector("#upload-limit").value === "server-only"`)
}

// The link's host differs from the agent's, so a click on the link's page does not count on the agent's.
func TestAgentTakesTheSharingChoiceAndOneClickBeforeTheStart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		disableStartLive(files)
		files.Deployment.LinkURL = strings.Replace(files.Deployment.GetServerURLs()[0], "127.0.0.1", "localhost", 1)
	}})
	startClipSpeaker(t, cluster)
	agent, err := daemon.StartAttendeeAgent(t.Context(), cluster.GetAgentConfig(), daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	link := strings.Replace(issueLink(t, cluster, viewerClaims), "127.0.0.1", "localhost", 1) + getPortParameter("agent", agent.URL)
	viewer := startBrowser(t, append(slices.Clone(useDefaultPolicies), chromedp.Flag("disable-popup-blocking", true))...).openPage(link)
	viewer.selectSharing("server-only")
	viewer.checkTrue(`document.querySelector("#use-agent").hidden`)
	viewer.selectSharing("off")
	// The gesture of a repeated click could reach the agent's page, so these clicks have none.
	viewer.execute(`const button = document.querySelector("#use-agent"); button.click(); setInterval(() => button.click(), 5000)`)
	viewer.waitForTrue(fmt.Sprintf("location.origin === %q", agent.URL))
	viewer.waitForText("#slate", "The meeting will start soon")
	if limit := agent.GetState().UploadLimit; limit >= 0 {
		t.Errorf("the agent's upload limit is %d, expected a negative value after selecting \"off\"", limit)
	}

	viewer.click("#start-sound")
	producer := newProducerClient(t, cluster)
	submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Speaker: 1})
	submitAction(t, producer, control.Action{Kind: control.GoLive})
	viewer.waitForSound()
}
