package browsertest

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (page *page) dispatchMouseEvent(event input.DispatchMouseEventParams) {
	page.t.Helper()
	page.run(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, input.DispatchMouseEvent, event)
		return err
	}))
}

// pointAtButton moves the pointer to the button with label, and returns a function that clicks at that position.
func (page *page) pointAtButton(label string) (click func()) {
	page.t.Helper()
	button := fmt.Sprintf("document.querySelector(%q)", fmt.Sprintf("button[aria-label=%q]", label))
	page.waitForTrue(button + "?.checkVisibility()")
	center := getValue[[2]float64](page, "((box) => [box.x + box.width / 2, box.y + box.height / 2])("+button+".getBoundingClientRect())")
	page.execute(`window.hasMoved = false; addEventListener("pointermove", () => (hasMoved = true), {once: true})`)
	page.dispatchMouseEvent(input.DispatchMouseEventParams{Type: "mouseMoved", X: center[0], Y: center[1]})
	page.waitForTrue("hasMoved")
	return func() {
		time.Sleep(doubleClickInterval + 100*time.Millisecond) // It must not count as a double click.
		page.dispatchMouseEvent(input.DispatchMouseEventParams{Type: "mousePressed", X: center[0], Y: center[1], Button: "left", ClickCount: 1})
		page.dispatchMouseEvent(input.DispatchMouseEventParams{Type: "mouseReleased", X: center[0], Y: center[1], Button: "left", ClickCount: 1})
	}
}

func newOtherProducer(t *testing.T, cluster *localcluster.Cluster) console.Client {
	t.Helper()
	token, err := cluster.IssueToken(auth.Claims{Subject: "other@example.com", Role: auth.Producer})
	testutil.CheckNoError(t, err)
	return console.Client{HTTPClient: http.DefaultClient, ServerURL: cluster.Deployment.Regions[0].Servers[0].URL, Token: token}
}

func TestConsoleRefusesAClickOnAButtonThatHasChangedUnderThePointer(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	startClipSpeaker(t, cluster)
	second, _, err := cluster.StartSpeaker(t.Context(), "Speaker B", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(second.Stop)
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	page.waitForText("#speakers", "Speaker A")
	page.waitForText("#speakers", "Speaker B")
	// Only the test moves the rows, whichever alerts and details appear.
	page.execute(`window.list = document.querySelector("#speakers");
		Object.assign(list.style, {position: "fixed", top: "0", left: "0", width: "600px", zIndex: 9, gridAutoRows: "120px"});
		for (const row of list.children) row.style.alignContent = "end"`)

	click := page.pointAtButton("Bring on stage: Speaker B")
	page.execute(`list.style.top = "120px"`)
	click()
	page.waitForText("#action-error", "It is now “Bring on stage: Speaker A”")
	click()
	page.waitForText("#speakers", "Move backstage")
	submitAction(t, newOtherProducer(t, cluster), control.Action{Kind: control.MoveBackstage, Speaker: 1})
	page.waitForText("#log", "other@example.com")
	page.waitForTrue(`!list.innerText.includes("Move backstage")`)
	click()
	page.waitForText("#action-error", "Nothing was sent")
	page.submitText("banner-text", "Welcome")
	page.waitForText("#log", "Welcome")
	page.checkTrue(`document.querySelector("#log").children.length === 3`)
}

func TestDelayedCommandOfTheConsoleDoesNotOverrideALaterOne(t *testing.T) {
	runInParallel(t)
	const delayCommandsScript = `const sendRequest = fetch;
		window.fetch = async (url, options) => {
			if (String(url).endsWith("/actions")) await new Promise((resolve) => (window.releaseCommand = resolve));
			return sendRequest(url, String(url).endsWith("/actions") ? {...options, signal: undefined} : options);
		};`
	cluster := startProducedCluster(t)
	startClipSpeaker(t, cluster)
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)), delayCommandsScript)
	page.pressLabeledButton("Bring on stage: Speaker A")
	page.waitForTrue("Boolean(window.releaseCommand)")
	submitAction(t, newOtherProducer(t, cluster), control.Action{Kind: control.MoveBackstage, Speaker: 1})
	page.execute("releaseCommand()")
	page.waitForText("#action-error", "other@example.com has given move_backstage meanwhile")
}

func TestThirdConsoleTabStillSendsCommands(t *testing.T) {
	runInParallel(t)
	cluster, chromium := startProducedCluster(t), startBrowser(t)
	var last *page
	for range 3 {
		last = chromium.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
		last.waitForText("#tiles", "disks healthy")
		last.waitForText("#phase", "Not live yet")
	}
	last.submitText("banner-text", "Welcome")
	last.waitForText("#log", "Welcome")
}

func TestConsoleTabsWithMoreStreamsThanConnectionsAllShowACommand(t *testing.T) {
	runInParallel(t)
	cluster, chromium := startProducedCluster(t), startBrowser(t)
	tabs := make([]*page, 5)
	for index := range tabs {
		tabs[index] = chromium.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
		tabs[index].waitForText("#tiles", "disks healthy")
		tabs[index].waitForText("#phase", "Not live yet")
	}
	tabs[len(tabs)-1].submitText("banner-text", "Welcome")
	for _, tab := range tabs {
		tab.waitForText("#log", "Welcome")
	}
}

func TestReportPageReadsFromAnotherServer(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	page.pressButton("#reports")
	page.waitForText("#summary", "There are no figures")
	cluster.Processes[0].Kill()
	page.execute(`document.querySelector("#period").dispatchEvent(new Event("change"))`)
	page.waitForText("#alerts", "Server europe-1 did not answer")
}

func TestConsoleRefusesARepeatedClickJustAfterASlowResponse(t *testing.T) {
	runInParallel(t)
	// The page's clock stands still, so the repeated click is within the reaction time under any load.
	const countCommandsScript = `const sendRequest = fetch;
		window.commandCount = 0;
		window.fetch = async (url, options) => {
			if (String(url).endsWith("/actions")) commandCount++;
			return sendRequest(url, options);
		};
		window.stopClock = (time = performance.now()) => void (performance.now = () => time);`
	cluster := startProducedCluster(t)
	startClipSpeaker(t, cluster)
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)), countCommandsScript)
	// A detail of 0 is a key press, and 1 a mouse click.
	for detail, labels := range [][2]string{{"Bring on stage: Speaker A", "Move backstage: Speaker A"}, {"Mute: Speaker A", "Unmute: Speaker A"}} {
		page.execute("stopClock()")
		page.pressLabeledButton(labels[0])
		button := fmt.Sprintf(`document.querySelector('[aria-label=%q]')`, labels[1])
		page.waitForTrue(button + "?.disabled === false")
		time.Sleep(doubleClickInterval)
		page.execute(fmt.Sprintf(`%s.dispatchEvent(new MouseEvent("click", {bubbles: true, detail: %d, clientX: -1}))`, button, detail))
		page.checkTrue(fmt.Sprint("commandCount === ", detail+1))
		page.waitForText("#action-error", "It is now “"+labels[1])
	}
}
