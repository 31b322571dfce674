package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/speaker"
)

// publishSpeakerText runs the cluster for duration, in which each of servers is given value each second. It returns the
// values that speaker 1 has had, with "" for none.
func (cluster *cluster) publishSpeakerText(duration time.Duration, value string, servers ...*testServer) map[string]bool {
	const step = 20 * time.Millisecond
	seenValues := map[string]bool{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		for _, server := range servers {
			if elapsed%time.Second == 0 {
				server.process.runTask(func(now clock.Instant) { server.machine.SetSpeakerText(now, []livetext.Item{{Key: "0", Value: value}}) })
			}
		}
		cluster.RunFor(step)
		seenValues[cluster.speakers[1].getStatus().Text["0"]] = true
	}
	return seenValues
}

func (cluster *cluster) checkSpeakerText(t *testing.T, expected string) {
	t.Helper()
	if actual := cluster.speakers[1].getStatus().Text["0"]; actual != expected {
		t.Fatalf("the speaker's text is %q, expected %q", actual, expected)
	}
}

func TestPausedServerDoesNotRestoreAWithdrawnQuestion(t *testing.T) {
	cluster := startMeeting(t, getDefaultConfig())
	paused := cluster.findForwarder()
	first, second := cluster.getServer(0, (int(paused.id.Index)+1)%3), cluster.getServer(0, (int(paused.id.Index)+2)%3)
	cluster.publishSpeakerText(3*time.Second, "question", paused, first, second)
	cluster.checkSpeakerText(t, "question")
	paused.setPaused(true)
	cluster.publishSpeakerText(3*time.Second, "null", first, second)
	cluster.checkSpeakerText(t, "null")

	// The resumed server becomes the forwarder, and its text log takes 2 s to catch up.
	paused.setPaused(false)
	first.setPaused(true)
	second.setPaused(true)
	if seenValues := cluster.publishSpeakerText(3*time.Second, "question", paused); seenValues["question"] || cluster.speakers[1].getStatus().State != speaker.Connected {
		t.Errorf("the speaker is %v and has had %v, expected it connected and without the withdrawn question", cluster.speakers[1].getStatus().State, seenValues)
	}
	cluster.publishSpeakerText(6*time.Second, "next", paused)
	cluster.checkSpeakerText(t, "next")
}

func TestSpeakerDropsTheTextOfAnIsolatedServer(t *testing.T) {
	config := getSingleRegionConfig(2)
	config.serverCount = 2
	cluster := startMeeting(t, config)
	isolated, other := cluster.getServer(0, 0), cluster.getServer(0, 1)
	cluster.publishSpeakerText(3*time.Second, "question", isolated, other)
	if seenValues := cluster.publishSpeakerText(10*time.Second, "question", isolated, other); len(seenValues) != 1 || !seenValues["question"] {
		t.Errorf("the speaker has had %v, expected the question without a gap", seenValues)
	}
	other.setPaused(true)
	cluster.publishSpeakerText(6*time.Second, "question", isolated)
	if cluster.checkSpeakerText(t, ""); cluster.speakers[1].getStatus().State != speaker.Connected {
		t.Errorf("the speaker is %v, expected it connected to the isolated server", cluster.speakers[1].getStatus().State)
	}
}

func TestMonitorGetsNoSpeakerText(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(2))
	cluster.speakers[2].token = cluster.issueToken(auth.Claims{Role: auth.Producer, Subject: "monitor"})
	cluster.startSpeakers()
	cluster.publishSpeakerText(7*time.Second, "question", cluster.servers...)
	if cluster.checkSpeakerText(t, "question"); cluster.speakers[2].getStatus().Text != nil {
		t.Errorf("the monitor has the text %v, expected none", cluster.speakers[2].getStatus().Text)
	}
}
