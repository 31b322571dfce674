package simulator_test

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
)

func simulateMiddleLayer(t *testing.T, overrides string) *checker.Result {
	t.Helper()
	source, err := scenario.Parse("testdata/test.yaml", []byte("extends: middle.yaml\n"+overrides))
	if err != nil {
		t.Fatal(err)
	}
	options := newOptions(source)
	options.Settings.Speaker.Bitrate = int(source.Media.Main.Bitrate)
	result := runSimulation(t, options).Result
	if result.CountViolations() > 0 {
		t.Errorf("violations are %v, expected none", result.Examples)
	}
	return result
}

func TestNarrowPagesGetMiddleVideoFromPeers(t *testing.T) {
	for seed := 1; seed <= 2; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			classes := simulateMiddleLayer(t, fmt.Sprint("seed: ", seed)).Classes
			checkAtLeast(t, "main_on_time of wide", classes["wide"].MainOnTime, 0.99)
			checkAtLeast(t, "thumbnail_on_time of slow", classes["slow"].ThumbnailOnTime, 0.9)
			for _, name := range []string{"narrow", "slow"} {
				checkAtLeast(t, "audio_on_time of "+name, classes[name].AudioOnTime, 0.995)
				checkAtLeast(t, "middle_on_time of "+name, classes[name].MiddleOnTime, 0.95)
				checkAtLeast(t, "1 - egress_share of "+name, 1-classes[name].EgressShare, 0.75)
			}
		})
	}
}

func TestPictureFollowsTheDownlinkThroughThreeQualities(t *testing.T) {
	t.Parallel()
	result := simulateMiddleLayer(t, `duration: 40s
events:
  - {at: 2s, action: degrade, select: {class: narrow}, for: 6s, downlink: 700kbps}
  - {at: 24s, action: degrade, select: {class: narrow}, for: 16s, downlink: 50Mbps}`)
	narrow := result.Classes["narrow"]
	// Each rise may take 8 s, which leaves 10 s of middle video and 8 s of main video.
	checkAtLeast(t, "middle_on_time", narrow.MiddleOnTime, 10.0/40)
	checkAtLeast(t, "main_on_time", narrow.MainOnTime, 8.0/40)
	checkAtLeast(t, "picture_on_time", narrow.PictureOnTime, 0.9)
}
