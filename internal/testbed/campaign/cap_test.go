package campaign_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/checker"
)

const midSizeCount, midSizeWarmup = 120, 14 * time.Second

// The region is large enough for the ratio to govern. While nobody uploads, the servers spend all that they
// may, and delivery falls to what they send. Meanwhile 5% of the attendees report falsely.
func TestCapHoldsWhenTheMeshCollapses(t *testing.T) {
	const attendeeCount, serverCount = 100, 3
	for name, serverPause := range map[string]time.Duration{"running servers": 0, "stalling servers": 700 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			trial := newTrial(t, 10*time.Second, func(meeting *campaign.Meeting) {
				meeting.MainBitrate = 1200
				meeting.Regions = []campaign.Region{{AttendeeCount: attendeeCount, SpeakerCount: 4, ServerCount: serverCount}}
			})
			const collapse = 12 * time.Second
			for index := range attendeeCount {
				fault := campaign.Fault{Kind: campaign.Withhold, Host: trial.Plan.GetAttendeeHost(index), Start: collapse, End: time.Minute}
				if index%20 == 0 {
					fault.Kind, fault.Start = campaign.Overreport, time.Second
				}
				trial.Faults = append(trial.Faults, fault)
			}
			for host := 0; host < serverCount && serverPause > 0; host++ {
				for start := collapse - time.Second; start < trial.Plan.End; start += 2 * time.Second {
					trial.Faults = append(trial.Faults, campaign.Fault{Kind: campaign.Pause, Host: host, Start: start, End: start + serverPause})
				}
			}
			// The faults last to the end, so nothing has to recover.
			result := runTrial(t, trial, getDefaultOptions(), "liveness_audio", "liveness_picture", "liveness_main", "liveness_thumbnails", "liveness_saving", "liveness_backlog")
			before, after := result.TotalTimeline[faultSecond], result.TotalTimeline[len(result.TotalTimeline)-1]
			checkRange(t, "delivery after the collapse over delivery before it", checker.Figure(after.DeliveredBytes)/checker.Figure(before.DeliveredBytes), 0, 0.25)
		})
	}
}

var midSizeSeed = flag.Uint64("mid-size-seed", 1, "seed of the trials in a region of about 100")

// setMidSize gives meeting too many attendees for the floor to carry their audio.
func setMidSize(meeting *campaign.Meeting) {
	meeting.Seed, meeting.Warmup, meeting.MainBitrate = *midSizeSeed, midSizeWarmup, 1200
	meeting.Regions = []campaign.Region{{AttendeeCount: midSizeCount, SpeakerCount: 4, ServerCount: 3}}
}

func newMidSizeTrial(t *testing.T, duration time.Duration) *campaign.Trial {
	t.Helper()
	return newTrial(t, duration, setMidSize)
}

func TestBackupHasTheBudgetForAFailover(t *testing.T) {
	for _, kind := range []campaign.Kind{campaign.PowerLoss, campaign.Pause, campaign.Isolate} {
		t.Run(string(kind), func(t *testing.T) {
			trial := newMidSizeTrial(t, 10*time.Second)
			trial.Faults = []campaign.Fault{{Kind: kind, Host: 0, Start: midSizeWarmup + time.Second, End: midSizeWarmup + 4*time.Second}}
			checkRange(t, "the worst attendee's audio_on_time", runTrial(t, trial, getDefaultOptions(), "liveness_picture").Total.WorstAudio.OnTime, 0.95, 1)
		})
	}
}

// runMidSizeSeeds runs check on seedCount consecutive seeds.
func runMidSizeSeeds(t *testing.T, seedCount uint64, duration time.Duration, check func(t *testing.T, trial *campaign.Trial)) {
	t.Helper()
	t.Parallel()
	for offset := range seedCount {
		t.Run(fmt.Sprint("seed ", *midSizeSeed+offset), func(t *testing.T) {
			check(t, newTrial(t, duration, func(meeting *campaign.Meeting) {
				setMidSize(meeting)
				meeting.Seed += offset
			}))
		})
	}
}

// The attendees move three times, each time to a server that has just resumed or become their backup.
func TestRollingPauseKeepsTheAudio(t *testing.T) {
	runMidSizeSeeds(t, 6, 12*time.Second, func(t *testing.T, trial *campaign.Trial) {
		t.Helper()
		for host := range 3 {
			start := midSizeWarmup + time.Second + time.Duration(host)*2500*time.Millisecond
			trial.Faults = append(trial.Faults, campaign.Fault{Kind: campaign.Pause, Host: host, Start: start, End: start + 2*time.Second})
		}
		checkRange(t, "audio_on_time", runTrial(t, trial, getDefaultOptions(), "liveness_picture").Total.AudioOnTime, 0.99, 1)
	})
}

// planFailoverWithAThirdOnTCP gives trial so many attendees on TCP that their audio alone needs most of the backup's floor.
func planFailoverWithAThirdOnTCP(t *testing.T, trial *campaign.Trial, kind campaign.Kind) {
	t.Helper()
	attendees := trial.Plan.Attendees
	getClass := func(name string) int {
		return attendees[findAttendee(t, trial.Plan, name)-trial.Plan.GetAttendeeHost(0)].Class
	}
	coneClass, proxyClass := getClass("cone"), getClass("proxy")
	for index, movedCount := 0, 0; movedCount < midSizeCount/4; index++ {
		if attendees[index].Class == coneClass {
			attendees[index].Class, movedCount = proxyClass, movedCount+1
		}
	}
	trial.Faults = []campaign.Fault{{Kind: kind, Host: 0, Start: midSizeWarmup + time.Second, End: midSizeWarmup + 4*time.Second}}
}

func checkFailoverWithAThirdOnTCP(t *testing.T, trial *campaign.Trial, kind campaign.Kind) {
	t.Helper()
	planFailoverWithAThirdOnTCP(t, trial, kind)
	total := runTrial(t, trial, getDefaultOptions(), "liveness_picture").Total
	checkRange(t, "main_on_time, of which the attendees with UDP have 0.65", total.MainOnTime, 0.6, 1)
}

func TestFailoverKeepsTheAudioOfAThirdOnTCP(t *testing.T) {
	for _, kind := range []campaign.Kind{campaign.PowerLoss, campaign.Pause, campaign.Isolate} {
		t.Run(string(kind), func(t *testing.T) { checkFailoverWithAThirdOnTCP(t, newMidSizeTrial(t, 10*time.Second), kind) })
	}
}

func TestFailoverKeepsTheAudioOfAThirdOnTCPOnConsecutiveSeeds(t *testing.T) {
	runMidSizeSeeds(t, 6, 10*time.Second, func(t *testing.T, trial *campaign.Trial) {
		t.Helper()
		planFailoverWithAThirdOnTCP(t, trial, campaign.PowerLoss)
		runTrial(t, trial, getDefaultOptions(), "liveness_picture", "liveness_main", "liveness_thumbnails")
	})
}

func TestFailoverWithAThirdOnTCPKeepsTheMainVideoOnSeed7(t *testing.T) {
	checkFailoverWithAThirdOnTCP(t, newTrial(t, 10*time.Second, func(meeting *campaign.Meeting) {
		setMidSize(meeting)
		meeting.Seed = 7
	}), campaign.PowerLoss)
}

// 0.9 is a loss of 1 s.
func TestSecondFailoverKeepsTheAudioOfAThirdOnTCP(t *testing.T) {
	trial := newMidSizeTrial(t, 10*time.Second)
	planFailoverWithAThirdOnTCP(t, trial, campaign.PowerLoss)
	start := trial.Faults[0].End + 2*time.Second
	trial.Faults = append(trial.Faults, campaign.Fault{Kind: campaign.PowerLoss, Host: 1, Start: start, End: start + 3*time.Second})
	total := runTrial(t, trial, getDefaultOptions(), "liveness_audio", "liveness_picture", "liveness_main", "liveness_thumbnails").Total
	checkRange(t, "the worst attendee's audio_on_time", total.WorstAudio.OnTime, 0.9, 1)
}

// Their faults must not suspend the suppliers of the others, whose delivered video permits the egress for everybody's audio.
func TestAudioSurvivesAThirdThatHearsNoPeer(t *testing.T) {
	runMidSizeSeeds(t, 6, 10*time.Second, func(t *testing.T, trial *campaign.Trial) {
		t.Helper()
		for receiver := 0; receiver < midSizeCount; receiver += 3 {
			for sender := range midSizeCount {
				trial.Faults = append(trial.Faults, campaign.Fault{
					Kind: campaign.BlockPeer, Host: trial.Plan.GetAttendeeHost(sender), Peer: trial.Plan.GetAttendeeHost(receiver), Start: midSizeWarmup, End: time.Minute,
				})
			}
		}
		result := runTrial(t, trial, getDefaultOptions(), "liveness_picture", "liveness_main", "liveness_thumbnails")
		checkRange(t, "audio_on_time", result.Total.AudioOnTime, 0.99, 1)
	})
}
