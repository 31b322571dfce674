package ingest_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// runPageFaults draws a late track, stalls and clock stops of the agent's page across mutes and moves. The page is on the agent's
// machine, so no queue precedes its session, and each backlog arrives at once.
func runPageFaults(t *testing.T, seed uint64) {
	const unlimitedPercent = 100_000
	random, cluster := rand.New(rand.NewPCG(seed, 5)), startMeeting(t, getSingleRegionConfig(1).setSeed(seed))
	page := newWHIPEncoder(cluster)
	getDuration := func(maxSeconds int) time.Duration {
		return time.Duration(1+random.IntN(10*maxSeconds)) * time.Second / 10
	}
	var commands []issuedCommand
	giveCommand := func(kind control.ActionKind) {
		commands = append(commands, issuedCommand{kind: kind, time: cluster.command(0, control.Action{Kind: kind, Speaker: 1}, 0)})
	}
	page.isPage, page.speedPercent, page.tracks[random.IntN(2)].startTime = true, unlimitedPercent, time.Duration(random.IntN(3))*2*time.Second
	giveCommand(control.MoveBackstage)
	cluster.RunFor(time.Second)
	page.connect()
	page.runFor(getDuration(2))
	giveCommand(control.MoveOnStage)
	page.runFor(6 * time.Second)
	for range 4 {
		for _, kind := range [][2]control.ActionKind{{control.MuteSpeaker, control.UnmuteSpeaker}, {control.MoveBackstage, control.MoveOnStage}}[random.IntN(2)] {
			switch random.IntN(4) {
			case 0:
				page.isClockStopped = true
			case 1, 2:
				page.speedPercent = 0
			}
			page.runFor(getDuration(2))
			giveCommand(kind)
			page.runFor(getDuration(1))
			page.isClockStopped, page.speedPercent = false, unlimitedPercent
			page.runFor(getDuration(2))
		}
	}
	page.runFor(2 * time.Second)
	page.isClockStopped = true
	page.runFor(resendTime)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	for _, kind := range []media.Kind{media.Audio, media.MainVideo} {
		if count := page.checkTrack(result, kind, commands); count == 0 {
			t.Errorf("no %v frame is exported, expected some", kind)
		}
	}
}

func TestNumberedFramesOfTheAgentsPageAreExportedOrNamedOnlyIfOnAir(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, "faults", 8, runPageFaults)
}
