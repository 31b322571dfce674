package browsertest

import (
	"strings"
	"sync"
	"testing"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRestartedAgentTakesTheLatestSharingChoiceOfAllBrowsers(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1}), startBrowser(t)
	agentConfig, link := cluster.GetAgentConfig(), issueLink(t, cluster, viewerClaims)
	var agent *daemon.AttendeeAgent
	stopAgent := func() {}
	restartAgent := func() {
		stopAgent()
		var err error
		agent, err = daemon.StartAttendeeAgent(t.Context(), agentConfig, daemon.AttendeeOptions{Link: link}, quietLogger)
		testutil.CheckNoError(t, err)
		stopAgent = sync.OnceFunc(agent.Stop)
		t.Cleanup(stopAgent)
		testutil.CheckNoError(t, agentConfig.ListenHTTP.UnmarshalText([]byte(strings.TrimPrefix(agent.URL, "http://"))))
	}
	restartAgent()
	_, fragment, _ := strings.Cut(link, "#")
	// Another origin has its own storage, as another browser does.
	earlierLink := agent.URL + "/#" + fragment
	laterLink := strings.Replace(earlierLink, "127.0.0.1", "localhost", 1)
	for _, choice := range [][2]string{{earlierLink, "2Mbps"}, {laterLink, "off"}} {
		viewer := browser.openPage(choice[0])
		viewer.waitForText("#source", "Receiving")
		viewer.selectSharing(choice[1])
		viewer.closePage()
	}
	bug := knownbug.ExpectFailure(t, "n-choice4", `^the upload limit is 2000000 until the other browser connects,`)
	for _, links := range [][]string{{earlierLink, laterLink}, {laterLink, earlierLink}} {
		restartAgent()
		for _, next := range links {
			viewer := browser.openPage(next)
			viewer.waitForText("#source", "Receiving")
			viewer.closePage()
			if limit := agent.GetState().UploadLimit; next == earlierLink && links[0] == earlierLink && limit >= 0 {
				bug.Errorf("the upload limit is %v until the other browser connects, expected off", limit)
			}
		}
		if limit := agent.GetState().UploadLimit; limit >= 0 {
			t.Errorf("the upload limit is %v after the pages %.22q, expected off", limit, links)
		}
	}
}
