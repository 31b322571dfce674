package browsertest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// repeatRequest posts body until the server accepts it.
func repeatRequest(t *testing.T, client console.Client, path string, body any) {
	t.Helper()
	waitUntil(t, func() error { return client.Call(t.Context(), http.MethodPost, path, body, &struct{}{}) })
}

// openMeeting starts the meeting with name, for which the cluster then issues its links.
func openMeeting(t *testing.T, cluster *localcluster.Cluster, name string) {
	t.Helper()
	operator := newProducerClient(t, cluster)
	_, operator.Token, _ = strings.Cut(issueLink(t, cluster, auth.Claims{Subject: "olga", Role: auth.Operator}), "#token=")
	repeatRequest(t, operator, "console/meetings/"+name+"/start", struct{}{})
	cluster.Deployment.Meeting = name
}

func TestRebroadcastHasTheReplaysLanguages(t *testing.T) {
	runInParallel(t)
	const recordedDuration = 25 * time.Second
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	speaker, interpreter := browser.openPage(issueLink(t, cluster, annClaims), getTalkingScript(annCamera.color)), browser.openInterpreter(cluster, 0, "Inés", "pt-BR")
	interpreter.click("#take-over")
	speaker.click("#join")
	speaker.waitForText("#phase", "Live")
	time.Sleep(recordedDuration)
	client := newProducerClient(t, cluster)
	submitAction(t, client, control.Action{Kind: control.EndMeeting})
	for _, publisher := range []*page{speaker, interpreter} {
		publisher.waitForText("#phase", "Ended")
	}
	repeatRequest(t, client, "console/replays/all-hands", console.ReplayRequest{AllowsIncomplete: true})
	repeatRequest(t, client, "console/replays/all-hands/rebroadcasts/asia", console.RebroadcastRequest{StartTime: time.Now().Add(time.Hour)})
	speaker.closePage()
	interpreter.closePage()
	openMeeting(t, cluster, "asia")
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims), toneGainsScript)
	viewer.click("#join")
	repeatRequest(t, client, "console/actions", control.Action{Kind: control.GoLive})
	viewer.selectOption("#sound-language", "pt-BR")
	viewer.waitForGains(liveTrack, firstInterpreter)
	viewer.selectOption("#sound-language", "")
	viewer.waitForGains(liveTrack, originalOnly)
}

func TestProducerSchedulesARebroadcastAndSeesWhoWatchedTheReplay(t *testing.T) {
	runInParallel(t)
	cluster, chromium := recordTwoTurns(t), startBrowser(t)
	client, consoleLink := newProducerClient(t, cluster), convertToConsoleLink(issueLink(t, cluster, producerClaims))
	producer := chromium.openPage(consoleLink)
	producer.pressButton("#publish-replay")
	producer.confirmDialog()
	producer.waitForText("#replay-details", "Stored on 3 of 3 servers")

	// The viewer plays the last 3 s twice.
	viewer := chromium.openPage(issueLink(t, cluster, auth.Claims{Subject: "val@example.com", Name: markupName, Role: auth.Attendee}),
		"const play = HTMLMediaElement.prototype.play; HTMLMediaElement.prototype.play = async () => {}; window.playVideo = () => play.call(video)")
	viewer.waitForTrue("window.video?.readyState >= 2")
	for range 2 {
		viewer.execute("video.muted = true; video.currentTime = Math.round(video.duration) - 3; await playVideo()")
		viewer.waitForTrue("video.ended")
	}
	testutil.WaitUntil(t, "the report has the viewer", func() bool {
		viewers := waitForReport(t, client, 0).ReplayViewers
		return len(viewers) > 0 && viewers[0].Seconds >= 3
	})
	viewer.closePage()
	report := chromium.openPage(strings.Replace(consoleLink, "/console", "/report", 1))
	report.waitForText("#replay-viewers", markupName+"\tval@example.com\t3 s")
	report.checkLayouts("report-replay")
	report.closePage()

	scheduleRebroadcast := func(name string) {
		producer.pressButton("#new-rebroadcast")
		producer.fillInput("rebroadcast-name", name)
		producer.fillInput("rebroadcast-start", fmt.Sprintf("%d-03-01T16:00", time.Now().Year()+1))
		producer.pressButton("#save-rebroadcast")
	}
	scheduleRebroadcast("all-hands")
	producer.waitForText("#rebroadcast-error", "is or has been in use")
	producer.checkLayouts("console-rebroadcast-form")
	producer.pressButton("#close-rebroadcast-form")
	scheduleRebroadcast("canceled")
	producer.pressLabeledButton("Stop canceled")
	producer.confirmDialog()
	producer.waitForTrue("!rebroadcasts.checkVisibility()")
	scheduleRebroadcast("asia")
	producer.waitForText("#rebroadcasts", "Planned")
	producer.checkLayouts("console-rebroadcast")

	openMeeting(t, cluster, "asia")
	producer.waitForText("#notice", "rebroadcast")
	attendee := chromium.openPage(issueLink(t, cluster, viewerClaims))
	attendee.click("#join")
	attendee.waitForText("#phase", "Recorded earlier") // This cluster's meetings start live.
	// The replay lasts only 10 s, so the page collects what it shows.
	attendee.execute(`[window.captionTexts, window.phaseTexts, window.frameHashes] = [new Set(), new Set(), new Set()];
		setInterval(() => {
			if (document.querySelector("#caption-language option[value=de]")) Object.assign(document.querySelector("#caption-language"), {value: "de"}).dispatchEvent(new Event("change"));
			for (const {hash} of probe.getTiles("#stage")) frameHashes.add(hash);
			phaseTexts.add(document.querySelector("#phase").textContent);
			captionTexts.add(document.querySelector("#captions").textContent);
		}, 100)`)
	repeatRequest(t, client, "console/actions", control.Action{Kind: control.GoLive})
	attendee.waitForTrue("frameHashes.size > 5")
	attendee.saveScreenshot("rebroadcast-attendee")
	attendee.waitForText("#phase", "Ended")
	attendee.checkTrue(fmt.Sprintf(`probe.soundBlockCount > %d && captionTexts.has(%q) && phaseTexts.has("Recorded earlier") && !phaseTexts.has("Live")`, minSoundBlockCount, markupName))
	producer.waitForText("#rebroadcasts", "Ended")
	producer.pressButton("#withdraw-replay")
	producer.confirmDialog()
	producer.waitForText("#replay-state", "Not published")
}
