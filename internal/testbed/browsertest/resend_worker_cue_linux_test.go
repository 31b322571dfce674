package browsertest

import (
	"net/http"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestResendWorkerConfirmsNoCue(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	// The test's page is no speaker page, and passes the request that a closing one would.
	opened := browser.openPage(issueLink(t, cluster, viewerClaims))
	opened.execute(`const token = new URLSearchParams(new URL("` + issueLink(t, cluster, annClaims) + `").hash.slice(1)).get("token");
		const response = await (await fetch("/api/peer?region=europe", {headers: {Authorization: "Bearer " + token}})).json();
		const sendRequest = await (await import("/assets/resend_client.js")).registerResendWorker();
		const request = {config: response.config, token, spoolName: response.spool_name, moduleURL: response.module_url};
		(async () => { while (!(window.hasFinished = await sendRequest(request))); })()`)
	producer, cue := newProducerClient(t, cluster), map[string]string{"subject": annClaims.Subject, "text": "2 minutes"}
	for deadline := time.Now().Add(waitTimeout); !getValue[bool](opened, "window.hasFinished === true"); time.Sleep(pollInterval) {
		if producer.Call(t.Context(), http.MethodPost, "console/cues", cue, &struct{}{}) == nil {
			t.Fatal("a cue is confirmed although no page shows it, expected a refusal")
		}
		if time.Now().After(deadline) {
			t.Fatalf("the worker has not finished after %v, expected it to connect", waitTimeout)
		}
	}
}
