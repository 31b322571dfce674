package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
)

func TestBackupsAreCompleteAfterAnEpochThatFollowsTheEndInTwoRegions(t *testing.T) {
	for name, restartsProgram := range map[string]bool{"a new program": true, "a new encoder": false} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithFallbackPeriod(t, func(cluster *cluster) {
				cluster.command(1, endMeeting, 4*time.Second)
				publisher, hasReconnected := cluster.speakers[1], false
				if restartsProgram {
					publisher.killProcess()
					publisher.filterFrame = func(*media.Frame) bool { return false }
					publisher.startProgram()
					cluster.RunFor(8 * time.Second)
				}
				publisher.filterFrame = func(frame *media.Frame) bool {
					frame.StartsEpoch, hasReconnected = !hasReconnected, true
					return true
				}
				cluster.RunFor(4 * time.Second)
			})
			cluster.checkBackupStatus(0, archive.Complete)
			cluster.checkBackupStatus(cluster.config.serverCount, archive.Complete)
		})
	}
}

// A program that knows that it is backstage marks its frames, so no file would have them. An offline start leaves that to the control log.
func TestDamagedSpoolKeepsASpeakerUnfinishedOnlyIfTheLostChunksCanBeOnAir(t *testing.T) {
	for _, test := range []struct {
		wasOnStage, startsOffline bool
		expected                  archive.Status
	}{{false, false, archive.Complete}, {true, false, archive.Complete}, {false, true, archive.Complete}, {true, true, archive.Unverified}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			wasOnStage, expected := test.wasOnStage, test.expected
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			cluster.command(0, moveBackstage, 12*time.Second)
			if publisher.setOffline(true); test.startsOffline {
				publisher.restartOffline()
			}
			cluster.RunFor(5 * time.Second)
			earlier := publisher.disk.TakeSnapshot()
			if wasOnStage {
				cluster.command(0, moveOnStage, time.Second)
				cluster.command(0, moveBackstage, 0)
			} else {
				cluster.RunFor(time.Second)
			}
			later := publisher.disk.TakeSnapshot()
			cluster.RunFor(3 * time.Second)
			publisher.killProcess()
			files := publisher.disk.TakeSnapshot()
			for name, data := range later {
				if strings.HasSuffix(name, ".seg") {
					files[name] = slices.Clone(files[name])
					clear(files[name][len(earlier[name]):len(data)])
				}
			}
			publisher.disk.RestoreSnapshot(files)
			cluster.command(0, endMeeting, 2*time.Second)
			publisher.startIdleProgram(2 * resendTime)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(expected, "")
			cluster.checkBackupStatus(0, expected)
		})
	}
}
