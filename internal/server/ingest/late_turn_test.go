package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
)

// runTurnWithoutFrames ends a meeting after a turn of 3 s in which the encoder, which has run backstage for leadDuration, sent nothing.
func runTurnWithoutFrames(t *testing.T, seed uint64, leadDuration time.Duration) *whipEncoder {
	cluster := startMeeting(t, getSingleRegionConfig(1).setSeed(seed))
	encoder, publisher := newWHIPEncoder(cluster), cluster.speakers[1]
	cluster.command(0, control.Action{Kind: control.MoveBackstage, Speaker: 1}, time.Second)
	encoder.connect()
	publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetEncoderConnected(now, true) })
	encoder.speedPercent = 100
	encoder.runFor(leadDuration)
	encoder.speedPercent = 0
	cluster.command(0, control.Action{Kind: control.MoveOnStage, Speaker: 1}, 0)
	encoder.runFor(3 * time.Second)
	cluster.command(0, endMeeting, 0)
	encoder.runFor(resendTime)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkStatus(archive.Unverified, "was on air or had unsent media")
	return encoder
}

func TestExportWaitsForAnEncoderWhoseWholeTurnIsLate(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, "backlog", 4, func(t *testing.T, seed uint64) {
		encoder := runTurnWithoutFrames(t, seed, time.Duration(seed%2)*2*time.Second)
		encoder.speedPercent = 100_000
		encoder.runFor(resendTime)
		result, exportedCount := encoder.cluster.selectFrames(export.SelectionOptions{}, encoder.cluster.servers...), 0
		for _, frame := range encoder.tracks[media.Audio].published {
			if _, isExported := result.speakers[frame]; isExported {
				exportedCount++
			}
		}
		if result.Status == archive.Unverified || (exportedCount < 125 && len(result.Withheld) == 0) {
			t.Errorf("after the backlog %d audio frames are exported with %+v, expected those of 3s, or their report", exportedCount, result.Verdict)
		}
	})
}

func TestExportIsCompleteOnceAnEncoderThatSentNothingOnAirHasGone(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, "end", 4, func(t *testing.T, seed uint64) {
		cluster := runTurnWithoutFrames(t, seed, time.Duration(seed%2)*2*time.Second).cluster
		if publisher := cluster.speakers[1]; seed/2%2 == 0 {
			publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetEncoderConnected(now, false) })
		} else {
			publisher.cutPower()
			publisher.startProgram()
		}
		if cluster.RunFor(resendTime); seed/2%2 == 1 {
			cluster.acceptGaps(history.Crash)
		}
		cluster.exportAll().checkStatus(archive.Complete, "")
	})
}
