package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

func TestViewHasTheLanguagesOnStageAndNoInterpretersName(t *testing.T) {
	actions := []control.Action{{Kind: control.GoLive}}
	for index, language := range []media.Language{media.OriginalLanguage, 2, 2, 4, 5} {
		id := media.SpeakerID(index + 1)
		actions = append(actions, control.Action{Kind: control.NameSpeaker, Speaker: id, Subject: fmt.Sprint("person-", id), Text: "Name", Language: language}, control.Action{Kind: control.MoveOnStage, Speaker: id})
	}
	actions = append(actions, control.Action{Kind: control.MuteSpeaker, Speaker: 4}, control.Action{Kind: control.MoveBackstage, Speaker: 5})
	view, err := control.ParseView(control.NewSnapshot("meeting", false, actions...).GetView())
	if err != nil || len(view.SpeakerNames) != 1 || !slices.Equal(view.Languages, []media.Language{2, 4}) {
		t.Errorf("view is %+v with error %v, expected 1 name and the languages 2 and 4", view, err)
	}
}

func TestProducersMuteOutlastsAConcurrentTakeoverAndARestart(t *testing.T) {
	const subject, language = "ines", media.Language(2)
	cluster := startMeeting(t, 2, 2)
	near, far := cluster.servers[:2], cluster.servers[2:]
	checkCauses := func(expectsProducer, expectsHandover bool) {
		t.Helper()
		cluster.runFor(3 * time.Second)
		cluster.checkSnapshots("the causes of the mute, and the language", func(snapshot *control.Snapshot) bool {
			isByProducer, isHandover := snapshot.GetMuteCauses(subject)
			person := snapshot.GetPerson(subject)
			return isByProducer == expectsProducer && isHandover == expectsHandover && person.IsMuted && person.Language == language
		})
	}
	near[0].submit(control.Action{Kind: control.NameSpeaker, Speaker: 9, Subject: subject, Language: language},
		control.Action{Kind: control.MoveOnStage, Subject: subject}, control.Action{Kind: control.MuteSpeaker, Subject: subject, IsHandover: true})
	checkCauses(false, true)

	cluster.isolate(far...)
	far[0].submit(control.Action{Kind: control.MuteSpeaker, Subject: subject})
	cluster.runFor(time.Second)
	near[0].submit(control.Action{Kind: control.UnmuteSpeaker, Subject: subject, IsHandover: true})
	cluster.runFor(time.Second)
	cluster.heal()
	checkCauses(true, false)

	near[0].submit(control.Action{Kind: control.MuteSpeaker, Subject: subject, IsHandover: true})
	checkCauses(true, true)
	cluster.stop(cluster.servers...)
	cluster.start(cluster.servers...)
	checkCauses(true, true)
}
