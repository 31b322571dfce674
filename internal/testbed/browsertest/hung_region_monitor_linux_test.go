package browsertest

import (
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestMonitorLeavesARegionThatDoesNotAnswer(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 3})
	agent, _, err := cluster.StartSpeaker(t.Context(), "Speaker A", 1, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) { _ = agent.PublishFrame(frame) })
	programme, claims := picture{name: "Speaker A", width: clipMainWidth, color: clipColors[0]}, producerClaims
	claims.Region = "europe"
	producer := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, claims)))
	producer.waitForPicture("#programme", programme)
	producer.waitForTrue("navigator.serviceWorker.controller")
	producer.execute(`await (await import("/assets/api.js")).getJSON("/api/meeting")`) // The link worker remembers the server that answers.
	producer.execute(`window.firstTile = document.querySelector("#programme .tile")`)
	for _, process := range cluster.Processes[:3] {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGSTOP))
	}
	startTime := time.Now()
	producer.waitForTrue("!firstTile.isConnected")
	producer.waitForPicture("#programme", programme)
	t.Logf("the picture returned after %v", time.Since(startTime))
}
