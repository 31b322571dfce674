package systemtest_test

import (
	"net/http"
	"path/filepath"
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
