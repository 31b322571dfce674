package browsertest

import (
	"fmt"
	"os"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

// linkWorkerDriver runs the worker's script on a virtual clock. It opens a page and then 24 files, on 18 servers that each answer
// after 8 s. The page's own server is dead.
const linkWorkerDriver = `(async (script) => {
  let now = 0, timers = [], handleFetch, requestCount = 0, responseCount = 0;
  const setTimer = (run, delay) => timers.push({time: now + delay, run});
  const fetchSlowly = (url, options) => new Promise((resolve, reject) => {
    if (!options) return reject(new Error("connection refused"));
    requestCount++;
    setTimer(() => options.signal?.aborted ? reject(new Error("aborted")) : resolve(new Response(String(++responseCount))), 8000);
  });
  new Function("fetch", "setTimeout", "addEventListener", "location", "urls", script + "startWorker(urls)")(
    fetchSlowly, setTimer, (_, handler) => handleFetch = handler, {origin: "https://own.invalid"}, Array.from({length: 18}, (_, index) => "https://" + index + ".invalid"));
  const fetchPaths = async (mode, paths) => {
    const responses = paths.map((path) => new Promise((respondWith) =>
      handleFetch({request: {method: "GET", mode, url: "https://own.invalid" + path, headers: new Headers()}, respondWith})));
    for (;;) {
      for (let index = 0; index < 200; index++) await null;
      const timer = timers.sort((left, right) => left.time - right.time).shift();
      if (!timer) return Promise.all(responses);
      now = timer.time;
      timer.run();
    }
  };
  await fetchPaths("navigate", ["/"]);
  await fetchPaths("cors", Array.from({length: 24}, (_, index) => "/assets/" + index));
  document.body.textContent = requestCount + " requests and " + responseCount + " responses.";
})(%q)`

func TestLinkWorkerAddsFewRequestsToBusyServers(t *testing.T) {
	runInParallel(t)
	script, err := os.ReadFile("../../app/web/assets/link_worker.js")
	testutil.CheckNoError(t, err)
	page := startBrowser(t).openPage("about:blank")
	page.execute(fmt.Sprintf(linkWorkerDriver, script))
	page.waitForText("body", "responses.")
	if actual, expected := getValue[string](page, "document.body.textContent"), "28 requests and 25 responses."; actual != expected {
		t.Errorf("the servers had %s Expected are %s", actual, expected)
	}
}
