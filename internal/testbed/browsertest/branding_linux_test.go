package browsertest

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	ics "github.com/arran4/golang-ical"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func writeGradientImage(t *testing.T, width, height int) (path string) {
	t.Helper()
	gradient := image.NewNRGBA(image.Rect(0, 0, width, height))
	for index := range width * height {
		copy(gradient.Pix[4*index:], []byte{255, uint8(255 * (index % width) / width), uint8(255 * (index / width) / height), 255})
	}
	var encoded bytes.Buffer
	path = filepath.Join(t.TempDir(), "image.png")
	testutil.CheckNoError(t, png.Encode(&encoded, gradient))
	testutil.CheckNoError(t, os.WriteFile(path, encoded.Bytes(), 0o600))
	return path
}

const showsWaitingImage = `document.querySelector("#waiting-image")?.checkVisibility()`

func TestScheduledMeetingShowsItsBrandingFromEveryServerAndSavesACalendarFile(t *testing.T) {
	runInParallel(t)
	const title = "Q2; Grüße, 全社会議 \\ <b>und noch viel mehr Text für die Zeilenlänge</b>"
	cluster, browser, startTime := startProducedCluster(t), startBrowser(t), time.Now().Add(48*time.Hour).Truncate(time.Minute)
	operatorLink, operator := issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator}), newProducerClient(t, cluster)
	_, operator.Token, _ = strings.Cut(operatorLink, "#token=")
	_, err := operator.CreateMeeting(t.Context(), "q2", console.MeetingChange{Title: new(title), StartTime: &startTime})
	testutil.CheckNoError(t, err)
	command := exec.CommandContext(t.Context(), getProgram(t), "meeting", "brand", "q2", operatorLink,
		"--color", "FFD400", "--logo", writeGradientImage(t, 600, 200), "--waiting-image", writeGradientImage(t, 1920, 1080))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("meeting brand: %v: %s", err, output)
	}
	if _, err := newProducerClient(t, cluster).ChangeBranding(t.Context(), "q2", branding.Change{Color: new("000")}); err == nil {
		t.Error("the producer of another meeting has changed the branding, expected a refusal")
	}

	// The server that took the command fails, and a confirmed change is on another.
	cluster.Processes[0].Kill()
	token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{Meeting: "q2", Subject: "ann", Role: auth.Attendee, Expiry: auth.NoExpiry})
	testutil.CheckNoError(t, err)
	serverURL := cluster.Deployment.GetServerURLs()[2]
	early := browser.openPage(serverURL+"/#token="+token, `const create = URL.createObjectURL; URL.createObjectURL = (blob) => (window.savedBlob = blob, create(blob));
		addEventListener("DOMContentLoaded", () => (HTMLAnchorElement.prototype.click = function () { window.savedName = this.download }))`)
	early.run(chromedp.EmulateViewport(360, 640))
	early.waitForTrue(showsWaitingImage + ` && document.querySelector("#waiting-image").naturalWidth === 1280 && logo.naturalHeight === 84`)
	early.checkTrue(`document.documentElement.scrollWidth <= innerWidth`)
	early.checkNoOverlap("#waiting-image", "#slate-title")
	early.saveScreenshot("branding-early-phone")

	early.execute(`document.querySelector("#save-calendar").focus()`)
	early.run(chromedp.KeyEvent("\r"))
	early.waitForTrue(`window.savedName?.endsWith(".ics")`)
	file := getValue[string](early, "savedBlob.text()")
	for line := range strings.SplitSeq(strings.TrimSuffix(file, "\r\n"), "\r\n") {
		if len(line) > 75 || strings.Contains(line, "\n") {
			t.Errorf("the calendar file has the line %q, expected at most 75 bytes and CRLF", line)
		}
	}
	unfolded := strings.ReplaceAll(file, "\r\n ", "")
	for _, expected := range []string{
		"\r\nVERSION:2.0\r\n", "\r\nPRODID:", "\r\nUID:", "\r\nDTSTAMP:", "\r\nDTSTART:" + startTime.UTC().Format("20060102T150405Z") + "\r\n",
		"\r\nSUMMARY:" + strings.NewReplacer(`\`, `\\`, ";", `\;`, ",", `\,`).Replace(title) + "\r\n", "/#token=" + token + "\r\n",
	} {
		if !strings.Contains(unfolded, expected) {
			t.Errorf("the calendar file is %q, expected it to contain %q", unfolded, expected)
		}
	}
	_, err = ics.ParseCalendar(strings.NewReader(file))
	testutil.CheckNoError(t, err)

	// The cancellation of the meeting removes its images.
	imageURL := getValue[string](early, "logo.src")
	operator.ServerURL = serverURL
	_, err = operator.DeleteMeeting(t.Context(), "q2", "")
	testutil.CheckNoError(t, err)
	early.execute(fmt.Sprintf(`while ((await fetch(%q, {cache: "no-store"})).status !== %d) await new Promise((resolve) => setTimeout(resolve, 100))`, imageURL, http.StatusNotFound))
}

func TestBrandedPageKeepsItsContrastAndDropsTheWaitingImageWhenLive(t *testing.T) {
	runInParallel(t)
	cluster, browser := startProducedCluster(t), startBrowser(t)
	producer, link := newProducerClient(t, cluster), issueLink(t, cluster, viewerClaims)
	waitingImage, err := os.ReadFile(writeGradientImage(t, 640, 360))
	testutil.CheckNoError(t, err)
	var viewer *page
	for accent, expected := range map[string]string{"#fff": "rgb(0, 0, 0)", "#767676": "rgb(0, 0, 0)", "#747474": "rgb(255, 255, 255)", "#0A66C2": "rgb(255, 255, 255)"} {
		_, err := producer.ChangeBranding(t.Context(), "all-hands", branding.Change{Color: &accent, WaitingImage: &waitingImage})
		testutil.CheckNoError(t, err)
		viewer = browser.openPage(link)
		viewer.waitForTrue(showsWaitingImage)
		viewer.checkTrue(fmt.Sprintf(`getComputedStyle(document.querySelector("#join")).color === %q`, expected))
	}
	viewer.saveScreenshot("branding-lobby")
	viewer.click("#join")
	viewer.waitForText("#slate", "will start soon")
	viewer.checkTrue(showsWaitingImage)
	submitAction(t, producer, control.Action{Kind: control.GoLive})
	viewer.waitForText("#phase", "Live")
	viewer.checkTrue("!" + showsWaitingImage)
	viewer.checkTrue(`await import("/assets/api.js").then(({requestMeeting}) => requestMeeting()).then(({branding}) => branding.color && !branding.waiting_image_path)`)
}
