package browsertest

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The speaker is in another region, so the pauses do not interrupt it.
func TestDirectViewerLeavesAPausedServerAndReturnsAfterAPauseOfAll(t *testing.T) {
	t.Parallel()
	const pauseDuration = 17 * time.Second
	const lastSessionURL = `performance.getEntriesByType("resource")
		.findLast(({name, responseStatus}) => new URL(name).pathname === "/whep" && responseStatus === 201).name.split("?")[0]`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2})
	expected := startClipSpeaker(t, cluster)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee, Region: "america"}), withoutWebCodecs)
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)

	firstURL, processes := getValue[string](viewer, lastSessionURL), slices.Clone(cluster.Processes[2:])
	if firstURL != cluster.Deployment.Regions[1].Servers[0].URL+"/whep" {
		slices.Reverse(processes)
	}
	pauseTime := time.Now()
	testutil.CheckNoError(t, processes[0].SendSignal(syscall.SIGSTOP))
	viewer.checkSoundResumes(pauseTime, fmt.Sprintf("%s !== %q", lastSessionURL, firstURL))

	testutil.CheckNoError(t, processes[1].SendSignal(syscall.SIGSTOP))
	viewer.waitForText("#slate", "The server does not answer")
	time.Sleep(time.Until(pauseTime.Add(pauseDuration)))
	for _, process := range processes {
		testutil.CheckNoError(t, process.SendSignal(syscall.SIGCONT))
	}
	viewer.checkSoundResumes(time.Now(), `document.querySelector("#phase").textContent === "Live"`)
	viewer.waitForPicture("#stage", expected)
}

func TestLateEndOfAnOldSessionLeavesTheNewOnePlaying(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t).openPage(relay.getAttendeeLink())
	viewer.waitForSound()
	viewer.execute(`
		const {Player} = await import("/assets/player.js"), {fetch} = window, {signal} = new AbortController();
		window.player = new Player([document.createElement("video")]);
		window.fetch = (url, options) => url === "/hung" ? new Promise((_, reject) => (window.failRequest = reject)) : fetch(url, options);
		window.oldSession = player.play("/hung", signal).catch(() => {});
		player.play("/whep", signal).catch(() => {})`)
	viewer.waitForTrue("player.isConnected && window.failRequest")
	viewer.execute("failRequest(new Error('timeout')); await oldSession")
	viewer.checkTrue("player.isConnected")
}
