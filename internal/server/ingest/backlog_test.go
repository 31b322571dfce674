package ingest_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// A program that resumes from a stall can handle the feedback with a restriction before the encoder's backlog.
func TestOnAirBacklogThatFollowsARestrictionIsExported(t *testing.T) {
	for _, action := range []control.Action{endMeeting, moveBackstage, {Kind: control.MuteSpeaker, Speaker: 1}} {
		t.Run(action.Kind.String(), func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher, stallTime := cluster.speakers[1], cluster.Now
			var backlog []media.Frame
			publisher.filterFrame = func(frame *media.Frame) bool {
				frame.Payload = bytes.Clone(frame.Payload)
				backlog = append(backlog, *frame)
				return false
			}
			publisher.setOffline(true)
			cluster.RunFor(3 * time.Second)
			commandTime := cluster.command(0, action, 500*time.Millisecond)
			publisher.setOffline(false)
			cluster.RunFor(2 * time.Second)
			publisher.filterFrame = nil
			publisher.process.runTask(func(now clock.Instant) {
				for _, frame := range backlog {
					testutil.CheckNoError(t, publisher.machine.PublishFrame(now, frame))
				}
			})
			cluster.RunFor(6 * time.Second)
			result := cluster.exportAll()
			result.checkFrames(result.speakers, "the speaker's file", stallTime, commandTime-maxErrorBound, everyKind...)
			result.checkAbsent(commandTime, cluster.Now, media.Audio)
			cluster.checkNothingAnnounced(1, stallTime+maxErrorBound, cluster.Now, media.Audio)
		})
	}
}
