package ingest_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds of TestLayoutRecoversFromRandomFaults")

// startRandomFault begins a fault of one node or link, and returns what ends it.
func (cluster *cluster) startRandomFault(random *rand.Rand, isFaulty map[*host]bool) (endFault func()) {
	server, publisher := cluster.servers[random.IntN(len(cluster.servers))], cluster.speakers[1+random.IntN(len(cluster.speakers)-1)]
	target, restart := &server.host, func() { cluster.startServer(server) }
	if random.IntN(4) == 0 {
		target, restart = &publisher.host, publisher.startProgram
	}
	if isFaulty[target] {
		return func() {}
	}
	isFaulty[target] = true
	var undo func()
	switch peerIndex := random.IntN(len(cluster.servers)); random.IntN(7) {
	case 0, 1:
		if target.cutPower(); random.IntN(2) == 0 {
			target.disk.RestoreSnapshot(nil)
		}
		undo = restart
	case 2:
		target.setPaused(true)
		undo = func() { target.setPaused(false) }
	case 3:
		target.link.SetBlocked(random.IntN(3) > 0, random.IntN(3) > 0)
		undo = func() { target.link.SetBlocked(false, false) }
	case 4:
		target.link.BlockPeer(peerIndex)
		undo = func() { target.link.UnblockPeer(peerIndex) }
	case 5:
		from := random.IntN(2)
		cluster.network.SetPartitioned(from, 1-from, true)
		undo = func() { cluster.network.SetPartitioned(from, 1-from, false) }
	default:
		undo = func() { target.wallStep = time.Duration(random.IntN(7)-3) * time.Hour }
	}
	return func() {
		undo()
		isFaulty[target] = false
	}
}

func TestLayoutRecoversFromRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkLayoutRecovery(t, seed) })
	}
}

func checkLayoutRecovery(t *testing.T, seed uint64) {
	const maxFaultDuration, recoveryTime = 3 * time.Second, 5 * time.Second
	random, config := rand.New(rand.NewPCG(seed, 1)), getPanelConfig()
	config.seed, config.serverCount, config.backbone.Delay = seed, 1+random.IntN(4), time.Duration(20+random.IntN(150))*time.Millisecond
	cluster, isFaulty, active := startMeeting(t, config), map[*host]bool{}, media.SpeakerID(1)
	for range 20 {
		cluster.ScheduleAt(cluster.Now+time.Duration(random.Int64N(int64(maxFaultDuration))), cluster.startRandomFault(random, isFaulty))
		if next := media.SpeakerID(1 + random.IntN(12)); next != active && int(next) < len(cluster.speakers) {
			cluster.switchTurn(active, next, 0)
			active = next
		}
		cluster.RunFor(time.Duration(1+random.IntN(600)) * time.Millisecond)
	}
	cluster.RunFor(maxFaultDuration + recoveryTime)
	start := cluster.Now
	cluster.RunFor(2 * time.Second)
	cluster.checkLayout(active, start)
}

// In this seed, the last chunk of a video frame is lost on a backbone of 69 ms. Any change of the traffic can move that loss.
func TestLostThumbnailChunkIsResentWithinTheMaxDelay(t *testing.T) {
	checkLayoutRecovery(t, 27)
}
