package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestMonitorOutlastsTheLinksServerAndItsRegion(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2})
	agent, _, err := cluster.StartSpeaker(t.Context(), "Speaker A", 1, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) { _ = agent.PublishFrame(frame) })
	programme, claims := picture{name: "Speaker A", width: clipMainWidth, color: clipColors[0]}, producerClaims
	claims.Region = "europe"
	producer := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, claims)))
	producer.waitForPicture("#programme", programme)
	producer.execute("await navigator.serviceWorker.ready")
	producer.waitForTrue("navigator.serviceWorker.controller")

	// The other servers answer a probe late, so an answer of the link worker for the dead server would always win.
	producer.execute(`const sendRequest = fetch;
		window.fetch = async (url, options) => {
			if (String(url).includes("/api/console/session") && !String(url).startsWith(location.origin)) await new Promise((resolve) => setTimeout(resolve, 1000));
			return sendRequest(url, options);
		}`)
	cluster.Processes[0].Kill()
	producer.waitForText("#alerts", "Server europe-1 does not answer")
	producer.selectOption("#monitor-mode", "off")
	producer.selectOption("#monitor-mode", "silent")
	producer.waitForPicture("#programme", programme)

	producer.execute(`window.firstTile = document.querySelector("#programme .tile")`)
	cluster.Processes[1].Kill()
	producer.waitForTrue("!firstTile.isConnected")
	producer.waitForPicture("#programme", programme)
}

// The servers are simulated, and the consoles, their exchange and the page are real.
func TestConsoleShowsNoPartialFigureAndFitsALaptop(t *testing.T) {
	runInParallel(t)
	deployment := consoletest.Start(t, consoletest.Spec{RegionNames: referenceRegionNames, ServersPerRegion: 3, SitesPerRegion: 5, AttendeeCount: 18_000})
	producer := startBrowser(t).openPage(convertToConsoleLink(config.FormatLink(deployment.Nodes[0].URL, deployment.IssueToken(producerClaims))))
	producer.run(chromedp.EmulateViewport(1280, 720))
	producer.waitForText("#tiles", "18,000")
	producer.waitForTrue(`!document.querySelector("#regions").innerText.includes("Checking")`)
	producer.execute(`document.querySelector("#regions").scrollIntoView()`)
	producer.saveScreenshot("console-laptop")
	producer.checkTrue(`[...document.querySelectorAll(".table-frame")].every((frame) => frame.scrollWidth <= frame.clientWidth)`)

	// On an overloaded machine a further server can miss a poll. Each figure must omit exactly the servers that the alerts name.
	producer.execute(`window.wrongFigures = new Set();
		const tile = document.querySelector("#tiles strong");
		new MutationObserver(() => {
			const silentCount = document.querySelector("#alerts").textContent.match(/does not answer/g)?.length ?? 0;
			const expected = (18_000 - 1000 * silentCount).toLocaleString("en");
			if (![expected, "Checking"].includes(tile.textContent) || tile.textContent === "0") wrongFigures.add(tile.textContent + " with " + silentCount + " silent servers");
		}).observe(tile, {childList: true})`)
	deployment.Nodes[0].Freeze()
	producer.waitForText("#tiles", "17,000")
	if actual := getValue[[]string](producer, `[...wrongFigures]`); len(actual) > 0 {
		t.Errorf("the console showed the audiences %q, expected 18,000 less 1,000 for each silent server, and never 0", actual)
	}

	for _, node := range deployment.Nodes[1:] {
		node.Server.SetHealth(recording.DiskSlow)
	}
	producer.waitForTrue(`document.querySelector("#alerts").children.length > 20`)
	producer.checkTrue(`document.querySelector("#content").offsetTop < innerHeight / 2`)
}
