package control_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

func TestOnlySpeakersWhoWereOnTheLiveStageAreNamed(t *testing.T) {
	bindSpeaker := func(subject string, epoch media.Epoch) control.Action {
		return control.Action{Kind: control.NameSpeaker, Speaker: 1, Subject: subject, Text: subject, Epoch: epoch}
	}
	onStage, backstage := control.Action{Kind: control.MoveOnStage, Subject: "ann"}, control.Action{Kind: control.MoveBackstage, Subject: "ann"}
	goLive, removal := control.Action{Kind: control.GoLive}, control.Action{Kind: control.RevokeSubject, Text: "ann"}
	successor := bindSpeaker("bo", media.NewEpoch(2, 0))
	for name, test := range map[string]struct {
		actions  []control.Action
		expected string
	}{
		"never on stage":            {[]control.Action{goLive}, ""},
		"not live yet":              {[]control.Action{onStage}, ""},
		"sound check":               {[]control.Action{onStage, backstage, goLive}, ""},
		"removed before going live": {[]control.Action{onStage, removal, goLive}, ""},
		"on stage":                  {[]control.Action{onStage, goLive}, "ann"},
		"has left the stage":        {[]control.Action{goLive, onStage, backstage}, "ann"},
		"successor is backstage":    {[]control.Action{goLive, onStage, successor}, "ann"},
		"successor was on stage":    {[]control.Action{goLive, onStage, successor, {Kind: control.MoveOnStage, Subject: "bo"}}, ""},
	} {
		var entries []control.Entry
		for index, action := range append([]control.Action{bindSpeaker("ann", media.NewEpoch(1, 0))}, test.actions...) {
			entries = append(entries, control.Entry{Action: action, ID: control.EntryID(index + 1), Time: time.Unix(int64(index+1), 0)})
		}
		if actual := control.NewLog(entries...).GetSnapshot("q3", false, nil).GetPastSpeakerName(1); actual != test.expected {
			t.Errorf("%s: the name is %q, expected %q", name, actual, test.expected)
		}
	}
}
