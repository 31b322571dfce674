package browsertest

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAttendeePageSendsWhatAGuestsKilledTabHasLeft(t *testing.T) {
	runInParallel(t)
	only := startBrowser(t)
	checkGuestResend(t, only, func() *browser {
		only.killTabs()
		return only
	})
}

func TestAttendeePageSendsWhatAGuestsKilledBrowserHasLeft(t *testing.T) {
	runInParallel(t)
	profile := chromedp.UserDataDir(t.TempDir())
	first := startBrowser(t, profile)
	checkGuestResend(t, first, func() *browser {
		first.killProcesses(func(string) bool { return true })
		return startBrowser(t, profile)
	})
}

// checkGuestResend calls killPage during an outage of a guest in browser, and opens their link in its result.
func checkGuestResend(t *testing.T, browser *browser, killPage func() *browser) {
	const outageDuration, minFrameCount = 3 * time.Second, 10
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	settings := eventtext.SettingsRequest{AcceptsQuestions: true}
	testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/audience", settings, &settings))
	link := issueLink(t, cluster, askerClaims)
	producer, ann := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))), browser.openPage(link, getTalkingScript(annCamera.color))
	ann.click("#join")
	ann.askQuestion("May I?", false)
	time.Sleep(6 * time.Second) // Chromium writes the receipt in localStorage to its disk after 5 s, and later changes only after a minute.
	producer.pressLabeledButton("Invite on air: May I?")
	ann.waitForText("#invitation", "invites you")
	ann.pressButton("#accept-invitation")
	ann.waitForText("#explanation", "off air")
	ann.click("#join")
	producer.pressLabeledButton("Bring on stage: Ann")
	ann.waitForText("#phase", "Live")
	ann.waitUntilSavedAdvances()
	for _, process := range cluster.Processes {
		process.Kill()
	}
	ann.execute(`devices.color = "` + screenColor.String() + `"`)
	time.Sleep(outageDuration)
	browser = killPage()

	testutil.CheckNoError(t, cluster.StartProcesses(t.Context()))
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})
	browser.openPage(link).execute(`const turns = new (await import("/assets/spool_directory.js")).SpoolDirectory("guest turns");
		while ((await turns.listFiles()).length > 0) await new Promise((resolve) => setTimeout(resolve, 100))`)
	acceptLoss(t, cluster, crashWarning)
	directory, operatorLink := t.TempDir(), issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	if output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", operatorLink, "--no-mp4", "--out", directory).CombinedOutput(); err != nil {
		t.Fatalf("the export ended with %v, expected the exit status 0: %s", err, output)
	}
	colors := decodeColors(t, filepath.Join(directory, "speakers", "Ann.mkv"))
	if count := len(slices.DeleteFunc(colors, func(actual color) bool { return !actual.isNear(screenColor) })); count < minFrameCount {
		t.Errorf("the export has %d frames of the outage of %v, expected at least %d", count, outageDuration, minFrameCount)
	}
}
