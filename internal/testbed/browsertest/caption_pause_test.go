package browsertest

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestCaptionThatWasDelayedInTheNetworkIsRepeatedWithItsAge(t *testing.T) {
	runInParallel(t)
	const delayFirstPost = `const sendRequest = fetch;
		window.posts = [];
		window.fetch = async (url, options) => {
			if (String(url).endsWith("/api/captions") && posts.push(JSON.parse(options.body)) === 1) await new Promise((resolve) => setTimeout(resolve, 2000));
			return sendRequest(url, options);
		};`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	captioner := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner, Region: "europe"}), delayFirstPost)
	captioner.click("#join")
	captioner.waitForTrue(`document.activeElement.id === "caption-text"`)
	captioner.execute(`document.querySelector("#caption-text").value = "No."`)
	captioner.run(chromedp.KeyEvent("\r"))
	captioner.waitForTrue(`posts.at(-1).age_ms >= posts[0].age_ms + 1900 && posts.at(-1).last_word_ms === posts[0].last_word_ms && posts[0].last_word_ms > 0`)
}

func TestWordThatIsErasedWhileItsPostIsUnconfirmedIsRemoved(t *testing.T) {
	runInParallel(t)
	// The server stores the post with the word, and the page learns of a failure only after the word is erased.
	const loseResponse = `const sendRequest = fetch;
		window.texts = [];
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			if (!String(url).endsWith("/api/captions")) return response;
			if (texts.push(JSON.parse(options.body).text) && texts.at(-1) === "We not") await new Promise((_, reject) => window.failPost = () => reject(new TypeError("lost")));
			return response;
		};`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	captioner := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner, Region: "europe"}), loseResponse)
	captioner.click("#join")
	captioner.waitForTrue(`document.activeElement.id === "caption-text"`)
	captioner.run(chromedp.KeyEvent("We "))
	captioner.waitForTrue(`texts.includes("We")`)
	captioner.run(chromedp.KeyEvent("not "))
	captioner.waitForTrue(`window.failPost`)
	captioner.run(chromedp.KeyEvent("\b\b\b\b\r"))
	captioner.execute(`failPost()`)
	captioner.waitForTrue(`texts.at(-1) === "We"`)
}

func TestCaptionAfterAnEmptyFieldStartsWhenItIsTyped(t *testing.T) {
	runInParallel(t)
	const recordPosts = `const sendRequest = fetch;
		window.startTimes = {};
		window.fetch = (url, options) => {
			const caption = String(url).endsWith("/api/captions") && JSON.parse(options.body);
			if (caption) startTimes[caption.text] = performance.now() - caption.age_ms;
			return sendRequest(url, options);
		};`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	captioner := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner, Region: "europe"}), recordPosts)
	captioner.click("#join")
	captioner.waitForTrue(`document.activeElement.id === "caption-text"`)
	for text, earlierKeys := range map[string]string{"Erased": "So \b\b\b", "Space": " "} {
		captioner.run(chromedp.KeyEvent(earlierKeys))
		time.Sleep(2 * time.Second) // The captioner's pause.
		typingTime := getValue[float64](captioner, `performance.now()`)
		captioner.run(chromedp.KeyEvent(text + "\r"))
		captioner.waitForTrue(`"` + text + `" in startTimes`)
		if earlyMs := typingTime - getValue[float64](captioner, `startTimes.`+text); earlyMs > 1000 {
			t.Errorf("the caption %q starts %.0f ms before it was typed, expected the playout delay of 500 ms", text, earlyMs)
		}
	}
}
