package browsertest

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const fileWidth, fileFrequency = 480, 1500

var fileColor = color{20, 140, 60}

// writeVideoFile encodes durationSeconds of a moving picture, whose corner flashes while a tone sounds once a second.
func writeVideoFile(t *testing.T, name, options string, durationSeconds int) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	picture := fmt.Sprintf("color=0x148c3c:s=%dx270:r=30[base];color=black:s=24x24:r=30[box];[base][box]overlay=x='mod(n*7,440)':y=200,"+
		"drawbox=w=40:h=24:c=white:t=fill:enable='lt(mod(t,1),0.3)'", fileWidth)
	sound := fmt.Sprintf("aevalsrc='0.6*sin(2*PI*%d*t)*lt(mod(t,1),0.3)':s=48000", fileFrequency)
	arguments := append([]string{"-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", sound, "-t", fmt.Sprint(durationSeconds)}, strings.Fields(options)...)
	if output, err := exec.CommandContext(t.Context(), testutil.FindProgram(t, "ffmpeg"), append(arguments, path)...).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg failed with %v, expected %s: %s", err, name, output)
	}
	return path
}

func writePlayableFile(t *testing.T) string {
	t.Helper()
	return writeVideoFile(t, "Q3 <film>.mp4", "-preset ultrafast -pix_fmt yuv420p -g 60", 120)
}

func (page *page) selectFile(path string) {
	page.t.Helper()
	page.waitForTrue(`document.querySelector("#select-file").checkVisibility()`)
	page.run(chromedp.SetUploadFiles("#file-input", []string{path}))
}

// checkNothingPlays watches the page for longer than the tone's period and the playout delay.
func (page *page) checkNothingPlays() {
	page.t.Helper()
	page.countTone(fileFrequency)
	time.Sleep(2 * time.Second)
	page.checkTrue(fmt.Sprintf(`probe.toneBlockCounts[%d] === 0 && !probe.getTiles("body").some(({width}) => width === %d)`, fileFrequency, fileWidth))
}

// waitForSync waits until three flashes in a row reach the video element with their tones. A busy machine delays pictures for a while, and a fault for good.
func (page *page) waitForSync() {
	page.t.Helper()
	// ITU-R BT.1359 finds sound that leads by 90 ms, or lags by 185 ms, acceptable.
	const minSkewMs, maxSkewMs, sampleCount, maxToneCount = -185, 90, 3, 30
	hasStalled := testutil.WatchForStall(page.t)
	page.watchDeliveredFlashes()
	waitUntil(page.t, func() error {
		played := getValue[onsets](page, "({soundOnsets: probe.soundOnsets, flashOnsets: deliveredFlashes})")
		for end := sampleCount; end <= len(played.Sound); end++ {
			if skews := matchOnsets(played.Sound[end-sampleCount:end], played.Flash, nearestOnsetDelay); skews[0] >= minSkewMs && skews[sampleCount-1] <= maxSkewMs {
				page.t.Logf("picture behind sound after %d tones: %v", end, skews)
				return nil
			}
		}
		if len(played.Sound) > maxToneCount && hasStalled() {
			page.t.Log("the machine has stalled, so the distance of picture and sound is not judged")
			return nil
		}
		return fmt.Errorf("the picture follows the sound by %v, expected %d to %d ms", matchOnsets(played.Sound, played.Flash, nearestOnsetDelay), minSkewMs, maxSkewMs)
	})
}

func TestSpeakerPlaysAFileOnlyWhileOnAir(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	producer, film := newProducerClient(t, cluster), picture{name: "Ann", width: fileWidth, color: fileColor}
	viewer, speaker := browser.openPage(issueLink(t, cluster, viewerClaims)), browser.openPage(issueLink(t, cluster, annClaims), getDeviceScript(annCamera.color.String(), 0))
	viewer.click("#join")
	speaker.pressButton("#camera-off")
	textPath := filepath.Join(t.TempDir(), "notes.mp4")
	testutil.CheckNoError(t, os.WriteFile(textPath, []byte("These are notes."), 0o600))
	speaker.selectFile(textPath)
	speaker.waitForText("#file-problem", "This browser cannot play “notes.mp4”. Convert it to MP4")
	speaker.selectFile(writeVideoFile(t, "old.mp4", "-c:v mpeg4", 1))
	speaker.waitForText("#file-problem", "“old.mp4”")
	speaker.checkTrue(`!document.querySelector("#file-card").checkVisibility()`)

	speaker.selectFile(writePlayableFile(t))
	speaker.waitForText("#file-time", "2:00 left")
	speaker.waitForText("#file-name", "Q3 <film>.mp4")
	speaker.pressButton("#join")
	speaker.waitForText("#phase", "Live")
	speaker.pressButton("#pause-file")
	speaker.waitForTrue(`/^1:\d\d left$/.test(document.querySelector("#file-time").textContent)`)
	viewer.checkNothingPlays()

	submitAction(t, producer, control.Action{Kind: control.MoveBackstage, Subject: annClaims.Subject})
	speaker.waitForText("#phase", "Backstage")
	speaker.pressButton("#share-file")
	speaker.waitForText("#file-state", "you are not on air")
	viewer.checkNothingPlays()

	submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Subject: annClaims.Subject})
	viewer.waitForPicture("#stage", film)
	viewer.waitForTone(fileFrequency)
	speaker.waitForText("#file-state", "Attendees see it.")
	viewer.waitForSync()
	viewer.saveScreenshot("file-attendee")
	speaker.checkLayouts("file-speaker")

	speaker.pressButton("#pause-file")
	speaker.waitForText("#pause-file", "Play")
	latecomer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "latecomer", Role: auth.Attendee}))
	latecomer.click("#join")
	latecomer.waitForPicture("#stage", picture{name: "Ann", width: fileWidth, color: fileColor, isStill: true})
	latecomer.closePage()

	// The end of the file returns the picture to the speaker, and the file can be played again.
	speaker.execute(`document.querySelector("#file-preview").currentTime = 119`)
	speaker.pressButton("#pause-file")
	speaker.waitForText("#share-file", "Play in the meeting")
	viewer.waitForTrue(fmt.Sprintf(`probe.getTiles("#stage")[0].width !== %d`, fileWidth))
	speaker.pressButton("#share-file")
	viewer.waitForPicture("#stage", film)
	viewer.waitForTone(fileFrequency)
}

func TestProducerPlaysAFileUntilTheyAreRemoved(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	claims := auth.Claims{Subject: "pat@example.com", Name: "Pat", Role: auth.Producer}
	console := browser.openPage(convertToConsoleLink(issueLink(t, cluster, claims)), "window.open = (url) => (window.openedURL = url)")
	console.pressButton("#play-file")
	console.waitForTrue("window.openedURL")
	player := browser.openPage(getValue[string](console, "openedURL"), "navigator.mediaDevices && (navigator.mediaDevices.getUserMedia = () => (window.hasOpenedDevice = true))")
	player.selectFile(writePlayableFile(t))
	player.waitForText("#file-time", "2:00 left")
	player.pressButton("#join")
	player.waitForText("#phase", "Backstage")
	player.pressButton("#share-file")
	player.waitForText("#file-state", "you are not on air")
	console.pressLabeledButton("Bring on stage: Pat")
	viewer.waitForPicture("#stage", picture{name: "Pat", width: fileWidth, color: fileColor})
	viewer.waitForTone(fileFrequency)
	player.checkTrue("!window.hasOpenedDevice")

	attendee := newProducerClient(t, cluster)
	_, attendee.Token, _ = strings.Cut(issueLink(t, cluster, viewerClaims), "#token=")
	if err := attendee.Call(t.Context(), http.MethodPost, "console/file-speaker", struct{}{}, &struct{}{}); err == nil {
		t.Error("an attendee got a speaker's link, expected a refusal")
	}
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.RevokeSubject, Text: claims.Subject})
	player.waitForText("#phase", "Refused")
	viewer.waitForTrue(`probe.getTiles("body").length === 0`)
	viewer.checkNothingPlays()
}
