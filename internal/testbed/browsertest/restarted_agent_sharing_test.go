package browsertest

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSharingChoiceOutlastsARestartOfTheAgent(t *testing.T) {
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
	isSharingOff := func() bool { return agent.GetState().UploadLimit < 0 }
	restartAgent()
	_, fragment, _ := strings.Cut(link, "#")
	agentLink := agent.URL + "/#" + fragment
	viewer := browser.openPage(agentLink)
	viewer.selectSharing("off")
	testutil.WaitUntil(t, "the agent has the choice", isSharingOff)
	restartAgent()
	testutil.WaitUntil(t, "the open page has repeated the choice", isSharingOff)
	viewer.closePage()
	restartAgent()
	viewer = browser.openPage(agentLink)
	testutil.WaitUntil(t, "a new page has repeated the choice", isSharingOff)
	viewer.closePage()

	checkLimit := func(link, expected string) {
		t.Helper()
		opened := browser.openPage(link)
		opened.waitForText("#source", "Receiving")
		if actual := getValue[string](opened, `document.querySelector("#upload-limit").value`); actual != expected {
			t.Errorf("the limit is %q, expected %q", actual, expected)
		}
		opened.closePage()
	}
	// Another origin has its own storage, as another browser does.
	other := browser.openPage(strings.Replace(agentLink, "127.0.0.1", "localhost", 1))
	other.selectSharing("2Mbps")
	testutil.WaitUntil(t, "the agent has the later choice", func() bool { return !isSharingOff() })
	other.closePage()
	checkLimit(agentLink, "2Mbps")
	// A handoff with Automatic from an earlier visit changes neither the agent's choice nor the stored one.
	earlier := browser.openPage(link)
	earlier.selectSharing("unlimited")
	earlier.closePage()
	lobby := browser.openPage(link + getPortParameter("agent", agent.URL))
	lobby.clickUntil("#use-agent", "#use-agent", fmt.Sprintf("location.origin === %q", agent.URL))
	lobby.waitForText("#source", "Receiving")
	lobby.closePage()
	restartAgent()
	checkLimit(agentLink, "off")
	checkLimit(agentLink+"&upload_limit=unlimited", "unlimited")
}
