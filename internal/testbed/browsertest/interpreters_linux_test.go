package browsertest

import (
	_ "embed"
	"fmt"
	"math"
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

//go:embed testdata/tone_gains.js
var toneGainsScript string

// toneGains has the gains of the tones of Ann and of two interpreters.
type toneGains [3]float64

var (
	interpreterFrequencies = [2]int{1700, 2600}

	originalOnly, firstInterpreter, secondInterpreter = toneGains{1, 0, 0}, toneGains{0.15, 1, 0}, toneGains{0.15, 0, 1}
)

const liveTrack = "probe.output.tap.stream.getAudioTracks()[0]"

// waitForGains waits until each gain of the track that the expression track returns is within 25% of expected, plus 0.02.
func (page *page) waitForGains(track string, expected toneGains) {
	page.t.Helper()
	waitUntil(page.t, func() error {
		actual, err := evaluate[toneGains](page, fmt.Sprintf("measureGains(%s, [%d, %d, %d])", track, annFrequency, interpreterFrequencies[0], interpreterFrequencies[1]))
		for index := range expected {
			if err == nil && math.Abs(actual[index]-expected[index]) > 0.25*expected[index]+0.02 {
				err = fmt.Errorf("the gains are %.2f, expected %.2f", actual, expected)
			}
		}
		return err
	})
}

// openInterpreter opens the page of the interpreter with the tone at index of interpreterFrequencies.
func (browser *browser) openInterpreter(cluster *localcluster.Cluster, index int, name, tag string) *page {
	browser.t.Helper()
	language, err := media.ParseLanguage(tag)
	testutil.CheckNoError(browser.t, err)
	link := issueLink(browser.t, cluster, auth.Claims{Subject: name, Name: name, Role: auth.Interpreter, Speaker: media.SpeakerID(2 + index), Language: language})
	opened := browser.openPage(link, getDeviceScript("#000", interpreterFrequencies[index])+"devices.isTalking = true;", toneGainsScript)
	opened.waitForText("#phase", "Standby")
	return opened
}

func TestPagesThatRelayForEachOtherHearDifferentLanguages(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	cluster, studio := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	studio.openPage(issueLink(t, cluster, annClaims), getTalkingScript(annCamera.color)).click("#join")
	link := issueLink(t, cluster, viewerClaims)
	supplier := startBrowser(t).openPage(link, toneGainsScript)
	supplier.click("#join")
	supplier.waitForGains(liveTrack, originalOnly)
	supplier.checkTrue(`document.querySelector("#sound-language").hidden`)
	for index, tag := range []string{"es", "ja"} {
		interpreter := studio.openInterpreter(cluster, index, "Interpreter "+tag, tag)
		interpreter.click("#take-over")
		interpreter.waitForText("#phase", "On air")
	}
	receiver := startBrowser(t).openPage(link, toneGainsScript)
	receiver.selectSharing("off")
	receiver.click("#join")
	receiver.waitForTrue(isFedByColleagues)

	expectedGains := map[string]toneGains{"": originalOnly, "es": firstInterpreter, "ja": secondInterpreter}
	for _, tags := range [][2]string{{"", "ja"}, {"es", "ja"}, {"ja", "es"}, {"es", ""}} {
		supplier.selectOption("#sound-language", tags[0])
		receiver.selectOption("#sound-language", tags[1])
		supplier.waitForGains(liveTrack, expectedGains[tags[0]])
		// Repairs from a server would make the receiver hear a language that the supplier does not forward.
		waitUntil(t, func() error {
			before := getValue[peerStatus](receiver, "probe.status")
			receiver.waitForGains(liveTrack, expectedGains[tags[1]])
			if byteCount := getValue[peerStatus](receiver, "probe.status").ServerBytes - before.ServerBytes; byteCount > 1000 {
				return fmt.Errorf("the receiver of %q got %.0f bytes from servers, expected at most 1000", tags[1], byteCount)
			}
			return nil
		})
	}
	receiver.waitForPicture("#stage", annCamera)
	receiver.checkTrue(`probe.getTiles("#thumbnails").length === 0`)

	supplier.saveScreenshot("page-interpreted")
	supplier.run(reloadDocument())
	supplier.waitForGains(liveTrack, firstInterpreter)
}

func TestInterpretersHandOverAndTheReplayHasBoth(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	speaker := browser.openPage(issueLink(t, cluster, annClaims), getTalkingScript(annCamera.color))
	speaker.click("#join")
	first, second := browser.openInterpreter(cluster, 0, "Inés", "es"), browser.openInterpreter(cluster, 1, "Javier", "es")
	link := issueLink(t, cluster, viewerClaims)
	viewer := browser.openPage(link, toneGainsScript)
	viewer.click("#join")
	viewer.selectOption("#sound-language", "es")
	viewer.waitForGains(liveTrack, originalOnly)

	first.click("#take-over")
	viewer.waitForGains(liveTrack, firstInterpreter)
	first.waitForPicture("#programme", annCamera)
	first.waitForGains(liveTrack, originalOnly)
	first.waitUntilSavedAdvances()
	second.waitForText("#partners", "Inés is interpreting")
	second.saveScreenshot("interpreter")
	second.click("#take-over")
	viewer.waitForGains(liveTrack, secondInterpreter)
	first.waitForText("#phase", "Standby")
	first.waitForTrue(`document.querySelector("#stop").hidden`)

	producer := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	producer.waitForText("#languages", "1 listener · Javier")
	producer.checkLayouts("console-languages")
	producer.pressLabeledButton("Mute: Spanish")
	second.waitForText("#phase", "Muted by the producer")
	viewer.waitForGains(liveTrack, originalOnly)
	producer.pressLabeledButton("Unmute: Spanish")
	viewer.waitForGains(liveTrack, secondInterpreter)
	producer.closePage()

	second.click("#stop")
	viewer.waitForGains(liveTrack, originalOnly)
	first.click("#take-over")
	viewer.waitForGains(liveTrack, firstInterpreter)
	first.waitUntilSavedAdvances()

	client := newProducerClient(t, cluster)
	submitAction(t, client, control.Action{Kind: control.EndMeeting})
	for _, publisher := range []*page{speaker, first, second} {
		publisher.waitForText("#phase", "Ended")
	}
	viewer.closePage()
	waitUntil(t, func() error {
		return client.Call(t.Context(), http.MethodPost, "console/replays/all-hands", console.ReplayRequest{}, &struct{}{})
	})
	waitUntil(t, func() error {
		var status console.ReplayStatus
		err := client.Call(t.Context(), http.MethodGet, "console/replays/all-hands", nil, &status)
		if err == nil && status.CopyCount != 2 {
			err = fmt.Errorf("the replay's status is %+v, expected 2 copies", status)
		}
		return err
	})
	viewer = browser.openPage(link, toneGainsScript)
	viewer.waitForTrue(`document.querySelector("#sound-language")?.value === "es" && video.readyState >= 2`)
	const replayTrack = "(video.currentTime = video.duration - 3, video.play(), video.captureStream().getAudioTracks()[0])"
	viewer.waitForGains(replayTrack, firstInterpreter)
	viewer.selectOption("#sound-language", "")
	viewer.waitForTrue("video.readyState >= 2")
	viewer.waitForGains(replayTrack, originalOnly)
}
