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

// encoderPhase is a period in which a whipEncoder sends at speedPercent of real time.
type encoderPhase struct{ duration, speedPercent time.Duration }

// initialQueue is what an encoder has captured backstage when it connects, at the start of its turn, and how it then sends.
type initialQueue struct {
	duration time.Duration
	phases   []encoderPhase
	// precedesProgram starts the speaker's program only after the move on stage.
	isFile, precedesProgram bool
}

// runInitialQueue exports that turn. It returns how many backstage audio frames are exported, and how many on-air ones are not.
func runInitialQueue(t *testing.T, seed uint64, queue initialQueue) (result *exported, offAirCount, omittedCount int) {
	cluster := startMeeting(t, getSingleRegionConfig(1).setSeed(seed))
	encoder := newWHIPEncoder(cluster)
	cluster.command(0, control.Action{Kind: control.MoveBackstage, Speaker: 1}, time.Second)
	encoder.runFor(queue.duration)
	onAirTime := cluster.command(0, control.Action{Kind: control.MoveOnStage, Speaker: 1}, 0)
	if queue.precedesProgram {
		encoder.runFor(2 * time.Second)
		cluster.speakers[1].killProcess()
		cluster.speakers[1].disk.RestoreSnapshot(nil)
		cluster.speakers[1].startProgram()
	}
	encoder.runFor(200 * time.Millisecond)
	encoder.isFile = queue.isFile
	encoder.connect()
	for _, phase := range append(queue.phases, encoderPhase{time.Second, 100_000}) {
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
	const maxOmittedCount = 150 // The audio frames of 3 s.
	for name, queue := range map[string]initialQueue{
		"slow drain": {duration: 3 * time.Second, phases: []encoderPhase{{75 * time.Second, 105}}},
		"pause after the first frame": {
			duration: 3 * time.Second, phases: []encoderPhase{{20 * time.Millisecond, 100}, {200 * time.Millisecond, 0}, {time.Second, 100}, {5 * time.Second, 300}},
		},
		"second backlog":                {duration: 3 * time.Second, phases: []encoderPhase{{800 * time.Millisecond, 150}, {6 * time.Second, 60}, {5 * time.Second, 300}}},
		"short queue":                   {duration: time.Second, phases: []encoderPhase{{30 * time.Second, 105}}},
		"standing queue":                {duration: 3 * time.Second, phases: []encoderPhase{{15 * time.Second, 100}, {5 * time.Second, 300}}},
		"queue from before the program": {duration: 3 * time.Second, phases: []encoderPhase{{15 * time.Second, 100}, {5 * time.Second, 300}}, precedesProgram: true},
	} {
		runOnSeeds(t, name, 2, func(t *testing.T, seed uint64) {
			result, offAirCount, omittedCount := runInitialQueue(t, seed, queue)
			if result.checkStatus(archive.Incomplete, "delayed it across a command"); offAirCount > 0 || omittedCount > maxOmittedCount {
				t.Errorf("%d backstage audio frames are exported and %d on-air ones omitted, expected 0 and at most %d", offAirCount, omittedCount, maxOmittedCount)
			}
		})
	}
}

// These are the arrivals of the "short queue" above, so only the declaration tells them apart.
func TestExportOfAFileWhoseEncoderMakesUpForItsHandshakeIsComplete(t *testing.T) {
	result, _, omittedCount := runInitialQueue(t, 1, initialQueue{duration: time.Second, phases: []encoderPhase{{30 * time.Second, 105}}, isFile: true})
	if result.checkStatus(archive.Complete, ""); omittedCount > 0 {
		t.Errorf("%d on-air audio frames are omitted, expected 0", omittedCount)
	}
}

// The turn has ended, and the spool has none of its frames.
func TestCrashWhileAQueueIsHeldLeavesTheExportUnverified(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	encoder, publisher := newWHIPEncoder(cluster), cluster.speakers[1]
	cluster.command(0, control.Action{Kind: control.MoveBackstage, Speaker: 1}, time.Second)
	encoder.runFor(5 * time.Second)
	cluster.command(0, control.Action{Kind: control.MoveOnStage, Speaker: 1}, 0)
	publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetEncoderConnected(now, true) })
	encoder.speedPercent = 150
	encoder.connect()
	encoder.runFor(5 * time.Second)
	cluster.command(0, control.Action{Kind: control.MoveBackstage, Speaker: 1}, 0)
	if encoder.runFor(3 * time.Second); len(encoder.tracks[media.Audio].published) > 0 {
		t.Fatalf("%d frames are published, expected all to be held", len(encoder.tracks[media.Audio].published))
	}
	publisher.killProcess()
	publisher.startIdleProgram(resendTime)
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.checkGaps(history.Crash)
}
