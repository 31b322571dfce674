package main

import "testing"

func TestWorkloadBitrateFollowsAssignments(t *testing.T) {
	const mainBitrate = 2_500_000
	for assignment, expected := range map[string]int{
		"mesh.main_stripes=4":         mainBitrate,
		"speaker.bitrate=800000":      800_000,
		"speaker.bitrate=1200000":     1_200_000,
		"speaker.max_bitrate=2000000": 2_000_000,
	} {
		command := benchWorkloadsCommand{Set: []string{assignment}}
		if actual, err := command.getSettings(mainBitrate); err != nil || actual.Speaker.Bitrate != expected {
			t.Errorf("--set %s: speaker.bitrate is %d with the error %v, expected %d", assignment, actual.Speaker.Bitrate, err, expected)
		}
	}
}
