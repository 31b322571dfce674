package console_test

import (
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/testbed/consoletest"
)

func TestLiveStateNamesWhyAServerIsNotReady(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	deployment.Nodes[1].Server.SetHealth(recording.DiskFailing)
	deployment.Nodes[1].Server.SetUnreadyReason("cut off: no other server is reachable")
	var server console.ServerState
	waitForLiveState(t, deployment.GetClient(0, producer), "the server reports its disk and is not ready", func(state console.LiveState) bool {
		server = state.Regions[0].Servers[1]
		return server.State != "running" && server.Recording.Health == recording.DiskFailing.String()
	})
	if server.State != "cut off" || server.Error != "no other server is reachable" {
		t.Errorf("the server is %+v, expected the state \"cut off\" with its cause", server)
	}
}
