package eventtext

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/control"
)

func TestCaptionOfASpeakerWhoIsOffAirNeedsAudioFromBeforeTheCommandAndNoRemoval(t *testing.T) {
	mute, removal := control.Action{Kind: control.MuteSpeaker, Subject: "ann"}, control.Action{Kind: control.RevokeSubject, Text: "ann"}
	for _, test := range []struct {
		action             control.Action
		startsLive         bool
		startTime, audioMs int64
		isExpected         bool
	}{
		{mute, true, 1000, 999, true},
		{mute, true, 1000, 1000, false},
		{mute, true, 1000, 0, false},
		{mute, true, 0, 500, false},
		{removal, true, 1000, 999, false},
		{control.Action{Kind: control.GoLive}, false, 1000, 999, false},
	} {
		snapshot := control.NewLog(control.Entry{Action: test.action, ID: 1, Time: time.UnixMilli(2000)}).GetSnapshot("q3", test.startsLive, nil)
		caption := board.Caption{Speaker: "ann", StartTime: test.startTime, AudioMs: test.audioMs, PostTime: 3000}
		if actual := isSpokenOnAir(&caption, snapshot); actual != test.isExpected {
			t.Errorf("the result is %v for %+v, expected %v", actual, test, test.isExpected)
		}
	}
}
