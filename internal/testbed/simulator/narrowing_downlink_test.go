package simulator_test

import (
	"fmt"
	"testing"
)

// The meeting lasts 14 s, so 200 ms are 1.4% of the audio.
func TestDownlinkThatNarrowsKeepsAudioAndRegainsFullQuality(t *testing.T) {
	for _, browserShare := range []string{"0%", "100%"} {
		for _, nat := range []string{"cone", "udp_blocked"} {
			for seed := 1; seed <= 2; seed++ {
				t.Run(fmt.Sprintf("%s pages, %s, seed %d", browserShare, nat, seed), func(t *testing.T) {
					t.Parallel()
					result := simulateLinks(t, "{at: 1s, action: degrade, select: {class: subject}, for: 5s, downlink: 600kbps}",
						"seed: 1", fmt.Sprintf("seed: %d\nbrowser_share: %s", seed, browserShare), "warmup: 10s", "warmup: 5s", "duration: 20s", "duration: 14s",
						"attendees: 24, speakers: 2", "attendees: 4, speakers: 5", "count: 1", "count: 4",
						"loss: 0.2%, queue: 60ms, nat: cone", "loss: 0.2%, queue: 400ms, nat: "+nat)
					checkAtLeast(t, "audio_on_time", result.Classes["subject"].AudioOnTime, 0.986)
					checkAtLeast(t, "main_on_time from 12 s on", getMean(result, 12, 14, getMainShare), 0.99)
				})
			}
		}
	}
}

// Padding explains the first three falls. The last ends before any padding is sent.
func TestFallsThatPaddingExplainsLengthenNoBackoff(t *testing.T) {
	t.Parallel()
	events := ""
	for index, duration := range []string{"4s", "4s", "4s", "1s"} {
		events += fmt.Sprintf("{at: %ds, action: degrade, select: {class: subject}, for: %s, downlink: 600kbps}, ", 1+8*index, duration)
	}
	result := simulateLinks(t, events, "warmup: 10s", "warmup: 5s", "duration: 20s", "duration: 36s", "attendees: 24", "attendees: 4",
		"loss: 0.2%, queue: 60ms", "loss: 0.2%, queue: 400ms")
	checkAtLeast(t, "main_on_time from 34 s on", getMean(result, 34, 36, getMainShare), 0.99)
}

func TestRetransmissionsOnAWideDownlinkLowerNoLevel(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{"seed: 1", "seed: 2"} {
		result := simulateLinks(t, "", "seed: 1", seed, "duration: 20s", "duration: 120s", "attendees: 24, speakers: 2", "attendees: 3, speakers: 5",
			"count: 1", "count: 4", "mean_interval: 10m", "mean_interval: 15s", "25%", "99%", "75%", "1%",
			"delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 60ms, nat: cone", "delay: 22ms, jitter: 3ms, loss: 0.3%, queue: 100ms, nat: udp_blocked")
		checkAtLeast(t, "main_on_time with "+seed, result.Total.MainOnTime, 0.999)
	}
}

// The link alternates between the rates of audio and of the picture, so no test for full quality ends the backoff.
func TestBackoffWithholdsNoPictureThatPaddingHasConfirmed(t *testing.T) {
	t.Parallel()
	events := ""
	for index := range 4 {
		events += fmt.Sprintf("{at: %ds, action: degrade, select: {class: subject}, for: 4s, downlink: 250kbps}, ", 1+12*index)
		events += fmt.Sprintf("{at: %ds, action: degrade, select: {class: subject}, for: 8s, downlink: 700kbps}, ", 5+12*index)
	}
	result := simulateLinks(t, events, "warmup: 10s", "warmup: 5s", "duration: 20s", "duration: 49s", "attendees: 24", "attendees: 4")
	for start := 11; start < 49; start += 12 {
		checkAtLeast(t, fmt.Sprintf("picture_on_time at %d s, 6 s after a widening", start), getMean(result, start, start+1, getPictureShare), 0.95)
	}
}
