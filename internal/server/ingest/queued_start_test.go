package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

func TestQueuedStartDoesNotOverrideALaterOne(t *testing.T) {
	config := getControlConfig()
	config.startLive = false
	cluster := newCluster(t, config)
	cluster.RunFor(startupTime)
	newStart := func(meeting string) control.Action {
		return control.Action{Kind: control.StartMeeting, Meeting: meeting, Text: meetingName}
	}
	server := cluster.getServer(1, 0)
	server.setPaused(true)
	cluster.command(1, newStart("later"), time.Second)
	server.setPaused(false)
	cluster.checkRequest(server, "olga", control.Request{Action: newStart("queued")}, control.ErrConflict)
	cluster.RunFor(2 * time.Second)
	if selected := server.machine.GetSelection().Meeting; selected != "later" {
		t.Errorf("the selected meeting is %q, expected later", selected)
	}
}
