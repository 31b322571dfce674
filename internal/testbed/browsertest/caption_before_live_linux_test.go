package browsertest

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestWordsTypedBeforeGoLiveAreNeitherAiredNorExported(t *testing.T) {
	runInParallel(t)
	const recordPosts = `const sendRequest = fetch;
		window.posts = [];
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			if (String(url).endsWith("/api/captions")) posts.push({text: JSON.parse(options.body).text, status: response.status});
			return response;
		};`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2, EditCluster: disableStartLive})
	startClipSpeaker(t, cluster)
	captioner := startBrowser(t).openPage(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner, Region: "europe"}), recordPosts)
	captioner.click("#join")
	captioner.selectOption("#caption-form-language", "en")
	captioner.waitForTrue(`document.activeElement.id === "caption-text"`)
	captioner.run(chromedp.KeyEvent("confidential "))
	captioner.waitForText("#caption-status", "“confidential” was not saved")

	producer := newProducerClient(t, cluster)
	submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Subject: "Speaker A"})
	submitAction(t, producer, control.Action{Kind: control.GoLive})
	captioner.waitForText("#phase", "Live")
	time.Sleep(time.Second) // The page dates a line 500 ms before its first key.
	captioner.execute(`posts.length = 0`)
	captioner.run(chromedp.KeyEvent("Welcome "))
	captioner.waitForTrue(`posts.length > 0`)
	captioner.run(chromedp.KeyEvent("everybody\r"))
	captioner.waitForTrue(`posts.some(({text, status}) => text.endsWith("everybody") && status === 200)`)
	if posts := getValue[string](captioner, `JSON.stringify(posts)`); strings.Contains(posts, "confidential") || strings.Contains(posts, "409") {
		t.Errorf("the posts after Go live are %s, expected only live words and no status 409", posts)
	}
	if captions := exportLiveMeeting(t, cluster)("captions.en.vtt"); strings.Count(captions, "-->") != 1 || !strings.HasSuffix(captions, "\nWelcome everybody\n") {
		t.Errorf("the exported captions are %q, expected one cue with the text %q", captions, "Welcome everybody")
	}
}
