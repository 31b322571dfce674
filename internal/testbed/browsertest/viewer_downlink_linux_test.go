package browsertest

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// Without padding, the viewer would try main video after 5 s, and then wait for 30 s.
func TestDirectViewerRegainsFullQualityWhenItsDownlinkWidens(t *testing.T) {
	runInParallel(t)
	if !enterNamespace(t) {
		return
	}
	const narrowDuration, maxRecoveryTime = 8 * time.Second, 10 * time.Second
	isReduced := fmt.Sprint(`document.querySelector("#stage video").videoWidth < `, clipMainWidth)
	home := startInternet(t, 0).addRouter(routerSpec{delay: 15 * time.Millisecond, uplinkMbps: 5})
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: moveServers(serverAddress)})
	expected := startClipSpeaker(t, cluster)
	link := issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee})
	viewer := home.addLaptop().startBrowser(t).openPage(link, withoutWebCodecs)
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)
	viewer.waitForTrue("!(" + isReduced + ")")

	home.limitDownlink(170, 60*time.Millisecond)
	viewer.waitForTrue(isReduced)
	for endTime := time.Now().Add(narrowDuration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		viewer.checkTrue(isReduced)
	}
	home.limitDownlink(50_000, 60*time.Millisecond)
	wideTime := time.Now()
	viewer.waitForTrue("!(" + isReduced + ")")
	t.Logf("main video returned after %v", time.Since(wideTime))
	if time.Since(wideTime) > maxRecoveryTime {
		t.Errorf("expected at most %v", maxRecoveryTime)
	}
}
