package browsertest

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestClockSampleFromBeforeASleepDoesNotMoveAFollower(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	checkScriptResult(t, issueLink(t, cluster, viewerClaims), `const {followClock, sampleClock} = await import("/assets/playback_clock.js");
		const origin = sampleClock(), leads = [];
		for (const [leadMs, waitMs] of [[5000, 0], [60_000, 0], [5000, 1100], [9000, 1100], [9000, 0]]) {
			followClock(origin + leadMs);
			leads.push(Math.round((sampleClock() - origin) / 1000));
			await new Promise((resolve) => setTimeout(resolve, waitMs));
		}
		return leads.join()`, "5,5,5,5,9")
}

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
