package systemtest_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestUnchangedReloadDoesNotAdvanceAKeyReplacement(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	server := startRegionServers(t, meeting, cluster, 0, "q1")[0]
	for _, name := range []string{"far-1", "far-2"} {
		runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, name)
	}
	expected, err := config.FetchDeployment(t.Context(), http.DefaultClient, filepath.Join(meeting.directory, config.DeploymentFileName))
	testutil.CheckNoError(t, err)
	reloadServers(t, "take effect one server at a time", server)
	testutil.WaitUntil(t, "lab-1 publishes the first new key", func() bool {
		published, err := config.FetchDeployment(t.Context(), http.DefaultClient, expected.GetServerURLs()[0])
		return err == nil && len(expected.ListRekeyedServers(published)) == 1
	})
	reloadServers(t, `"needs_reopening":false`, server)
}

func TestServerPublishesTheKeyOfASiblingBeforeItReopens(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	serverURLs := cluster.Deployment.GetServerURLs()
	// The mock of lab-2 holds the lock on reopening for the whole test.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", strings.TrimPrefix(serverURLs[1], "http://"))
	testutil.CheckNoError(t, err)
	sibling := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: testutil.Timeout}}
	sibling.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Meshrelay-Reopening", "true") })
	sibling.Start()
	t.Cleanup(sibling.Close)
	server := meeting.startServer(t, nil, 0)
	server.waitForLog(t, "server started")
	runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "lab-2")
	reloadServers(t, `"needs_reopening":true`, server)
	testutil.WaitUntil(t, "lab-1 publishes the new key", func() bool {
		published, err := config.FetchDeployment(t.Context(), http.DefaultClient, serverURLs[0])
		return err == nil && len(cluster.Deployment.ListRekeyedServers(published)) == 1
	})
}
