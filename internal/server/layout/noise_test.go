package layout_test

import (
	"testing"
	"time"
)

func TestLoudSteadyNoiseTakesNoTurn(t *testing.T) {
	const speech, noise, pause = 20, 35, 70
	fixture := newFixture()
	for range 10 {
		fixture.playPanel(40*time.Millisecond, pause, noise)
		fixture.playPanel(200*time.Millisecond, speech, noise)
	}
	fixture.playPanel(time.Second, pause, noise)
	if actual := fixture.GetActiveSpeaker(); actual != 1 {
		t.Errorf("the active speaker in a pause is %d, expected 1", actual)
	}
}

func TestTalkerRegainsTheTurnAfterTheOnsetOfLoudNoise(t *testing.T) {
	const speech, noise, click, pause = 20, 35, 15, 70
	fixture := newFixture()
	for _, level := range []uint8{pause, noise} {
		for range 12 {
			fixture.playPanel(40*time.Millisecond, pause, level)
			fixture.playPanel(200*time.Millisecond, speech, level)
		}
	}
	fixture.playPanel(time.Second, pause, noise)
	fixture.playPanel(audioFrame, pause, click)
	fixture.playPanel(time.Second, pause, noise)
	if actual := fixture.GetActiveSpeaker(); actual != 1 {
		t.Fatalf("the active speaker after a click in the noise is %d, expected 1", actual)
	}
	for range 2 {
		fixture.playPanel(120*time.Millisecond, pause, speech)
		fixture.playPanel(40*time.Millisecond, pause, noise)
	}
	if actual := fixture.GetActiveSpeaker(); actual != 2 {
		t.Errorf("the active speaker after speech above the noise is %d, expected 2", actual)
	}
}
