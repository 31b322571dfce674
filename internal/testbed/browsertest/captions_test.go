package browsertest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// withoutWebAssemblyScript makes a page play from a server by WHEP.
const withoutWebAssemblyScript = "delete globalThis.WebAssembly"

func (page *page) selectOption(selector, value string) {
	page.t.Helper()
	page.waitForTrue(fmt.Sprintf("document.querySelector(%q) !== null", fmt.Sprintf("%s option[value='%s']", selector, value)))
	page.execute(fmt.Sprintf(`Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event("change"))`, selector, value))
}

// exportLiveMeeting returns a function that reads a file of the export.
func exportLiveMeeting(t *testing.T, cluster *localcluster.Cluster) (readFile func(name string) string) {
	t.Helper()
	directory, link := t.TempDir(), issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", link, "--no-mp4", "--out", directory).CombinedOutput()
	checkLiveExport(t, output, err)
	return func(name string) string {
		t.Helper()
		data, err := os.ReadFile(filepath.Join(directory, name))
		testutil.CheckNoError(t, err)
		return string(data)
	}
}

func TestCaptionsReachEveryKindOfPageAndTheExport(t *testing.T) {
	runInParallel(t)
	const germanText, minDelay = "<b>Grüße</b> & 残り", 200 * time.Millisecond
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2}), startBrowser(t)
	programme := startClipSpeaker(t, cluster)
	agent, agentLink, err := cluster.StartAttendee(t.Context(), "agent", 1, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	viewers := map[string]*page{
		"page":  browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "page", Role: auth.Attendee, Region: "america"})),
		"WHEP":  browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "direct", Role: auth.Attendee, Region: "america"}), withoutWebAssemblyScript),
		"agent": browser.openPage(agentLink),
	}
	viewers["page"].click("#join")
	viewers["WHEP"].click("#join")
	postCaption := func(caption eventtext.CaptionRequest) {
		testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "captions", caption, &eventtext.Receipt{}))
	}
	postCaption(eventtext.CaptionRequest{Language: "DE", Text: "Guten Morgen"})
	for _, viewer := range viewers {
		viewer.waitForText("#phase", "Live")
		viewer.selectOption("#caption-language", "de")
		viewer.execute(`const captions = document.querySelector("#captions");
			new MutationObserver(() => captions.textContent.includes("Grüße") && (window.captionTime ??= Date.now())).observe(captions, {childList: true})`)
	}
	viewers["page"].waitForPicture("#stage", programme)
	startTime := time.Now().Add(time.Second).Truncate(time.Millisecond)
	postCaption(eventtext.CaptionRequest{Language: "de", Text: germanText, StartTime: startTime, DurationMs: 30_000})
	for kind, viewer := range viewers {
		viewer.waitForText("#captions", germanText)
		delay := time.UnixMilli(getValue[int64](viewer, "captionTime")).Sub(startTime)
		if t.Logf("the %s showed the caption %v after its start", kind, delay); delay < minDelay {
			t.Errorf("the delay is %v, expected at least %v, since the audio plays later", delay, minDelay)
		}
	}
	viewers["WHEP"].closePage()
	viewers["page"].checkLayouts("captions")
	viewers["page"].closePage()

	captioner := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner, Region: "europe"}))
	captioner.click("#join")
	captioner.selectOption("#caption-form-language", "en")
	captioner.waitForTrue(`document.activeElement.id === "caption-text"`)
	captioner.run(chromedp.KeyEvent("Good "))
	viewers["agent"].selectOption("#caption-language", "en")
	captioner.run(chromedp.KeyEvent("morning\r"))
	viewers["agent"].waitForTrue(`document.querySelector("#captions").textContent === "Good morning"`)
	captioner.checkLayouts("captioner")

	readFile := exportLiveMeeting(t, cluster)
	var summary export.Summary
	testutil.CheckNoError(t, json.Unmarshal([]byte(readFile(export.SummaryFileName)), &summary))
	if english := readFile("captions.en.vtt"); strings.Count(english, "-->") != 1 || !strings.Contains(english, "Good morning") {
		t.Errorf("the English captions are %q, expected one cue with the whole line", english)
	}
	cueStart := time.Time{}.Add(startTime.Sub(summary.StartTime)).Format("\n15:04:05.000 --> ")
	if german := readFile("captions.de.vtt"); !strings.Contains(german, cueStart) || !strings.Contains(german, "&lt;b&gt;Grüße") {
		t.Errorf("the German captions are %q, expected an escaped cue that starts with %q", german, cueStart)
	}
}

func TestPastedParagraphIsCaptionedInWholeWordsAndInOrder(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	startClipSpeaker(t, cluster)
	captioner := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner, Region: "europe"}))
	captioner.click("#join")
	captioner.selectOption("#caption-form-language", "en")
	captioner.waitForTrue(`document.activeElement.id === "caption-text"`)
	var words []string
	for index := range 60 {
		words = append(words, fmt.Sprintf("word%03ds", index))
	}
	captioner.execute(fmt.Sprintf(`document.querySelector("#caption-text").value = %q`, strings.Join(words, " ")))
	captioner.run(chromedp.KeyEvent("\r"))
	captioner.selectOption("#caption-language", "en")
	// A page that has just joined gets the last two of the three captions in either order.
	captioner.waitForTrue(fmt.Sprintf(`[...document.querySelectorAll("#captions p")].map((line) => line.textContent).join(" ") === %q`, strings.Join(words[22:], " ")))
}
