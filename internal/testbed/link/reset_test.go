package link_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/link"
)

type resetRecorder struct {
	recorder
	remotes []node.Endpoint
}

func (recorder *resetRecorder) NoteStreamReset(_ uint16, remote node.Endpoint) {
	recorder.remotes = append(recorder.remotes, remote)
}

func TestReceiverLearnsOfAReset(t *testing.T) {
	harness, observer := newHarness(t, link.Config{Hosts: []link.HostConfig{newServer(0), newHome(link.UDPBlocked, link.Access{})}}), &resetRecorder{}
	harness.emulator.AttachHost(0, observer)
	server := node.Endpoint{Address: harness.getLocalEndpoint(0).Address, IsStream: true}
	harness.sendPacket(1, server, 100)
	if harness.advanceTime(time.Second); len(observer.packets) != 1 || len(observer.remotes) > 0 {
		t.Fatalf("the open connection has %d packets and the resets %v, expected 1 and none", len(observer.packets), observer.remotes)
	}
	harness.network.GetHost(1).CloseStream(harness.now, link.ClientPort, server)
	harness.advanceTime(time.Second)
	if expected := []node.Endpoint{observer.packets[0].source}; !slices.Equal(observer.remotes, expected) {
		t.Errorf("resets are %v, expected %v", observer.remotes, expected)
	}
}
