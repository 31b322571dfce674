package timetable

import (
	"time"

	"example.com/meshrelay/internal/app/pagepeer/pageconfig"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

const (
	// joinRoundTripCount is for TCP, TLS, the WebSocket, the join and the first chunk.
	joinRoundTripCount = 5
	// syncTime and diskBytesPerSecond are assumed for an SSD.
	syncTime, diskBytesPerSecond = 2 * time.Millisecond, 500e6
)

type phaseDefinition struct {
	name        string
	limit       time.Duration
	limitReason string
	// period is when the requests wait. If it is empty, they all begin at its start.
	period   checker.Period
	getWaits func(machine *Machine) checker.Durations
}

func listPhases(run *plan.Plan, relaySettings settings.Settings, machines []Machine) []phaseDefinition {
	source := run.Scenario
	goLiveTime, _ := run.GetGoLiveTime()
	goLive, measured := checker.Period{Start: goLiveTime, End: goLiveTime}, checker.Period{Start: source.Warmup, End: run.End}
	playoutDelay, uploadDelay := pageconfig.GetPlayoutDelay(relaySettings), source.EncodeDelay+source.SpeakerAccess.Delay
	accessDelay, backboneDelay := getMeanDelays(run)
	var maxRecordedBytes int64
	for _, machine := range machines {
		maxRecordedBytes = max(maxRecordedBytes, machine.RecordedBytes)
	}
	return []phaseDefinition{
		{"Go live to first audio", playoutDelay, "a page's playout delay", goLive, func(machine *Machine) checker.Durations { return machine.Waits.LiveAudio }},
		{
			"Go live to first picture", playoutDelay + source.Media.Main.KeyFrameInterval, "the playout delay and one key frame interval", goLive,
			func(machine *Machine) checker.Durations { return machine.Waits.LivePicture },
		},
		{
			"Join to first audio", 2 * joinRoundTripCount * accessDelay, "five round trips on the mean attendee's link", checker.Period{Start: goLiveTime, End: run.End},
			func(machine *Machine) checker.Durations { return machine.Waits.JoinAudio },
		},
		{
			"Capture to arrival of audio", uploadDelay + backboneDelay + accessDelay,
			"the encoder, the speaker's link, the backbone and the attendee's link, for the mean pair and with no hop between peers", measured,
			func(machine *Machine) checker.Durations { return machine.Waits.Arrival },
		},
		{
			"Capture to saved on two disks", uploadDelay + source.SpeakerAccess.Delay + syncTime, "the encoder, a round trip on the speaker's link, and an assumed 2 ms for fsync", measured,
			func(machine *Machine) checker.Durations { return machine.Waits.Saving },
		},
		{
			"Reading and verifying the recording", time.Duration(float64(maxRecordedBytes) / diskBytesPerSecond * float64(time.Second)),
			"the largest machine's recording at an assumed 500 MB/s", measured,
			func(machine *Machine) (waits checker.Durations) {
				if machine.RecordedBytes > 0 {
					waits.AddSample(machine.ReadTime)
				}
				return waits
			},
		},
	}
}

// getMeanDelays returns the one-way delay of the mean attendee's link, and of the backbone between the mean speaker and attendee.
func getMeanDelays(run *plan.Plan) (accessDelay, backboneDelay time.Duration) {
	for _, attendee := range run.Attendees {
		accessDelay += run.Scenario.AccessClasses[attendee.Class].Delay
		for _, speaker := range run.Speakers {
			if speaker.Region != attendee.Region {
				backboneDelay += run.Scenario.Backbone[speaker.Region][attendee.Region].Delay
			}
		}
	}
	return accessDelay / time.Duration(max(len(run.Attendees), 1)), backboneDelay / time.Duration(max(len(run.Attendees)*len(run.Speakers), 1))
}
