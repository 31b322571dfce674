package browsertest

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// stepClockScript advances the calendar of a worker's Go code by a minute.
const stepClockScript = `const {getTime} = Date.prototype; Date.prototype.getTime = function () { return getTime.call(this) + 60_000; }`

// attachSpeakerWorker returns the worker of the browser's only speaker page.
func (browser *browser) attachSpeakerWorker() *page {
	t := browser.t
	t.Helper()
	targets, err := chromedp.Targets(browser.ctx)
	testutil.CheckNoError(t, err)
	index := slices.IndexFunc(targets, func(info *target.Info) bool { return strings.Contains(info.URL, "/speaker_worker.js") })
	if index < 0 {
		t.Fatalf("none of the %d targets is speaker_worker.js, expected one", len(targets))
	}
	ctx, cancel := chromedp.NewContext(browser.ctx, chromedp.WithTargetID(targets[index].TargetID))
	t.Cleanup(cancel)
	worker := &page{t: t, ctx: ctx}
	worker.run()
	return worker
}

func TestStepsOfASpeakersClockWithholdNothing(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	publisher := browser.openPage(issueLink(t, cluster, annClaims), getTalkingScript(screenColor))
	publisher.waitForText("#phase", "Not joined")
	worker := browser.attachSpeakerWorker()
	worker.execute(stepClockScript)
	publisher.click("#join")
	publisher.waitUntilSavedAdvances()
	worker.execute(stepClockScript)
	publisher.execute(`devices.color = "` + annCamera.color.String() + `"`)
	publisher.waitUntilSavedAdvances()
	publisher.waitUntilSavedAdvances()
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.MoveBackstage, Subject: annClaims.Subject})
	publisher.waitForText("#phase", "Backstage")
	publisher.waitUntilSavedAdvances()
	colors := decodeColors(t, filepath.Join(exportMeeting(t, cluster), "speakers", "Ann.mkv"))
	if !slices.ContainsFunc(colors, screenColor.isNear) || !slices.ContainsFunc(colors, annCamera.color.isNear) {
		t.Errorf("the export has the colors %v, expected %v from before the second step and %v from after it", slices.Compact(colors), screenColor, annCamera.color)
	}
}

func TestMediaThatAClosedTabCouldNotStoreIsNamed(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	link := issueLink(t, cluster, annClaims)
	publisher := browser.openPage(link, getTalkingScript(annCamera.color))
	publisher.click("#join")
	publisher.waitUntilSavedAdvances()
	worker := browser.attachSpeakerWorker()
	for _, process := range cluster.Processes {
		process.Kill()
	}
	publisher.waitForText("#phase", "Reconnecting")
	worker.execute(`IDBDatabase.prototype.transaction = () => { throw new DOMException("", "QuotaExceededError"); }`)
	publisher.waitForText("#warnings", "cannot store unsaved media")
	browser.killTabs()

	testutil.CheckNoError(t, cluster.StartProcesses(t.Context()))
	reopened := browser.openPage(link, getTalkingScript(annCamera.color))
	reopened.click("#join")
	reopened.waitUntilSavedAdvances()
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})
	reopened.waitForText("#phase", "Ended")
	operatorLink := issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", operatorLink, "--no-mp4", "--out", t.TempDir()).CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || !strings.Contains(string(output), "speaker 1") {
		t.Errorf("the export ended with %v, expected an exit status other than 0 and a warning about speaker 1: %s", err, output)
	}
	reopened.waitForText("#warnings", "the recording lacks part of it")
	reopened.waitForText("#saved", "but a part may be missing")
}
