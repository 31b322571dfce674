package ingest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

func (publisher *testSpeaker) setInterpreter(language media.Language) {
	publisher.token = publisher.cluster.issueToken(auth.Claims{Role: auth.Interpreter, Speaker: publisher.id, Subject: fmt.Sprintf("speaker-%d", publisher.id), Language: language})
	publisher.isTalking = true
}

func TestInterpreterHearsOnlyWhatIsOnAirAndEntersNoProgramme(t *testing.T) {
	const onStageID, backstageID, interpreterID, partnerID = 1, 2, 3, 4
	cluster := newCluster(t, getSingleRegionConfig(partnerID))
	cluster.speakers[interpreterID].setInterpreter(2)
	cluster.speakers[partnerID].setInterpreter(2)
	cluster.startSpeakers()
	cluster.applyActions(cluster.servers[0], control.Action{Kind: control.MoveBackstage, Speaker: backstageID})
	cluster.RunFor(time.Second)
	startTime := cluster.Now
	cluster.speakers[backstageID].isTalking = true
	cluster.RunFor(3 * time.Second)
	for _, testCase := range []struct {
		listener, talker media.SpeakerID
		isHeard          bool
	}{
		{interpreterID, onStageID, true}, {interpreterID, backstageID, false}, {interpreterID, partnerID, false},
		{onStageID, interpreterID, false}, {backstageID, interpreterID, false},
	} {
		playedCount, sentCount := cluster.countPlayedFrames(testCase.listener, testCase.talker, media.Audio, startTime, time.Second)
		if testCase.isHeard && (sentCount == 0 || playedCount < sentCount*95/100) || !testCase.isHeard && playedCount > 0 {
			t.Errorf("%d of %d audio frames were played, expected %+v", playedCount, sentCount, testCase)
		}
	}

	if names := cluster.speakers[interpreterID].getStatus().View.SpeakerNames; len(names) != 1 || names[onStageID] == "" {
		t.Errorf("the interpreter has the names %v, expected only that of speaker %d", names, onStageID)
	}

	cluster.speakers[onStageID].isTalking = false
	cluster.RunFor(4 * time.Second)
	for sent := range cluster.servers[0].cells.frames {
		if sent.stream.Speaker >= interpreterID {
			t.Fatalf("a manifest has %v outside its languages, expected no interpreter", sent.stream)
		}
	}
	for _, sent := range cluster.frames {
		if sent.stream.Speaker == interpreterID && (sent.stream.Kind != media.Audio || sent.captureTime < startTime && sent.savedCount != 1) {
			t.Fatalf("%v counter %d was saved %d times, expected only audio, saved once", sent.stream, sent.counter, sent.savedCount)
		}
	}
}

func TestNinthLanguageIsRefused(t *testing.T) {
	const ninthID, partnerID = media.MaxLanguageCount + 1, media.MaxLanguageCount + 2
	cluster := newCluster(t, getSingleRegionConfig(partnerID))
	for id := 1; id <= ninthID; id++ {
		cluster.speakers[id].setInterpreter(media.Language(id))
	}
	cluster.speakers[partnerID].setInterpreter(1)
	for _, publishers := range [][]*testSpeaker{cluster.speakers[1:ninthID], cluster.speakers[ninthID:]} {
		for _, publisher := range publishers {
			publisher.startProgram()
		}
		cluster.RunFor(startupTime)
	}
	if status := cluster.speakers[ninthID].getStatus(); status.State != speaker.Refused || !strings.Contains(status.RefusalReason, "language") {
		t.Errorf("state is %v with reason %q, expected a refusal for the language", status.State, status.RefusalReason)
	}
	if state := cluster.speakers[partnerID].getStatus().State; state != speaker.Connected {
		t.Errorf("state of a second interpreter of a language is %v, expected %v", state, speaker.Connected)
	}
}
