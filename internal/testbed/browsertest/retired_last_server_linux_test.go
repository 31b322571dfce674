package browsertest

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPagesWithOnlyARetiredServerLearnOfThatFromAnotherRegion(t *testing.T) {
	runInParallel(t)
	const recordConfigs = `window.postedConfigs = [];
		const { postMessage } = Worker.prototype;
		Worker.prototype.postMessage = function (message, ...rest) {
			if (message.config) postedConfigs.push(message.config);
			postMessage.call(this, message, ...rest);
		};`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2}), startBrowser(t)
	retired := cluster.Deployment.Regions[0].Servers[0]
	cluster.Processes[1].Kill()
	// The others would wait 30 s for a retired server that they reach.
	testutil.CheckNoError(t, cluster.Processes[0].SendSignal(syscall.SIGSTOP))
	directory, err := config.OpenDirectory(t.ArtifactDir())
	testutil.CheckNoError(t, err)
	_, _, err = directory.RetireServer(retired.Name)
	testutil.CheckNoError(t, err)
	for _, process := range cluster.Processes[2:] {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGHUP))
	}
	for _, server := range cluster.Deployment.Regions[1].Servers {
		waitUntil(t, func() error {
			published, err := config.FetchDeployment(t.Context(), http.DefaultClient, server.URL)
			if err == nil && !slices.Contains(published.RetiredServers, retired.Name) {
				err = fmt.Errorf("server %s has the retired servers %q, expected %s", server.Name, published.RetiredServers, retired.Name)
			}
			return err
		})
	}
	testutil.CheckNoError(t, cluster.Processes[0].SendSignal(syscall.SIGCONT))

	viewer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "eve", Role: auth.Attendee, Region: "europe"}), recordConfigs)
	viewer.click("#join")
	speaker := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "ann", Role: auth.Speaker, Speaker: 1, Region: "europe"}), recordConfigs)
	for _, opened := range []*page{speaker, viewer} {
		opened.waitForTrue(fmt.Sprintf("postedConfigs[0]?.includes(%q) && !postedConfigs.at(-1).includes(%[1]q)", retired.IngestAddress.String()))
	}
}
