package speaker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

func (fixture *fixture) countLiveChunks() int {
	return fixture.servers[0].liveCount + fixture.servers[1].liveCount
}

func TestFrameWaitsForTheLongestLogToDecideOnARestriction(t *testing.T) {
	const answerDelay = 100 * time.Millisecond
	for answer, isExpectedLive := range map[control.RestrictionStatus]bool{control.RestrictionLifted: true, control.RestrictionMissing: false} {
		fixture := newFixture(t, onAir)
		longer, shorter := fixture.servers[0], fixture.servers[1]
		longer.version = 2
		fixture.RunFor(settleTime)
		shorter.stage.IsMuted, shorter.version, shorter.restrictions = true, 1, []control.Restriction{{ID: 1, Status: control.RestrictionMutes}}
		fixture.RunFor(answerDelay)
		mark := fixture.getMark(media.Audio, 0)
		if fixture.RunFor(answerDelay); mark != media.OnAir || fixture.countLiveChunks() != 0 {
			t.Errorf("before an answer, audio has the mark %d and %d live chunks, expected %d and 0", mark, fixture.countLiveChunks(), media.OnAir)
		}
		longer.restrictions = []control.Restriction{{ID: 1, Status: answer}}
		if fixture.RunFor(time.Second); (fixture.countLiveChunks() > 0) != isExpectedLive {
			t.Errorf("after the answer %d, the servers have %d live chunks, expected any: %t", answer, fixture.countLiveChunks(), isExpectedLive)
		}
	}
}

func TestMuteOfAShorterLogDoesNotDelayVideo(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.servers[0].version = 2
	fixture.servers[1].restrictions = []control.Restriction{{ID: 1, Status: control.RestrictionMutes}}
	fixture.RunFor(settleTime)
	fixture.publishKeyFrame(media.MainVideo, 0)
	if fixture.RunFor(2 * uplinkDelay); fixture.countLiveChunks() == 0 {
		t.Error("the servers have no live chunk of video, expected some")
	}
}

func TestSpeakerObeysAServerThatDoesNotReceiveItsPackets(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(settleTime)
	server := fixture.servers[1]
	server.isSilent = true
	fixture.RunFor(settleTime)
	server.table.Send(server.link, speakerwire.AppendFeedback(nil, &speakerwire.Feedback{
		Receipts: server.receipts, Stage: livechunk.StageState{Phase: control.Live, IsOnStage: true, IsMuted: true}, ControlVersion: 1,
		Restrictions: []control.Restriction{{ID: 1, Status: control.RestrictionMutes}},
	}))
	fixture.RunFor(2 * time.Second)
	if actual := fixture.getMark(media.Audio, 0); actual != media.Muted {
		t.Errorf("the mark is %d, expected %d", actual, media.Muted)
	}
}

func TestSpeakerIsLiveIfAShorterLogHasTheStart(t *testing.T) {
	fixture := newFixture(t, livechunk.StageState{Phase: control.Waiting, IsOnStage: true})
	fixture.servers[0].version = 2
	fixture.servers[1].stage, fixture.servers[1].version = onAir, 1
	fixture.RunFor(settleTime)
	if actual := fixture.getMark(media.Audio, 0); actual != media.OnAir {
		t.Errorf("the mark is %d, expected %d", actual, media.OnAir)
	}
}
