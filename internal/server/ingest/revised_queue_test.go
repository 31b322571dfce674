package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// encoderPhase is a period in which a whipEncoder sends at speedPercent of real time.
type encoderPhase struct{ duration, speedPercent time.Duration }

// runInitialQueue exports a turn whose encoder connects at its start with a queue of queueDuration. It returns how many
// backstage audio frames are exported, and how many on-air ones are not.
func runInitialQueue(t *testing.T, seed uint64, queueDuration time.Duration, phases []encoderPhase) (result *exported, offAirCount, omittedCount int) {
	cluster := startMeeting(t, getSingleRegionConfig(1).setSeed(seed))
	encoder := newWHIPEncoder(cluster)
	cluster.command(0, control.Action{Kind: control.MoveBackstage, Speaker: 1}, time.Second)
	encoder.runFor(queueDuration)
	onAirTime := cluster.command(0, control.Action{Kind: control.MoveOnStage, Speaker: 1}, 0)
	encoder.runFor(200 * time.Millisecond)
	encoder.connect()
	for _, phase := range append(phases, encoderPhase{time.Second, 100_000}) {
		encoder.speedPercent = phase.speedPercent
		encoder.runFor(phase.duration)
	}
	endTime := cluster.command(0, endMeeting, 0)
	encoder.runFor(resendTime)
	result = cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	track := &encoder.tracks[media.Audio]
	for index, frame := range track.published {
		_, isExported := result.speakers[frame]
		if captureTime := track.captureTimes[index]; isExported && captureTime < onAirTime-maxErrorBound {
			offAirCount++
		} else if !isExported && captureTime > onAirTime+maxErrorBound && captureTime < endTime-maxErrorBound {
			omittedCount++
		}
	}
	return result, offAirCount, omittedCount
}

func TestExportWithholdsAQueueThatShowsAfterItsPublication(t *testing.T) {
	t.Parallel()
	const queueDuration, maxOmittedCount = 3 * time.Second, 150 // The audio frames of queueDuration.
	for name, phases := range map[string][]encoderPhase{
		"slow drain":                  {{75 * time.Second, 105}},
		"pause after the first frame": {{20 * time.Millisecond, 100}, {200 * time.Millisecond, 0}, {time.Second, 100}, {5 * time.Second, 300}},
		"second backlog":              {{800 * time.Millisecond, 150}, {6 * time.Second, 60}, {5 * time.Second, 300}},
	} {
		runOnSeeds(t, name, 2, func(t *testing.T, seed uint64) {
			result, offAirCount, omittedCount := runInitialQueue(t, seed, queueDuration, phases)
			if result.checkStatus(archive.Incomplete, "delayed it across a command"); offAirCount > 0 || omittedCount > maxOmittedCount {
				t.Errorf("%d backstage audio frames are exported and %d on-air ones omitted, expected 0 and at most %d", offAirCount, omittedCount, maxOmittedCount)
			}
		})
	}
}

func TestExportOfAnEncoderThatMakesUpForItsHandshakeIsComplete(t *testing.T) {
	result, _, omittedCount := runInitialQueue(t, 1, time.Second, []encoderPhase{{30 * time.Second, 105}})
	if result.checkStatus(archive.Complete, ""); omittedCount > 0 {
		t.Errorf("%d on-air audio frames are omitted, expected 0", omittedCount)
	}
}
