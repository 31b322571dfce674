package browsertest

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSecondTabOfASpeakerShowsTheTrueState(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	link := issueLink(t, cluster, annClaims)
	first := browser.openPage(link, getTalkingScript(annCamera.color))
	first.waitForText("#phase", "Not joined")
	second := browser.openPage(link, getTalkingScript(screenColor))
	second.waitForText("#explanation", "Nobody sees or hears you until you join. The meeting is live, and joining puts you on air at once")
	second.checkTrue(`!document.querySelector("#other-publisher").checkVisibility() && document.querySelector("#talking").textContent === ""`)

	first.click("#join")
	second.waitForText("#explanation", "Join to take over. The meeting is live, and joining puts you on air at once")
	second.click("#mute")
	first.waitForText("#explanation", "your microphone is off")
	second.waitForTrue(getPressedExpression("mute") + " && !" + getPressedExpression("camera-off"))
	first.click("#mute")
	second.waitForTrue("!" + getPressedExpression("mute"))
}

func TestSpeakerPageShowsTheTrueStateThroughAReloadAndAnOutage(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	producer := newProducerClient(t, cluster)
	publisher := startBrowser(t).openPage(issueLink(t, cluster, annClaims), getTalkingScript(annCamera.color))
	publisher.click("#join")
	publisher.waitForText("#phase", "Live")
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, "console/cues", map[string]string{"subject": annClaims.Subject, "text": "2 minutes"}, &struct{}{}))
	publisher.pressButton("#share")
	publisher.waitForText("#preview-stage", "Your screen")
	publisher.waitForText("#privacy-note", "You have a cue")
	publisher.run(reloadDocument())
	publisher.waitForText("#warnings", "The reload ended your screen share")
	publisher.waitForText("#cues", "2 minutes")

	publisher.execute(`navigator.mediaDevices.getDisplayMedia = () => Promise.reject(new DOMException("", "NotAllowedError"))`)
	publisher.pressButton("#share")
	publisher.waitForText("#warnings", "Your screen is not shared")
	submitAction(t, producer, control.Action{Kind: control.MoveBackstage, Subject: annClaims.Subject})
	publisher.run(chromedp.KeyEvent("mv"))
	publisher.waitForText("#explanation", "see your initials. Your microphone is off")
	submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Subject: annClaims.Subject})
	publisher.waitForText("#monitor-empty", "You are the active speaker")
	for _, process := range cluster.Processes {
		process.Kill()
	}
	publisher.waitForText("#monitor-empty", "The other speakers are not received now")
	publisher.waitForTrue(`!document.querySelector("#warnings").textContent.includes("Your screen is not shared")`)
}
