package browsertest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

var annThumbnail = picture{name: "Ann", width: deviceThumbnailWidth, color: annCamera.color}

// startBackstageSpeaker returns a live meeting, and the page of Ann, who talks backstage in its second region.
func startBackstageSpeaker(t *testing.T) (*localcluster.Cluster, *browser, *page) {
	t.Helper()
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2}), startBrowser(t)
	ann := browser.openPage(issueLink(t, cluster, cluster.AddSpeaker("Ann", 1)), getTalkingScript(annCamera.color))
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.MoveBackstage, Subject: "Ann"})
	ann.waitForText("#explanation", "off air")
	ann.click("#join")
	ann.waitForText("#phase", "Backstage")
	return cluster, browser, ann
}

func TestSpeakersSeeAndHearBackstageAndAttendeesDoNot(t *testing.T) {
	runInParallel(t)
	cluster, browser, ann := startBackstageSpeaker(t)
	agent, link, err := cluster.StartSpeaker(t.Context(), "Bo", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	bo := browser.openPage(link, getDeviceScript(screenColor.String(), 0))
	bo.click("#join")
	bo.waitForPicture("#green-room", annThumbnail)
	bo.waitForTone(annFrequency)
	ann.waitForPicture("#green-room", picture{name: "Bo", width: deviceThumbnailWidth, color: screenColor})
	viewer.waitForPicture("#stage", picture{name: "Bo", width: deviceMainWidth, color: screenColor})
	viewer.checkTrue(`probe.soundBlockCount === 0 && probe.getTiles("body").length === 1`)

	bo.click("#mute")
	browser.openPage(strings.Replace(issueLink(t, cluster, producerClaims), "/#", "/console#", 1)).waitForText("#speakers li:last-child", "Microphone off")
}

func TestProducerMonitorsAndCuesASpeakerOfAnotherRegion(t *testing.T) {
	runInParallel(t)
	const cueText, annLevel = "<b>2 minutes</b> 残り WWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWW", `document.querySelector("meter[aria-label$=Ann]")?.value`
	cluster, browser, ann := startBackstageSpeaker(t)
	programme := startClipSpeaker(t, cluster)
	producer := browser.openPage(strings.Replace(issueLink(t, cluster, producerClaims), "/#", "/console#", 1))
	producer.waitForPicture("#programme", programme)
	producer.waitForTrue(annLevel + " > 0.5")
	producer.checkTrue("probe.soundBlockCount === 0")
	producer.execute(`Object.assign(document.querySelector("#monitor-mode"), {value: "all"}).dispatchEvent(new Event("change"))`)
	cluster.Processes[1].Kill()
	cluster.Processes[2].Kill()
	producer.waitForTone(annFrequency)
	producer.waitForPicture("#monitor-speakers", annThumbnail)

	producer.execute(`document.querySelector("#cue-speaker").selectedIndex = 1; document.querySelector("#cue-text").value = "` + cueText + `"`)
	producer.pressButton("#send-cue")
	producer.waitForText("#cue-status", "Delivered to Ann")
	ann.waitForText("#cues", cueText)
	producer.saveScreenshot("monitor")
	ann.saveScreenshot("green-room")
	for name, opened := range map[string]*page{"monitor-phone": producer, "green-room-phone": ann} {
		opened.run(chromedp.EmulateViewport(375, 720, chromedp.EmulateMobile))
		opened.waitForTrue("document.documentElement.scrollWidth <= 375")
		opened.execute(`document.querySelector("#monitor")?.scrollIntoView()`)
		opened.saveScreenshot(name)
	}
	ann.pressButton("#share")
	ann.waitForText("#privacy-note", "You have a cue")
	ann.checkTrue(`!document.body.innerText.includes("2 minutes") && !document.querySelector("#green-room").checkVisibility()`)
	ann.checkTrue(`document.title.includes("Cue")`)
	producer.waitForText("#speakers li:first-child", "Sharing a screen")
	ann.pressButton("#mute")
	producer.waitForText("#speakers li:first-child", "Microphone off")
	producer.waitForTrue(annLevel + " === 0")

	for expected, cue := range map[string]map[string]string{
		"201 characters":  {"subject": "Ann", "text": strings.Repeat("語", 201)},
		"did not confirm": {"subject": viewerClaims.Subject, "text": "Hello"},
	} {
		if err := newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/cues", cue, &struct{}{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the cue %v returned %v, expected an error with %q", cue, err, expected)
		}
	}
}

func TestConsoleCountsWholePeopleAndCharactersAndEndsItsForms(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	producer := startBrowser(t).openPage(strings.Replace(issueLink(t, cluster, producerClaims), "/#", "/console#", 1))
	producer.waitForText("#banner-form", "Banner")
	for count, expected := range map[string]string{"100": "33 characters left", "200": "67 characters too many"} {
		producer.execute(`Object.assign(document.querySelector("#banner-text"), {value: "語".repeat(` + count + `)}).dispatchEvent(new Event("input"))`)
		producer.waitForText("#banner-limit", expected)
	}
	producer.checkTrue(`((await import("/assets/chart.js")).drawCharts([{time: 1, attendee_count: 3, egress_rate: 0, audio_on_time: 1, video_on_time: 1, refusal_rate: 0}], [0, 2]),
		[...document.querySelectorAll(".chart text")].slice(0, 3).map((label) => label.textContent).join() === "0,2,4")`)
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})
	producer.waitForTrue(`!document.querySelector("#banner-form").checkVisibility()`)
}
