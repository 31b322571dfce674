package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestEveryServerTellsLeavingFromBeingCutOff(t *testing.T) {
	cluster := startMeeting(t, getDefaultConfig())
	leaving := cluster.speakers[1]
	leaving.process.runTask(func(now clock.Instant) { leaving.machine.SetSourceConnected(now, false) })
	cluster.RunFor(50 * time.Millisecond)
	leaving.killProcess()
	cluster.speakers[2].killProcess()
	cluster.RunFor(2 * time.Second)
	for _, server := range cluster.servers {
		for _, speaker := range server.getStatus().Speakers[:2] {
			if speaker.IsPresent || speaker.HasLeft != (speaker.ID == leaving.id) {
				t.Errorf("server %v reports %+v, expected absence, with HasLeft only for speaker %d", server.id, speaker, leaving.id)
			}
		}
	}
}

func TestSiblingsLearnOfALeavingSpeakerWithoutThePresenceMessage(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	leaving, forwarder := cluster.speakers[1], cluster.findForwarder()
	cluster.cutFromSiblings(forwarder)
	leaving.process.runTask(func(now clock.Instant) { leaving.machine.SetSourceConnected(now, false) })
	cluster.RunFor(50 * time.Millisecond)
	leaving.killProcess()
	cluster.RunFor(2 * time.Second)
	for _, server := range cluster.servers {
		if speaker := server.getStatus().Speakers[0]; server.id.Region == forwarder.id.Region && !speaker.HasLeft {
			t.Errorf("server %v reports %+v, expected HasLeft", server.id, speaker)
		}
	}
}
