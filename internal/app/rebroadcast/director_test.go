package rebroadcast

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/protocol/control"
)

func TestSelectStep(t *testing.T) {
	const duration = time.Hour
	startTime := time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)
	onStage, live := control.Action{Kind: control.MoveOnStage, Subject: Subject}, control.Action{Kind: control.GoLive}
	for name, test := range map[string]struct {
		actions  []control.Action
		age      time.Duration
		expected step
	}{
		"just opened":           {nil, -time.Hour, moveOnStage},
		"before the lead-in":    {[]control.Action{onStage}, -LeadIn - time.Millisecond, noStep},
		"at the lead-in":        {[]control.Action{onStage}, -LeadIn, goLive},
		"opened late":           {[]control.Action{onStage}, 2 * duration, goLive},
		"live":                  {[]control.Action{onStage, live}, time.Minute, publishMedia},
		"live before the stage": {[]control.Action{live}, time.Minute, moveOnStage},
		"moved backstage":       {[]control.Action{onStage, live, {Kind: control.MoveBackstage, Subject: Subject}}, time.Minute, publishMedia},
		"removed":               {[]control.Action{onStage, live, {Kind: control.RevokeSubject, Text: Subject}}, time.Minute, noStep},
		"after the last frame":  {[]control.Action{onStage, live}, duration, noStep},
		"after the lead-out":    {[]control.Action{onStage, live}, duration + leadOut, endMeeting},
		"ended by a producer":   {[]control.Action{onStage, live, {Kind: control.EndMeeting}}, time.Minute, noStep},
	} {
		snapshot := control.NewSnapshot("again", false, test.actions...)
		if snapshot.Phase != control.Waiting {
			snapshot.GoLiveTime = startTime.Add(-LeadIn)
		}
		if actual := selectStep(startTime.Add(test.age), snapshot, startTime, replay.Files{Duration: duration}); actual != test.expected {
			t.Errorf("%s: the step is %d, expected %d", name, actual, test.expected)
		}
	}
}
