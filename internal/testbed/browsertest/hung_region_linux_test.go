package browsertest

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// holdCoreStart keeps the core from starting until startCore is called. From then on no request to the page's own servers ends.
const holdCoreStart = `window.postedConfigs = [];
	const { postMessage } = Worker.prototype, fetchFromServer = window.fetch;
	Worker.prototype.postMessage = function (message, ...rest) {
		if (!message.config || postedConfigs.push(JSON.parse(message.config)) > 1) return postMessage.call(this, message, ...rest);
		window.startCore = () => {
			window.fetch = (url, options) => %q.split(" ").includes(new URL(url, location.href).origin) ? new Promise(() => {}) : fetchFromServer(url, options);
			postMessage.call(this, message, ...rest);
		};
	};`

func TestPageLearnsThatItsRegionHasHungSinceItsDownload(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"west", "east"}, ServersPerRegion: 2, FallbackRegions: []string{"west=east"}})
	serverURLs := cluster.Deployment.GetServerURLs()
	token, err := cluster.IssueToken(auth.Claims{Subject: "viewer", Role: auth.Attendee, Region: "west"})
	testutil.CheckNoError(t, err)
	viewer := startBrowser(t).openPage(config.FormatLink(serverURLs[0], token), fmt.Sprintf(holdCoreStart, strings.Join(serverURLs[:2], " ")))
	viewer.click("#join")
	viewer.waitForTrue("postedConfigs[0]?.IsRegionLost === false")
	for _, process := range cluster.Processes[:2] {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGSTOP))
		defer func() { testutil.CheckNoError(t, process.SendSignal(syscall.SIGCONT)) }()
	}
	viewer.execute("startCore()")
	viewer.waitForTrue("postedConfigs.at(-1).IsRegionLost")
}

func TestPageTellsARunningServerFromOneThatHangsOrIsDown(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"west"}, ServersPerRegion: 3})
	serverURLs := cluster.Deployment.GetServerURLs()
	token, err := cluster.IssueToken(auth.Claims{Subject: "viewer", Role: auth.Attendee})
	testutil.CheckNoError(t, err)
	viewer := startBrowser(t).openPage(config.FormatLink(serverURLs[0], token), "")
	waitForResult := func(timeoutMs int, expected string) {
		viewer.execute(fmt.Sprintf(`clearInterval(window.checkTimer);
			window.checkTimer = setInterval(async () => window["result%[2]d"] = String(await (await import("/assets/server_sockets.js")).checkServer(%[1]q, %[2]d)), 200)`,
			serverURLs[2], timeoutMs))
		viewer.waitForTrue(fmt.Sprintf("window.result%d === %q", timeoutMs, expected))
	}
	waitForResult(10_000, "true")
	testutil.CheckNoError(t, cluster.Processes[2].SendSignal(syscall.SIGSTOP))
	waitForResult(300, "undefined")
	testutil.CheckNoError(t, cluster.Processes[2].SendSignal(syscall.SIGKILL))
	waitForResult(20_000, "false")
}
