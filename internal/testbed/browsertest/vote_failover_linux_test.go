package browsertest

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestVoteLeavesAPausedServerBeforeItsRequestTimesOut(t *testing.T) {
	runInParallel(t)
	const requestTimeout = 10 * time.Second // That of api.js.
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3}), startBrowser(t)
	startClipSpeaker(t, cluster)
	producer := newProducerClient(t, cluster)
	var poll eventtext.Receipt
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, "console/polls", eventtext.PollRequest{Text: "Lunch?", Options: []string{"Soup", "Salad"}}, &poll))
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPatch, "console/polls", map[string]any{"id": poll.ID, "state": "open"}, &poll))
	voter := browser.openPage(issueLink(t, cluster, viewerClaims))
	voter.click("#join")
	voter.pressButton("#polls button:first-child")
	voter.waitForText("#polls", "“Soup” is counted")
	voteURL := getValue[string](voter, `performance.getEntriesByType("resource").findLast(({name}) => name.endsWith("/votes")).name`)
	for index, server := range cluster.Deployment.Regions[0].Servers {
		if strings.HasPrefix(voteURL, server.URL+"/") {
			testutil.CheckNoError(t, cluster.Processes[index].SendSignal(syscall.SIGSTOP))
			t.Cleanup(cluster.Processes[index].Kill)
		}
	}
	startTime := time.Now()
	voter.pressButton("#polls button:last-child")
	voter.waitForText("#polls", "“Salad” is counted")
	if elapsed := time.Since(startTime); elapsed >= requestTimeout {
		t.Errorf("the vote took %v, expected under %v", elapsed, requestTimeout)
	}
}
