package simulator_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/attendee/rewind"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

const (
	rewindScenario = `browser_share: 50%%
churn: {per_minute: 0%%}
speaker_switch: {mean_interval: 8s, zipf: 1.0, overlap: 1s}
access_classes: [%s]
backbone: {default: {delay: 40ms}}
regions: [{name: east, attendees: %d, speakers: 1, servers: 3, diameter: 20ms}, {name: west, attendees: 0, speakers: 1, servers: 2, diameter: 20ms}]
warmup: 20s
duration: %v
`
	rewindHomes   = "{name: home, share: 100%, uplink: 40Mbps, downlink: 100Mbps, delay: 5ms, jitter: 1ms, loss: 0.2%, queue: 100ms, nat: cone}"
	rewindOffice  = "{name: office, share: 100%, uplink: 40Mbps, downlink: 80Mbps, delay: 2ms, loss: 0.2%, queue: 50ms, nat: cone, site: {size: 40, uplink: 10Mbps, downlink: 12Mbps}}"
	rewindProxies = "{name: proxy, share: 100%, uplink: 10Mbps, downlink: 40Mbps, delay: 10ms, loss: 0.1%, queue: 100ms, nat: udp_blocked}"
)

func newRewindOptions(t *testing.T, class string, attendeeCount int, duration time.Duration, rest string) simulator.Options {
	t.Helper()
	options := newOptions(parseScenario(t, fmt.Sprintf(rewindScenario, class, attendeeCount, duration)+rest))
	options.HasRewinds = true
	return options
}

func scheduleFault(options *simulator.Options, at time.Duration, apply func(simulation *simulator.Simulation)) {
	options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: apply})
}

// addRewinds makes the attendees from firstIndex up to endIndex jump back by offset.
func addRewinds(options *simulator.Options, at time.Duration, firstIndex, endIndex int, offset time.Duration, speed float64) {
	run := options.Plan
	scheduleFault(options, at, func(simulation *simulator.Simulation) {
		for index := firstIndex; index < endIndex; index++ {
			simulation.GetNode(run.GetAttendeeHost(index)).Rewind(offset, speed)
		}
	})
}

// visitAttendees calls visit with each running attendee, one at a time.
func visitAttendees(options *simulator.Options, at time.Duration, visit func(now clock.Instant, index int, program *attendee.Attendee)) {
	run, mutex := options.Plan, &sync.Mutex{}
	scheduleFault(options, at, func(simulation *simulator.Simulation) {
		for index := range run.Attendees {
			simulation.GetNode(run.GetAttendeeHost(index)).PostTask(func(now clock.Instant, machine any) {
				mutex.Lock()
				defer mutex.Unlock()
				visit(now, index, machine.(*attendee.Attendee))
			})
		}
	})
}

// observeRewinds returns each attendee's status at that time. It is valid after the run.
func observeRewinds(options *simulator.Options, at time.Duration) []rewind.Status {
	statuses := make([]rewind.Status, len(options.Plan.Attendees))
	visitAttendees(options, at, func(now clock.Instant, index int, program *attendee.Attendee) {
		statuses[index] = program.GetStatus(now).Rewind
	})
	return statuses
}

func checkAtMost(t *testing.T, key string, actual, highest checker.Figure) {
	t.Helper()
	if actual.IsMissing() || actual > highest {
		t.Errorf("%s is %v, expected at most %v", key, actual, highest)
	}
}

func TestLatecomersRewindFromNeighborsAndCatchUp(t *testing.T) {
	for name, class := range map[string]string{"homes": rewindHomes, "office": rewindOffice} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newRewindOptions(t, class, 12, 26*time.Second, "languages: [{name: ja, region: east, share: 50%}]\nevents: [{at: 0s, action: join, region: east, count: 4, over: 1s}]")
			addRewinds(&options, 24*time.Second, 12, 16, 14*time.Second, 2)
			statuses := observeRewinds(&options, 45*time.Second)
			result := runSimulation(t, options).Result
			checkNoViolations(t, result)
			checkAtLeast(t, "rewind_on_time", result.Total.RewindOnTime, 0.99)
			checkAtMost(t, "rewind_start_p99_ms", result.Total.RewindStartP99, 2000)
			checkAtMost(t, "rewind_server_share", result.Total.RewindServerShare, 0.2)
			checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.9995)
			checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.99)
			for index, status := range statuses[12:] {
				if status.IsActive || status.Rate != 1 || status.PeerBytes < 500_000 {
					t.Errorf("latecomer %d has %+v, expected live playback after at least 500 kB from neighbors", index, status)
				}
			}
		})
	}
}

func TestRewindPlaysNothingOfHoldersThatMisbehave(t *testing.T) {
	for _, mode := range []string{"corrupt", "withhold"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			options := newRewindOptions(t, rewindHomes, 2, 16*time.Second, "events: [{at: 1s, action: join, region: east, count: 1}]")
			run := options.Plan
			options.CanMisbehave = true
			addRewinds(&options, 23*time.Second, 2, 3, 14*time.Second, 1)
			scheduleFault(&options, 23500*time.Millisecond, func(simulation *simulator.Simulation) {
				for index := range 2 {
					simulation.GetNode(run.GetAttendeeHost(index)).SetMisbehavior(scenario.Misbehavior(mode))
				}
			})
			statuses := observeRewinds(&options, 35*time.Second)
			result := runSimulation(t, options).Result
			checkNoViolations(t, result)
			checkAtLeast(t, "rewind_on_time", result.Total.RewindOnTime, 0.6)
			if status := statuses[2]; status.PeerBytes == 0 || status.ServerBytes < 500_000 {
				t.Errorf("the latecomer has %+v, expected chunks from neighbors, and then at least 500 kB from the server", status)
			}
		})
	}
}

func TestRewindSurvivesTheLossOfServersAndTheirDisks(t *testing.T) {
	for name, testCase := range map[string]struct {
		events   string
		minShare checker.Figure
	}{
		"one killed":     {"{at: 4s, action: kill_server, server: {region: east, index: busiest}}", 0.95},
		"one paused":     {"{at: 4s, action: pause_server, server: {region: east, index: busiest}, for: 5s}", 0.95},
		"all restart":    {formatKills("at: 4s, for: 1s", "at: 4s, for: 1s", "at: 4s, for: 1s"), 0.5},
		"two lose disks": {formatKills("at: 0s, for: 1s, disk: empty", "at: 0s, for: 1s", "at: 6s, for: 20s"), 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newRewindOptions(t, rewindHomes, 3, 18*time.Second, "events: ["+testCase.events+"]")
			options.Settings.Rewind.CacheBytes = 0
			addRewinds(&options, 23*time.Second, 0, 1, 20*time.Second, 1)
			statuses := observeRewinds(&options, 38*time.Second)
			result := runSimulation(t, options).Result
			checkNoViolations(t, result)
			checkAtLeast(t, "rewind_on_time", result.Total.RewindOnTime, testCase.minShare)
			if lag := time.Duration(statuses[0].LiveMs-statuses[0].PositionMs) * time.Millisecond; !statuses[0].IsActive || lag < 15*time.Second || lag > 30*time.Second {
				t.Errorf("the attendee has %+v, expected a rewind 15 to 30 s behind", statuses[0])
			}
		})
	}
}

func TestRewindContinuesInTheFallbackRegion(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, fmt.Sprintf(rewindScenario, rewindHomes, 3, 24*time.Second)+"events: ["+formatKills("at: 4s", "at: 4s", "at: 4s")+"]")
	source.Regions[0].FallbackRegion = new(1)
	options := newOptions(source)
	options.HasRewinds, options.Settings.Rewind.CacheBytes = true, 0
	addRewinds(&options, 20*time.Second, 0, 1, 16*time.Second, 1)
	statuses := observeRewinds(&options, 44*time.Second)
	result := runSimulation(t, options).Result
	checkNoViolations(t, result)
	checkAtLeast(t, "rewind_on_time", result.Total.RewindOnTime, 0.7)
	if lag := statuses[0].LiveMs - statuses[0].PositionMs; statuses[0].WaitReason != rewind.NotWaiting || lag < 15_000 || lag > 24_000 {
		t.Errorf("the attendee has %+v, expected a rewind that plays 15 to 24 s behind", statuses[0])
	}
}

func TestSeekAfterARestartOfAllServersKeepsItsOffset(t *testing.T) {
	t.Parallel()
	options := newRewindOptions(t, rewindHomes, 2, 14*time.Second, "events: ["+formatKills("at: 1s, for: 1s", "at: 1s, for: 1s", "at: 1s, for: 1s")+"]")
	visitAttendees(&options, 20*time.Second, func(now clock.Instant, _ int, program *attendee.Attendee) { program.RequestRewindRange(now) })
	addRewinds(&options, 30*time.Second, 0, 1, 16*time.Second, 1)
	statuses := observeRewinds(&options, 34*time.Second)
	checkNoViolations(t, runSimulation(t, options).Result)
	if lag := statuses[0].LiveMs - statuses[0].PositionMs; lag < 13_000 || lag > 22_000 || !statuses[1].HasRange || statuses[1].LiveMs-statuses[1].StartMs < 28_000 {
		t.Errorf("the attendees have %+v, expected the first 13 to 22 s behind, and a range from the start for the second", statuses)
	}
}

func TestSeekIntoALongCutContinuesAfterIt(t *testing.T) {
	t.Parallel()
	options := newRewindOptions(t, rewindHomes, 2, 12*time.Second, "")
	options.HasCommands = true
	scheduleFault(&options, 28*time.Second, func(simulation *simulator.Simulation) {
		simulation.GetProducer().GiveCommand(0, simulator.Request{Kind: control.CutRewind, Cut: checker.Period{Start: time.Second, End: 23 * time.Second}})
	})
	addRewinds(&options, 30*time.Second, 0, 1, 26*time.Second, 1)
	result := runSimulation(t, options).Result
	checkNoViolations(t, result)
	checkAtMost(t, "rewind_start_p99_ms", result.Total.RewindStartP99, 300)
}

func TestRewindersHandOverTheirConsumersAndReturn(t *testing.T) {
	t.Parallel()
	options := newRewindOptions(t, rewindHomes, 24, 24*time.Second, "")
	run := options.Plan
	addRewinds(&options, 20*time.Second, 0, 12, 16*time.Second, 1)
	var liveBytes [12]int64
	for at, sign := range map[time.Duration]int64{31 * time.Second: -1, 34 * time.Second: 1} {
		visitAttendees(&options, at, func(now clock.Instant, index int, program *attendee.Attendee) {
			if status := program.GetStatus(now); index < len(liveBytes) {
				liveBytes[index] += sign * (status.BytesFromPeers + status.BytesFromServers)
			}
		})
	}
	scheduleFault(&options, 35*time.Second, func(simulation *simulator.Simulation) {
		for index := range liveBytes {
			simulation.GetNode(run.GetAttendeeHost(index)).ReturnToLive()
		}
	})
	result := runSimulation(t, options).Result
	checkNoViolations(t, result)
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.9999)
	checkAtLeast(t, "main_on_time during the handover", getMeanOfEast(result, 0, 15, getMainShare), 0.998)
	checkAtLeast(t, "main_on_time from 3 s after the return", getMeanOfEast(result, 18, 23, getMainShare), 0.99)
	if byteCount := slices.Max(liveBytes[:]); byteCount > 100_000 {
		t.Errorf("the rewinders receive %v bytes of live media in 3 s, expected only the manifests", liveBytes)
	}
}

func TestRemovedAttendeeStopsRewinding(t *testing.T) {
	t.Parallel()
	options := newRewindOptions(t, rewindHomes, 3, 14*time.Second, "")
	run := options.Plan
	options.HasCommands = true
	addRewinds(&options, 20*time.Second, 0, 1, 16*time.Second, 1)
	scheduleFault(&options, 21*time.Second, func(simulation *simulator.Simulation) {
		simulation.GetProducer().GiveCommand(run.GetServerHost(1, 0), simulator.Request{Kind: control.RevokeSubject, Target: run.GetAttendeeHost(0)})
	})
	before, after := observeRewinds(&options, 21*time.Second), observeRewinds(&options, 27*time.Second)
	checkNoViolations(t, runSimulation(t, options).Result)
	if !before[0].IsActive || after[0].IsActive || after[0].CacheBytes != 0 {
		t.Errorf("the attendee has %+v and then %+v, expected a rewind that ends with an empty cache", before[0], after[0])
	}
}

func formatKills(fields ...string) (events string) {
	for index, text := range fields {
		events += fmt.Sprintf("{action: kill_server, server: {region: east, index: %d}, %s}, ", index, text)
	}
	return events
}

// East airs its speaker for 8 s after west has taken them off air. The attendees have that in their caches, and are paused before it when east learns.
func TestRewindHasOnlyWhatTheLogAllowsNow(t *testing.T) {
	for name, request := range map[string]simulator.Request{
		"mute":      {Kind: control.MuteSpeaker},
		"backstage": {Kind: control.MoveBackstage},
		"removal":   {Kind: control.RevokeSubject},
		"cut":       {Kind: control.CutRewind, Cut: checker.Period{Start: 12300 * time.Millisecond, End: 16700 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newRewindOptions(t, rewindHomes, 3, 22*time.Second, "")
			run := options.Plan
			options.HasCommands, request.Target = true, run.GetSpeakerHost(0)
			for _, speaker := range run.Speakers {
				options.SourceOutages = append(options.SourceOutages, checker.SourceOutage{Period: checker.Period{Start: 10 * time.Second, End: time.Hour}, Speaker: speaker.ID, Region: scenario.Any})
			}
			for at, isPartitioned := range map[time.Duration]bool{10 * time.Second: true, 20 * time.Second: false} {
				scheduleFault(&options, at, func(simulation *simulator.Simulation) {
					simulation.GetNetwork().SetPartitioned(0, 1, isPartitioned)
					simulation.GetNetwork().SetPartitioned(1, 0, isPartitioned)
				})
			}
			scheduleFault(&options, 12*time.Second, func(simulation *simulator.Simulation) {
				simulation.GetNode(run.GetSpeakerHost(0)).IsAlwaysTalking = true
				simulation.GetNode(run.GetServerHost(1, 0)).StepWallClock(time.Minute)
				simulation.GetProducer().GiveCommand(run.GetServerHost(1, 0), request)
			})
			addRewinds(&options, 18*time.Second, 0, 2, 8*time.Second, 1)
			for at, isPaused := range map[time.Duration]bool{18001 * time.Millisecond: true, 33 * time.Second: false} {
				visitAttendees(&options, at, func(now clock.Instant, index int, program *attendee.Attendee) {
					if index < 2 {
						program.SetRewindPaused(now, isPaused)
					}
				})
			}
			statuses := observeRewinds(&options, 42*time.Second)
			checkNoViolations(t, runSimulation(t, options).Result)
			if status := statuses[0]; status.PositionMs-status.StartMs < 12_500 || (len(status.Cuts) == 1) != (request.Kind == control.CutRewind) {
				t.Errorf("the attendee has %+v, expected a position well after the command, and a cut only after %v", status, control.CutRewind)
			}
		})
	}
}

// West's calendar is a minute ahead. The clock that dated its commands is gone after its restart.
func TestRestrictionsKeepTheirPositionsThroughRestarts(t *testing.T) {
	for name, kills := range map[string]string{
		"in turn":          formatKills("at: 0s, for: 1s", "at: 3s, for: 1s", "at: 6s, for: 1s"),
		"with empty disks": formatKills("at: 0s, for: 1s, disk: empty", "at: 3s, for: 1s", "at: 6s, for: 20s"),
		"together":         formatKills("at: 0s, for: 1s", "at: 0s, for: 1s", "at: 0s, for: 1s"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newRewindOptions(t, rewindHomes, 2, 22*time.Second, "events: ["+kills+"]")
			issuer := options.Plan.GetServerHost(1, 0)
			options.HasCommands = true
			scheduleFault(&options, 17*time.Second, func(simulation *simulator.Simulation) {
				simulation.GetNode(issuer).StepWallClock(time.Minute)
				simulation.GetProducer().GiveCommand(issuer, simulator.Request{Kind: control.CutRewind, Cut: checker.Period{Start: 10 * time.Second, End: 14 * time.Second}})
			})
			scheduleFault(&options, 18*time.Second, func(simulation *simulator.Simulation) {
				simulation.GetNode(issuer).Kill()
				simulation.GetNode(issuer).Start()
			})
			addRewinds(&options, 33*time.Second, 0, 2, 24*time.Second, 1)
			statuses := observeRewinds(&options, 42*time.Second)
			checkNoViolations(t, runSimulation(t, options).Result)
			if status := statuses[0]; len(status.Cuts) != 1 || status.PositionMs < status.Cuts[0].EndMs {
				t.Errorf("the attendee has %+v, expected a position after the cut", status)
			}
		})
	}
}

func TestProducerStopsRewinds(t *testing.T) {
	for _, kind := range []control.ActionKind{control.DisableRewind, control.EndMeeting} {
		for _, isCutOff := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v, attendee without servers %t", kind, isCutOff), func(t *testing.T) {
				t.Parallel()
				options := newRewindOptions(t, rewindHomes, 2, 14*time.Second, "")
				run, fileCount := options.Plan, -1
				options.HasCommands = true
				for _, speaker := range run.Speakers {
					options.SourceOutages = append(options.SourceOutages, checker.SourceOutage{Period: checker.Period{Start: 20 * time.Second, End: time.Hour}, Speaker: speaker.ID, Region: scenario.Any})
				}
				addRewinds(&options, 18*time.Second, 0, 1, 15*time.Second, 1)
				scheduleFault(&options, 21*time.Second, func(simulation *simulator.Simulation) {
					simulation.GetNode(run.GetAttendeeHost(0)).SetBlocked(isCutOff, isCutOff)
					simulation.GetProducer().GiveCommand(run.GetServerHost(1, 0), simulator.Request{Kind: kind})
				})
				before, after := observeRewinds(&options, 21*time.Second), observeRewinds(&options, 30*time.Second)
				scheduleFault(&options, 30*time.Second, func(simulation *simulator.Simulation) {
					fileCount = len(simulation.GetNode(run.GetServerHost(0, 0)).GetRewindDisk().TakeSnapshot())
				})
				checkNoViolations(t, runSimulation(t, options).Result)
				isStopped := !after[0].IsActive && !after[0].IsAvailable && after[1].CacheBytes == 0
				if isCutOff {
					isStopped = after[0].WaitReason == rewind.ServerWait
				}
				if !before[0].IsActive || !isStopped || (fileCount == 0) != (kind == control.EndMeeting) {
					t.Errorf("the attendees have %+v and then %+v, and a server %d files, expected a rewind that stops, and no files only after the end", before, after, fileCount)
				}
			})
		}
	}
}

func TestPauseContinuesWithoutAJumpAndCatchesUp(t *testing.T) {
	t.Parallel()
	options := newRewindOptions(t, rewindHomes, 4, 18*time.Second, "")
	run := options.Plan
	for index, duration := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 8 * time.Second} {
		scheduleFault(&options, 20*time.Second, func(simulation *simulator.Simulation) {
			simulation.GetNode(run.GetAttendeeHost(index)).PausePlayback(duration, 2)
		})
	}
	paused, caughtUp := observeRewinds(&options, 27*time.Second), observeRewinds(&options, 38*time.Second)
	result := runSimulation(t, options).Result
	checkNoViolations(t, result)
	checkAtLeast(t, "rewind_on_time", result.Total.RewindOnTime, 0.98)
	if lag := paused[2].LiveMs - paused[2].PositionMs; !paused[2].IsPaused || lag < 6900 || lag > 7100 || caughtUp[0].IsActive || caughtUp[1].IsActive || caughtUp[2].IsActive {
		t.Errorf("the attendees have %+v and then %+v, expected the third 7 s behind, and then all live", paused, caughtUp)
	}
}

// Only servers can supply these attendees, and the floor pays for the main video of three.
func TestRewindFallsToLowerQualityUnderTheCap(t *testing.T) {
	t.Parallel()
	options := newRewindOptions(t, rewindProxies, 30, 12*time.Second, "")
	options.Settings.Rewind.CacheBytes = 0
	baseline := runSimulation(t, options).Result
	addRewinds(&options, 20*time.Second, 0, 15, 16*time.Second, 1)
	statuses := observeRewinds(&options, 31*time.Second)
	result := runSimulation(t, options).Result
	checkNoViolations(t, result)
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, baseline.Total.AudioOnTime-0.001)
	checkAtLeast(t, "picture_on_time", result.Total.PictureOnTime, baseline.Total.PictureOnTime-0.02)
	limitedCount := 0
	for _, status := range statuses[:15] {
		if status.IsReducedQuality && status.WaitReason == rewind.NotWaiting || status.WaitReason == rewind.CapWait {
			limitedCount++
		}
	}
	if limitedCount < 10 {
		t.Errorf("%d of %+v play the lower quality or name the cap, expected at least 10", limitedCount, statuses[:15])
	}
}

func TestCacheStaysWithinItsBound(t *testing.T) {
	t.Parallel()
	options := newRewindOptions(t, rewindHomes, 3, 4*time.Second, "")
	options.Settings.Rewind.CacheBytes = 2_000_000
	visitAttendees(&options, 17*time.Second, func(now clock.Instant, index int, program *attendee.Attendee) {
		if index == 0 {
			program.SetUploadLimit(now, -1)
		}
	})
	for at := 18 * time.Second; at < 24*time.Second; at += 330 * time.Millisecond {
		visitAttendees(&options, at, func(now clock.Instant, index int, program *attendee.Attendee) {
			// One tick's frames can arrive between two evictions.
			if size := program.GetStatus(now).Rewind.CacheBytes; index == 0 && size != 0 || index > 0 && (size < 1_000_000 || size > 2_060_000) {
				t.Errorf("attendee %d keeps %d bytes at %v, expected 1 to 2 MB, and none for attendee 0, which does not share", index, size, at)
			}
		})
	}
	runSimulation(t, options)
}
