package browsertest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// markupName must appear as text wherever a page shows it.
const markupName = "<img src=x onerror=alert(1)>"

var producerClaims = auth.Claims{Subject: "producer@example.com", Role: auth.Producer}

func convertToConsoleLink(link string) string {
	return strings.Replace(link, "/#", console.PagePath+"#", 1)
}

// pressButton operates the visible button that selector matches by keyboard, and never as part of a double click.
func (page *page) pressButton(selector string) {
	page.t.Helper()
	page.waitForTrue(fmt.Sprintf("((button) => button?.checkVisibility() && (button.focus(), document.activeElement === button))(document.querySelector(%q))", selector))
	page.execute(fmt.Sprintf(`const button = document.activeElement;
		await new Promise((resolve) => setTimeout(resolve, (button.lastPressTime ?? -Infinity) + %d - performance.now()));
		button.addEventListener("keyup", () => (button.lastPressTime = performance.now()), {once: true})`, doubleClickInterval.Milliseconds()))
	page.run(chromedp.KeyEvent("\r"))
}

func (page *page) pressLabeledButton(label string) {
	page.t.Helper()
	const reactionTime = 700 * time.Millisecond // The console refuses an earlier press after a label has changed.
	selector := fmt.Sprintf("button[aria-label=%q]", label)
	page.waitForTrue(fmt.Sprintf("document.querySelector(%q) !== null", selector))
	time.Sleep(reactionTime)
	page.pressButton(selector)
}

func (page *page) submitText(id, text string) {
	page.t.Helper()
	page.execute(fmt.Sprintf("const input = document.getElementById(%q); input.value = %q; input.dispatchEvent(new Event('input')); input.form?.requestSubmit()", id, text))
}

// checkLayouts fails if the page scrolls sideways on a phone or a laptop, or has turned a name into markup.
func (page *page) checkLayouts(name string) {
	page.t.Helper()
	for _, width := range []int64{390, 1440} {
		page.run(chromedp.EmulateViewport(width, 600))
		page.waitForTrue("document.documentElement.scrollWidth <= innerWidth && !document.querySelector('main img')")
		if *screenshotDirectory != "" {
			page.run(chromedp.EmulateViewport(width, min(getValue[int64](page, "document.documentElement.scrollHeight"), 2400)))
			time.Sleep(1200 * time.Millisecond) // The plots follow the width with the next state.
			page.saveScreenshot(fmt.Sprintf("%s-%d", name, width))
		}
	}
	page.run(chromedp.EmulateViewport(640, 400))
}

func startProducedCluster(t *testing.T) *localcluster.Cluster {
	t.Helper()
	subnetMap := filepath.Join(t.TempDir(), "subnets.csv")
	testutil.CheckNoError(t, os.WriteFile(subnetMap, []byte("subnet,site,peering\n127.0.0.0/8,"+markupName+",on\n"), 0o600))
	return startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3, EditCluster: func(files *config.Cluster) {
		for index := range files.Servers {
			files.Servers[index].StartLive, files.Servers[index].SubnetMapFile = false, subnetMap
		}
	}})
}

func waitForAttendee(t *testing.T, agent *daemon.AttendeeAgent, description string, isSatisfied func(daemon.AttendeeStatus) bool) {
	t.Helper()
	testutil.WaitUntil(t, "the attendee "+description, func() bool { return isSatisfied(agent.GetStatus()) })
}

func TestProducerRunsAMeetingFromTheConsole(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	startClipSpeaker(t, cluster)
	var agents []*daemon.AttendeeAgent
	for _, name := range []string{"stayer@example.com", markupName} {
		agent, _, err := cluster.StartAttendee(t.Context(), name, 0, daemon.AttendeeOptions{}, quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		agents = append(agents, agent)
	}
	stayer, chromium := agents[0], startBrowser(t)
	refused := chromium.openPage(convertToConsoleLink(issueLink(t, cluster, auth.Claims{Subject: "attendee", Role: auth.Attendee})))
	refused.waitForText("#failure", "role is attendee")
	refused.closePage()

	page := chromium.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	page.waitForText("#speakers", "Backstage")
	page.waitForText("#tiles", "3 of 3 disks healthy")
	page.pressLabeledButton("Bring on stage: Speaker A")
	page.waitForTrue("document.activeElement.ariaLabel === 'Move backstage: Speaker A'")
	page.checkLayouts("console-waiting")
	if count := stayer.GetStatus().PlayedFrameCounts; count != [media.KindCount]int64{} {
		t.Errorf("the attendee played %v frames before the meeting was live, expected none", count)
	}
	page.pressButton("#go-live")
	page.pressButton("#confirm")
	for _, agent := range agents {
		waitForAttendee(t, agent, "plays audio", func(status daemon.AttendeeStatus) bool { return status.PlayedFrameCounts[media.Audio] > 100 })
	}
	for _, label := range []string{"Pin", "Unpin", "Mute", "Unmute"} {
		page.pressLabeledButton(label + ": Speaker A")
	}
	page.submitText("banner-text", markupName)
	waitForAttendee(t, stayer, "has the banner", func(status daemon.AttendeeStatus) bool { return status.View.Banner == markupName })
	page.pressLabeledButton("Turn off peering in " + markupName)
	page.pressButton("#confirm")
	page.waitForText("#sites", "Peering off: 2")
	page.pressLabeledButton("Turn on peering in " + markupName)
	page.submitText("search-text", "ONERROR")
	page.pressLabeledButton("Remove " + markupName)
	page.waitForText("#confirmation", "cannot be undone")
	page.saveScreenshot("console-confirmation")
	page.pressButton("#confirm")
	waitForAttendee(t, agents[1], "is refused", func(status daemon.AttendeeStatus) bool { return status.State == attendee.Refused })

	// The removed attendee's server may be the one that dies, so another must hold its figures first.
	testutil.WaitUntil(t, "europe-2 holds the removed attendee's figures", func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.GetDataDirectories()[cluster.Servers[1].ID], "reports", "*.report"))
		return slices.ContainsFunc(paths, func(path string) bool {
			contents, _ := os.ReadFile(path)
			return strings.Contains(string(contents), `"subject":"\u003cimg`)
		})
	})
	cluster.Processes[0].Kill()
	page.waitForText("#alerts", "Server europe-1 does not answer")
	page.waitForText("#tiles", "Degraded")
	page.checkLayouts("console-live")
	page.pressButton("#end-meeting")
	page.pressButton("#cancel")
	page.pressButton("#clear-banner")
	page.waitForText("#log", "removed the banner")
	page.waitForText("#phase", "Live")
	page.pressButton("#end-meeting")
	page.pressButton("#confirm")
	waitForAttendee(t, stayer, "sees the end", func(status daemon.AttendeeStatus) bool { return status.View.Phase == control.Ended })
	for _, entry := range []string{"brought Speaker A on stage", "went live", "pinned Speaker A", "unmuted Speaker A", "removed " + markupName, "ended the meeting"} {
		page.waitForText("#log", producerClaims.Subject+" "+entry)
	}
	page.pressButton("#reports")
	checkReportPage(t, page)
}

func checkReportPage(t *testing.T, page *page) {
	t.Helper()
	page.waitForText("#attendees", "stayer@example.com")
	page.waitForTrue(`/Good sessions\s+\d/.test(document.querySelector("#tiles").innerText)`)
	page.waitForText("#attendee-count", "Showing 2 of 2")
	page.waitForText("#scopes", markupName)
	page.waitForText("#alerts", "Server europe-1 did not answer")
	page.waitForText("#log", "ended the meeting")
	page.checkLayouts("report")
	directory := t.TempDir()
	page.run(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: directory})
		return err
	}))
	page.pressButton("#download-attendees")
	testutil.WaitUntil(t, "the CSV file is downloaded", func() bool {
		contents, _ := os.ReadFile(filepath.Join(directory, "all-hands-attendees.csv"))
		return strings.Contains(string(contents), "stayer@example.com")
	})
}

func TestConsoleStartsAndStopsARehearsal(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	testutil.CheckNoError(t, cluster.EnableRehearsals())
	agent, err := daemon.StartAttendeeAgent(t.Context(), cluster.GetAgentConfig(), daemon.AttendeeOptions{RehearsalPollInterval: time.Second}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})))
	page.pressButton("#rehearse")
	page.waitForTrue("!document.querySelector('#go-live').checkVisibility()")
	page.saveScreenshot("console-rehearsal-confirmation")
	page.pressButton("#confirm")
	page.waitForText("#phase", "Rehearsal")
	page.waitForText("#speakers", "Synthetic speaker 5")
	page.waitForTrue(`/Audience\s+1\s.*Audio on time\s+\d/s.test(document.querySelector("#tiles").innerText)`)
	page.checkLayouts("console-rehearsal")
	page.pressButton("#stop-rehearsal")
	page.waitForText("#phase", "Not live yet")
	page.waitForText("#tiles", "3 of 3 disks healthy")
	page.pressButton("#reports")
	page.waitForText("#title", "Rehearsal report")
	page.waitForText("#attendee-count", "Showing 1 of 1")
}

var referenceRegionNames = []string{"north-america", "south-america", "europe", "india", "east-asia", "oceania"}

func (page *page) logDuration(description string, run func()) {
	page.t.Helper()
	startTime := time.Now()
	run()
	page.t.Logf("%s took %v", description, time.Since(startTime))
}

// checkUpdates observes updateCount updates of the console's plots. With -measure, none may be late.
func (page *page) checkUpdates(updateCount int) {
	page.t.Helper()
	const maxIntervalMs = 2000
	page.execute(`window.updates = {times: [], tasks: [0]};
		new PerformanceObserver((list) => updates.tasks.push(...list.getEntries().map((entry) => entry.duration))).observe({type: "longtask"});
		new MutationObserver(() => updates.times.push(performance.now())).observe(document.querySelector(".chart"), {childList: true})`)
	for count := range updateCount + 1 {
		page.waitForTrue(fmt.Sprintf("updates.times.length > %d", count))
	}
	intervals := delays(getValue[[]float64](page, "updates.times.slice(1).map((time, index) => time - updates.times[index])"))
	slices.Sort(intervals)
	page.t.Logf("interval between updates: %v; the longest task over 50 ms took %.0f ms", intervals, getValue[float64](page, "Math.max(...updates.tasks)"))
	if *measureDuration > 0 && slices.Max(intervals) > maxIntervalMs {
		page.t.Errorf("expected at most %d ms between updates", maxIntervalMs)
	}
}

// The servers are simulated, and the consoles, their exchange and the page are real.
func TestConsoleStaysLiveWith40000Attendees(t *testing.T) {
	runInParallel(t)
	deployment := consoletest.Start(t, consoletest.Spec{
		RegionNames: referenceRegionNames, ServersPerRegion: 3, SitesPerRegion: 100, AttendeeCount: 40_000,
	})
	page := startBrowser(t).openPage(convertToConsoleLink(config.FormatLink(deployment.Nodes[0].URL, deployment.IssueToken(producerClaims))))
	page.waitForText("#tiles", "40,000")
	page.waitForText("#site-count", "Showing 100 of 600 sites")
	page.checkUpdates(10)
	page.logDuration("showing a slow disk", func() {
		deployment.Nodes[17].Server.SetHealth(recording.DiskSlow)
		page.waitForText("#alerts", "Recording on oceania-3: disk slow")
	})
	page.checkLayouts("console-40000")
	page.submitText("search-text", "person-0")
	page.waitForText("#search-status", "the first 20 matches")
	page.submitText("site-filter", "india office 099")
	page.pressLabeledButton("Plot india office 099")
	page.waitForTrue(`document.querySelector(".chart svg").ariaLabel.includes("Attendees 60")`)

	page.logDuration("opening the report", func() {
		page.pressButton("#reports")
		page.waitForText("#attendee-count", "Showing 200 of 40,000")
	})
	page.checkLayouts("report-40000")
	page.submitText("attendee-filter", "person-39990@")
	page.waitForText("#attendees", "No agent")

	page.pressButton("a[href='/console']")
	page.waitForText("#connection", "Connected to")
	page.logDuration("leaving a paused server", func() {
		deployment.Nodes[0].Freeze()
		page.waitForTrue(`/^Connected to (?!north-america-1)/.test(document.querySelector("#connection").innerText)`)
	})
	page.waitForText("#tiles", "37,778")
}
