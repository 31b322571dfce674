package browsertest

import (
	"bytes"
	"os"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPageMovesToAServerThatWasAddedAfterItJoined(t *testing.T) {
	runInParallel(t)
	const speakerRefreshDelay = 17 * time.Second // Both servers reopen, and a speaker asks one every 10 s.
	clusterConfig := localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}
	cluster := startCluster(t, clusterConfig)
	startClipSpeaker(t, cluster)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForSound()

	spec, err := localcluster.BuildSpec(clusterConfig)
	testutil.CheckNoError(t, err)
	free := spec.Regions[0].Servers[0]
	directory, err := config.OpenDirectory(t.ArtifactDir())
	testutil.CheckNoError(t, err)
	port := free.IngestAddress.Port()
	added, err := directory.AddServer(t.Context(), "europe", "127.0.0.1", "", config.HostList{CellCount: 1, UDPPort: port, HTTPPort: port})
	testutil.CheckNoError(t, err)
	path := config.GetServerConfigPath(directory.Path, added.Name)
	text, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(path, bytes.Replace(text, []byte(added.Listen.Metrics), nil, 1), 0o600))
	for _, process := range cluster.Processes {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGHUP))
	}
	time.Sleep(speakerRefreshDelay)
	testutil.CheckNoError(t, cluster.StartAddedServer(t.Context(), added.Name, free.URL))

	viewer.execute("performance.clearResourceTimings()")
	cluster.Processes[0].Kill() // It has served the page.
	viewer.waitForTrue(`performance.getEntriesByType("resource").some((entry) => entry.name.includes("/api/peer") && entry.responseStatus === 200)`)
	cluster.Processes[1].Kill()
	time.Sleep(time.Second) // Longer than the playout delay.
	viewer.waitForSound()
	viewer.checkTrue("!" + hasRequestedWHEP)
}
