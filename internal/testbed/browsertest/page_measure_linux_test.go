package browsertest

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

var cameraScale = flag.Int("camera-scale", 1, "size of the main picture in TestMeasurePage, in multiples of 640x360")

// TestMeasurePage compares the processor time of the WHEP page with that of pages that run the core.
func TestMeasurePage(t *testing.T) {
	if *measureDuration == 0 {
		t.Skip("needs -measure")
	}
	if !enterLAN(t) {
		return
	}
	const (
		frequency = 1000
		// In warmupDuration the publisher reaches its rate, and the browsers optimize the module.
		warmupDuration                = 15 * time.Second
		maxCPURatio                   = 1.5
		minUploadRate, maxUploadCores = 6e6, 0.5
	)
	cluster := startCluster(t, localcluster.Config{
		RegionNames: []string{"india", "america"}, ServersPerRegion: 2, BackboneDelay: 169 * time.Millisecond, BackboneLoss: lossShare,
	})
	agent, link, err := cluster.StartSpeaker(t.Context(), "Chair", farRegion, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	publisher := startBrowser(t).openPage(link, getDeviceScript("#c828a0", frequency), fmt.Sprint("devices.cameraScale = ", *cameraScale))
	startPanelists(t, cluster, *panelistCount, farRegion, nil)
	publisher.execute("devices.isTalking = true; devices.hasNoise = true")
	publisher.click("#join")
	joinMeeting := func(browser *browser, subject, sharing string, scripts ...string) *page {
		viewer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: subject, Role: auth.Attendee, Region: "america"}), scripts...)
		if sharing != "" {
			viewer.selectSharing(sharing)
		}
		viewer.click("#join")
		viewer.waitForTone(frequency)
		return viewer
	}
	whepBrowser, serverFedBrowser, pageFedBrowser, relayBrowser := startBrowser(t), startBrowser(t), startBrowser(t), startBrowser(t)
	direct, relay := joinMeeting(whepBrowser, "whep", "", withoutWebCodecs), joinMeeting(relayBrowser, "relay", "unlimited")
	serverFed := joinMeeting(serverFedBrowser, "server-fed", "server-only")
	receiver := joinMeeting(pageFedBrowser, "page-fed", "off")
	receiver.waitForTrue(isFedByColleagues)

	// The browsers are measured at the same time, so that the machine's load affects them alike.
	measureCores := func(duration time.Duration, browsers ...*browser) (cores []float64, uploadRate float64) {
		startTime, startBytes := time.Now(), getValue[float64](relay, "probe.status.uploaded_bytes")
		for _, browser := range browsers {
			cores = append(cores, browser.readCPUSeconds())
		}
		time.Sleep(duration)
		for index, browser := range browsers {
			cores[index] = (browser.readCPUSeconds() - cores[index]) / time.Since(startTime).Seconds()
		}
		return cores, 8 * (getValue[float64](relay, "probe.status.uploaded_bytes") - startBytes) / time.Since(startTime).Seconds()
	}
	time.Sleep(warmupDuration)
	cores, rate := measureCores(*measureDuration, whepBrowser, serverFedBrowser, pageFedBrowser)
	t.Logf("at %.2f Mbit/s WHEP takes %.2f cores, the core fed by a server %.2f (%.2f times), and fed by a page %.2f (%.2f times)",
		rate/1e6, cores[0], cores[1], cores[1]/cores[0], cores[2], cores[2]/cores[0])
	if max(cores[1], cores[2]) > maxCPURatio*cores[0] {
		t.Errorf("expected at most %v times the processor time of WHEP", maxCPURatio)
	}
	captured, played := recordOnsets(publisher, direct)
	checkDelays(t, captured, played)

	serverFed.minimizeWindow()
	receiver.minimizeWindow()
	hiddenCores, _ := measureCores(*measureDuration, serverFedBrowser, pageFedBrowser)
	t.Logf("hidden, the page fed by a server takes %.2f cores (%.2f of a visible one), and the page fed by a page %.2f (%.2f)",
		hiddenCores[0], hiddenCores[0]/cores[1], hiddenCores[1], hiddenCores[1]/cores[2])
	receiver.setWindowState(cdpbrowser.WindowStateNormal)

	audienceBrowser := startBrowser(t)
	for index := range int(math.Ceil(minUploadRate/rate)) - 1 {
		joinMeeting(audienceBrowser, fmt.Sprint("receiver-", index), "off", withoutDisplay).waitForTrue(isFedByColleagues)
	}
	cores, rate = measureCores(*measureDuration, pageFedBrowser, relayBrowser)
	extraCores := (cores[1] - cores[0]) * minUploadRate / rate
	t.Logf("a page that uploads %.2f Mbit/s takes %.2f cores, and one that only receives %.2f: %.2f more for 6 Mbit/s", rate/1e6, cores[1], cores[0], extraCores)
	if rate < 0.9*minUploadRate || extraCores > maxUploadCores {
		t.Errorf("expected an upload of about %v bit/s for at most %v cores", minUploadRate, maxUploadCores)
	}
}
