package monitor

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/ingest"
)

func TestAProblemBeginsAndEndsAfterThreeConsecutiveRounds(t *testing.T) {
	const rounds, expected = "xx.xxx..x...x", ".....xxxxxx.."
	var log bytes.Buffer
	var monitor Monitor
	actual := ""
	for _, round := range rounds {
		var found []Problem
		if round == 'x' {
			found = []Problem{{Kind: LinkDown, Subject: "asia-1"}}
		}
		monitor.trackers[0].addRound(found, slog.New(slog.NewTextHandler(&log, nil)))
		actual += []string{".", "x"}[len(monitor.GetProblems())]
	}
	if actual != expected || strings.Count(log.String(), "problem found") != 1 || strings.Count(log.String(), "problem ended") != 1 {
		t.Errorf("rounds %s give %s, expected %s and one log line for each change:\n%s", rounds, actual, expected, &log)
	}
}

func TestOnlyAServerOutsideTheMajorityReportsItsConfiguration(t *testing.T) {
	current, stale := Description{Configuration: map[string]string{"title": "Q2"}}, Description{Configuration: map[string]string{"title": "Q1"}}
	if problems := compareConfigurations(current.Configuration, map[string]Description{"b": current, "c": stale}); len(problems) != 0 {
		t.Errorf("problems of a current server are %v, expected none", problems)
	}
	expected := Problem{Kind: ConfigurationDiffers, Subject: "title", Detail: `title is "Q1" here, and "Q2" on a, b.`}
	if problems := compareConfigurations(stale.Configuration, map[string]Description{"a": current, "b": current}); len(problems) != 1 || problems[0] != expected {
		t.Errorf("problems of a stale server are %v, expected %v", problems, expected)
	}
}

func TestASpeakersWarningsAreReportedInTheirRegion(t *testing.T) {
	check, sample := mediaCheck{Monitor: New(Config{Server: &config.LoadedServer{}})}, &mediaSample{}
	sample.Speakers = []ingest.SpeakerStatus{
		{SpeakerState: control.SpeakerState{ID: 1, Name: "Ann"}, WarningFlags: media.CongestionWarning},
		{SpeakerState: control.SpeakerState{ID: 2, Name: "Bo"}, WarningFlags: media.KeyFrameWarning},
		{SpeakerState: control.SpeakerState{ID: 3, Name: "Cy"}, IsLate: true},
		{SpeakerState: control.SpeakerState{ID: 4, Name: "Di"}, IsLate: true, Region: 1},
		{SpeakerState: control.SpeakerState{ID: 5, Name: "Ed"}},
	}
	var actual []string
	for _, problem := range check.findSpeakerProblems(sample, sample) {
		actual = append(actual, string(problem.Kind)+" "+problem.Subject)
	}
	if expected := "speaker_uplink Ann, speaker_encoder Bo, speaker_uplink Cy"; strings.Join(actual, ", ") != expected {
		t.Errorf("problems are %q, expected %s", actual, expected)
	}
}

func TestASpeakerWhoIsCutOffOnStageIsReportedUntilTheyReturnOrAreMoved(t *testing.T) {
	onStage := control.SpeakerState{ID: 1, Name: "Ann", IsOnStage: true}
	states := map[rune]ingest.SpeakerStatus{
		's': {SpeakerState: onStage, IsPresent: true, HasAudio: true}, 'l': {SpeakerState: onStage, IsPresent: true},
		'-': {SpeakerState: onStage}, 'b': {SpeakerState: control.SpeakerState{ID: 1}},
	}
	// The speaker sends, is cut off, returns, leaves, stops the program, sends, is cut off and is moved backstage.
	const rounds, expected = "s--sl--s-bb", ".xx.....xx."
	check, actual := mediaCheck{Monitor: New(Config{Server: &config.LoadedServer{}})}, ""
	for _, round := range rounds {
		sample := &mediaSample{}
		sample.Control, sample.Speakers = control.NewSnapshot("q1", true), []ingest.SpeakerStatus{states[round]}
		actual += []string{".", "x"}[len(check.findSpeakerProblems(sample, sample))]
	}
	if actual != expected {
		t.Errorf("rounds %s give %s, expected %s", rounds, actual, expected)
	}
}

func TestASpeakerWhoLeavesBetweenTwoRoundsIsNotReported(t *testing.T) {
	onStage := control.SpeakerState{ID: 1, Name: "Ann", IsOnStage: true}
	check := mediaCheck{Monitor: New(Config{Server: &config.LoadedServer{}})}
	for _, speaker := range []ingest.SpeakerStatus{{SpeakerState: onStage, IsPresent: true, HasAudio: true}, {SpeakerState: onStage, HasLeft: true}} {
		sample := &mediaSample{}
		sample.Control, sample.Speakers = control.NewSnapshot("q1", true), []ingest.SpeakerStatus{speaker}
		if problems := check.findSpeakerProblems(sample, sample); len(problems) != 0 {
			t.Errorf("problems are %v, expected none", problems)
		}
	}
}

func TestOnlyProblemsOnThePathOfOnAirMediaAffectAttendees(t *testing.T) {
	servers := &config.Deployment{}
	servers.Regions = []deployment.Region{{Servers: []deployment.Server{{Name: "eu-1"}}}, {Servers: []deployment.Server{{Name: "us-1"}, {Name: "us-2"}}}}
	check := mediaCheck{Monitor: New(Config{Server: &config.LoadedServer{Deployment: servers}})}
	for _, test := range []struct {
		isOnStage, isSecondReachable bool
		expected                     string
	}{{true, true, "Ann"}, {true, false, "us-1 us-2 Ann"}, {false, false, ""}} {
		sample := &mediaSample{}
		sample.Peers = []ingest.PeerStatus{{ID: deployment.ServerID{Region: 1}}, {ID: deployment.ServerID{Region: 1, Index: 1}, IsReachable: test.isSecondReachable}}
		sample.Speakers = []ingest.SpeakerStatus{
			{SpeakerState: control.SpeakerState{ID: 1, Name: "Ann", IsOnStage: test.isOnStage}, IsLate: true},
			{SpeakerState: control.SpeakerState{ID: 2, Name: "Bo", IsOnStage: test.isOnStage}, Region: 1},
		}
		var subjects []string
		for _, problem := range append(check.findLinkProblems(sample, sample), check.findSpeakerProblems(sample, sample)...) {
			if problem.AffectsSite("") {
				subjects = append(subjects, problem.Subject)
			}
		}
		if actual := strings.Join(subjects, " "); actual != test.expected {
			t.Errorf("%+v: the problems of %q affect attendees, expected those of %q", test, actual, test.expected)
		}
	}
}
