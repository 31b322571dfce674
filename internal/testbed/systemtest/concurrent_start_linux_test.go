package systemtest_test

import (
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startRegionsWithoutBackbone creates the meeting q2, and returns an operator in the first region and a producer in the second.
// The second region has wrong static keys of the first, so only HTTP connects them and no command crosses the backbone.
func startRegionsWithoutBackbone(t *testing.T) (operator, producer console.Client) {
	t.Helper()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	farDirectory, regions := t.TempDir(), cluster.Deployment.Regions
	for index := range regions[0].Servers {
		regions[0].Servers[index].StaticKey[0] ^= 1
	}
	testutil.CheckNoError(t, cluster.Write(farDirectory))
	for index, directory := range []string{meeting.directory, farDirectory} {
		for _, server := range regions[index].Servers {
			startProcess(t, nil, "server", "--config", config.GetServerConfigPath(directory, server.Name))
		}
	}
	producer = newConsoleClient(t, meeting, cluster, 0, "producer", "ann")
	for _, producer.ServerURL = range cluster.Deployment.GetServerURLs() {
		testutil.WaitUntil(t, producer.ServerURL+" runs the meeting", func() bool {
			return producer.Call(t.Context(), http.MethodGet, "console/session", nil, &struct{}{}) == nil
		})
	}
	newCommandRunner(t, meeting, "meeting")(1, "not stored in: far", "create", "q2")
	producer.ServerURL = regions[1].Servers[0].URL
	return newConsoleClient(t, meeting, cluster, 0, "operator", "olga"), producer
}

func TestConcurrentStartOfAnotherMeetingDoesNotEndALiveOne(t *testing.T) {
	t.Parallel()
	operator, producer := startRegionsWithoutBackbone(t)
	_, err := operator.StartMeeting(t.Context(), "q2", false)
	testutil.CheckNoError(t, err)
	_, err = producer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
	testutil.CheckError(t, err, "another meeting is being started")
}

func TestStartIsRefusedAfterAGoLiveThatItsServerHasNotReceived(t *testing.T) {
	t.Parallel()
	operator, producer := startRegionsWithoutBackbone(t)
	_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
	testutil.CheckNoError(t, err)
	_, err = operator.StartMeeting(t.Context(), "q2", false)
	testutil.CheckError(t, err, "is live on server far-")
}
