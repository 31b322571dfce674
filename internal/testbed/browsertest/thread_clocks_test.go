package browsertest

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
)

// A worker that starts after a sleep has a performance.timeOrigin that is later, by the sleep, than those of the earlier threads.
func TestCaptionsAndPicturesAreOnTimeInAPageWhoseWorkerStartedAfterASleep(t *testing.T) {
	runInParallel(t)
	const sleepDuration = time.Hour
	script := fmt.Sprintf(`if (/(peer|speaker)_worker/.test(globalThis.location?.pathname) && !Object.hasOwn(performance, "timeOrigin")) {
		Object.defineProperty(performance, "timeOrigin", {value: performance.timeOrigin + %d});
	}`, sleepDuration.Milliseconds())
	cluster := startClusterBehindProxy(t, func(upstreamURL string) string {
		return startWorkerProxy(t, upstreamURL, script)
	})
	expected, browser := startClipSpeaker(t, cluster), startBrowser(t)
	viewer, producer := browser.openPage(issueLink(t, cluster, viewerClaims)), newProducerClient(t, cluster)
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)
	waitUntil(t, func() error {
		if err := producer.Call(t.Context(), http.MethodPost, "captions", map[string]any{"language": "en", "text": "Good morning"}, &struct{}{}); err != nil {
			return err
		}
		time.Sleep(time.Second)
		viewer.execute(`Object.assign(document.querySelector("#caption-language"), {value: "en"}).dispatchEvent(new Event("change"))`)
		if text := getValue[string](viewer, `document.querySelector("#captions").textContent`); text == "" {
			return fmt.Errorf("the captions are %q, expected some", text)
		}
		return nil
	})
	viewer.closePage()

	speaker := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "eve", Role: auth.Speaker, Speaker: 9}), `localStorage["camera-off"] = "true"`)
	speaker.waitForPicture("#monitor-stage", expected)
}
