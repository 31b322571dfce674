package campaign_test

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/simulator"
)

// quickSeedCount is the fixed part of the campaign that every test run includes.
const quickSeedCount = 16

func getDefaultOptions() simulator.Options {
	return simulator.Options{Settings: settings.GetDefaults()}
}

// checkNotExtended denies the fixed trials the longer recovery, which the command allows one trial in 500.
func checkNotExtended(t *testing.T, verdict *campaign.Verdict) {
	t.Helper()
	if verdict.WasExtended {
		t.Errorf("seed %d needed the longer recovery, expected full quality 10 s after the last fault", verdict.Seed)
	}
}

func runCampaign(t *testing.T, config campaign.Config) (failures []*campaign.Failure) {
	t.Helper()
	trialCount := 0
	config.WorkerCount, config.ReportTrial = runtime.GOMAXPROCS(0), func(verdict *campaign.Verdict, failure *campaign.Failure) {
		checkNotExtended(t, verdict)
		if trialCount++; failure != nil {
			failures = append(failures, failure)
		}
	}
	if err := campaign.Run(t.Context(), config); err != nil || trialCount != config.SeedCount {
		t.Fatalf("Run ran %d trials and returned %v, expected %d", trialCount, err, config.SeedCount)
	}
	return failures
}

func TestQuickCampaign(t *testing.T) {
	t.Parallel()
	for _, failure := range runCampaign(t, campaign.Config{FirstSeed: 1, SeedCount: quickSeedCount, Options: getDefaultOptions()}) {
		t.Error(failure)
	}
}

func TestCampaignWithStillScreensAndSimultaneousSpeakers(t *testing.T) {
	t.Parallel()
	for _, failure := range runCampaign(t, campaign.Config{FirstSeed: campaign.FirstSourceFaultSeed, SeedCount: 8, Options: getDefaultOptions()}) {
		t.Error(failure)
	}
}

// The first seed of the range has a large office, which takes minutes.
func TestCampaignWithInterpreters(t *testing.T) {
	t.Parallel()
	for _, failure := range runCampaign(t, campaign.Config{FirstSeed: campaign.FirstInterpreterSeed + 1, SeedCount: 4, Options: getDefaultOptions()}) {
		t.Error(failure)
	}
}

func TestCampaignWithRewinds(t *testing.T) {
	t.Parallel()
	for _, failure := range runCampaign(t, campaign.Config{FirstSeed: campaign.FirstRewindSeed + 1, SeedCount: 4, Options: getDefaultOptions()}) {
		t.Error(failure)
	}
}

// In these trials a still picture ends between two of its frames, or a turn has one frame.
func TestProgrammeFollowsTurnsThatEndAbruptly(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 1001138, 1001276, 1001802, 1002780)
}

// In these trials no round trip that relates a command to its speaker's clock is on any disk.
func TestCommandsAreDatedWithoutClockReadings(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 530134, 543653, 1003882)
}

func TestEveryAttendeeRegainsThePicture(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 1000723, 1004524, 1200309)
}

// In this trial an attendee is paused shortly after all servers of its region have restarted.
func TestResumedAttendeePlaysNoLateAudioAfterARegionRestart(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 1401225)
}

func TestExportAfterPowerLossesOnSlowDisks(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 3000145)
}

func TestExportAfterPowerLossesOnFullDisks(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 3000715)
}

func checkSeedsPass(t testing.TB, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		trial, err := campaign.DrawTrial(seed)
		if err != nil {
			t.Fatal(err)
		}
		if verdict := trial.Run(t.Context(), getDefaultOptions()); len(verdict.Problems) > 0 {
			t.Errorf("seed %d has the problems\n%vexpected none", seed, verdict)
		}
	}
}

func TestSeedsDrawEveryKindOfFaultWithinTheFaultTime(t *testing.T) {
	const kindCount = 43
	kinds := map[campaign.Kind]bool{}
	for seed := range uint64(300) {
		trial, err := campaign.DrawTrial(seed)
		if err != nil {
			t.Fatal(err)
		}
		if repeated, _ := campaign.DrawTrial(seed); !reflect.DeepEqual(trial, repeated) {
			t.Fatalf("seed %d drew\n%vand then\n%v", seed, trial, repeated)
		}
		for _, fault := range trial.Faults {
			if kinds[fault.Kind] = true; fault.Start <= 0 || fault.End <= fault.Start || fault.End > 16*time.Second {
				t.Errorf("seed %d drew %+v, expected a period within the first 16 s", seed, fault)
			}
		}
	}
	if len(kinds) != kindCount {
		t.Errorf("300 seeds drew %d kinds of fault, expected %d: %v", len(kinds), kindCount, kinds)
	}
}

// A playout delay of 100 ms is below the backbone's delay, which no fault is needed to show.
func TestFailureIsReducedAndReplays(t *testing.T) {
	t.Parallel()
	options := getDefaultOptions()
	options.Settings.Playout.Delay = 100 * time.Millisecond
	seed := uint64(0)
	for ; ; seed++ {
		if trial, _ := campaign.DrawTrial(seed); len(trial.Meeting.Regions) == 2 && trial.Meeting.BackboneDelay > 150*time.Millisecond {
			break
		}
	}
	failures := runCampaign(t, campaign.Config{FirstSeed: seed, SeedCount: 1, Kinds: []string{"liveness_audio"}, Options: options})
	if len(failures) != 1 || len(failures[0].FaultIndexes) != 0 || !strings.HasSuffix(failures[0].GetReplayCommand(), " --faults=") {
		t.Fatalf("failures are %v, expected one without faults", failures)
	}
	trial, _ := campaign.DrawTrial(seed)
	trial, _ = trial.SelectFaults(nil)
	if replayed := trial.Run(t.Context(), options); !slices.Equal(replayed.Problems, failures[0].Verdict.Problems) {
		t.Errorf("the replay found\n%vexpected\n%v", replayed, failures[0].Verdict)
	}
}

func TestBadArgumentsAreRefused(t *testing.T) {
	trial, _ := campaign.DrawTrial(1)
	if _, err := trial.SelectFaults([]int{999}); err == nil || !strings.Contains(err.Error(), "index is 999") {
		t.Errorf("SelectFaults returned %v, expected an error that names the index", err)
	}
	if err := campaign.Run(t.Context(), campaign.Config{Kinds: []string{"late"}}); err == nil || !strings.Contains(err.Error(), "late_audio") {
		t.Errorf("Run returned %v, expected an error that lists the kinds", err)
	}
}

// A server pauses just after its restart, so its first round trips to the other region include the pause.
func TestPauseDuringFirstClockSamplesPlaysNoLateAudio(t *testing.T) {
	for _, pause := range []time.Duration{280 * time.Millisecond, 3 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			trial := newTrial(t, 4*time.Second, func(meeting *campaign.Meeting) {
				meeting.Warmup, meeting.BackboneDelay = 14*time.Second, 120*time.Millisecond
				meeting.Regions = []campaign.Region{{AttendeeCount: 3, ServerCount: 1}, {AttendeeCount: 1, SpeakerCount: 2, ServerCount: 2}}
			})
			const restart = 4 * time.Second
			for delay := 300 * time.Millisecond; delay < 800*time.Millisecond; delay += 60 * time.Millisecond {
				trial.Faults = []campaign.Fault{{Kind: campaign.PowerLoss, Start: 3 * time.Second, End: restart}, {Kind: campaign.Pause, Start: restart + delay, End: restart + delay + pause}}
				runTrial(t, trial, getDefaultOptions())
			}
		})
	}
}

func TestTrialsThatFoundBugs(t *testing.T) {
	testCases := []struct {
		bug          string
		seed         uint64
		faultIndexes []int
	}{
		{"a superseded program drained its spool at the lowest rate", 1667, []int{0, 3, 4}},
		{"an uplink queue made a speaker's capture times too late", 369, []int{2, 16}},
		{"a cell lent what its own attendees needed for a picture", 4753, []int{4, 7, 23}},
		{"a burst of loss took two renewals, and the server stopped a planned feed", 1769, []int{0, 3, 7}},
		{"the checker took a duplicated packet for a new request", 590, []int{0, 6, 7, 8, 11, 12}},
		{"a handshake that spanned a pause delayed a speaker's next dial by 15 s", 30802, []int{0, 1}},
		{"the checker took video that left a TCP queue for a new rescue", 32446, []int{12, 16, 25}},
		{"cells with one attendee each lent nothing to a cell without main video", 14923, nil},
		{"a loan for pictures ended as soon as it had worked", 31481, []int{4, 5, 10, 11, 21, 22, 24, 26, 27, 28, 29}},
		{"six thumbnail stripes did not make room for one picture", 42379, []int{1, 2, 3, 4, 14}},
		{"a burst of loss took three reports of an attendee that did not notice", 32539, []int{0, 2, 3, 7, 8, 9, 10, 11}},
		{"directives that came before the first clock sample were never followed", 45252, []int{0, 5}},
		{"a member that had lost its last picture waited 4 s for another", 64928, []int{20, 26, 29, 30, 31, 32}},
		{"idle cells kept their floor while attendees had no picture", 1164, []int{9, 13, 15, 17, 29}},
		{"a failed promotion kept its stripes, and left no room for a picture", 241342, []int{10, 11, 12, 13, 14, 15, 16, 17, 18}},
		{"a cell of three members could not afford its seed", 241487, []int{16, 56}},
		{"a server withdrew the main video of a member that had just moved to it", 210597, []int{17, 22, 32, 34, 36, 40, 42}},
		{"two servers' calendars dated the programs before and after a restart", 210275, []int{1, 22, 24, 26, 28, 30, 32, 34, 42}},
		{"the export left out the end of an epoch without naming it", 5280, []int{12, 22, 40, 41, 42, 43, 44, 45}},
		{"a speaker stayed below an epoch that only attendees and its spool remembered", 221764, []int{21, 22, 30, 31, 32, 35, 41, 42, 43, 46, 47}},
		{"the checker expected a pending unmute to last through a restart of its region", 500888, []int{1, 7, 8, 16, 18, 20}},
		{"a server that had lacked an active speaker noted no audience", 2410005, []int{0, 1, 12, 14, 21, 24}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.bug, func(t *testing.T) {
			t.Parallel()
			trial, err := campaign.DrawTrial(testCase.seed)
			if err == nil {
				trial, err = trial.SelectFaults(testCase.faultIndexes)
			}
			if err != nil {
				t.Fatal(err)
			}
			runTrial(t, trial, getDefaultOptions())
		})
	}
}
