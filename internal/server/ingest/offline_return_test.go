package ingest_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// No server gets a packet of the speaker after it has left, so the two cases give the servers the same input until it returns.
func TestExportWaitsForASpeakerWhoLeftOnAir(t *testing.T) {
	for name, publishesOffline := range map[string]bool{"stays away": false, "publishes offline": true} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.leaveAndStop()
			if publisher.setOffline(true); publishesOffline {
				publisher.startProgram()
			}
			cluster.RunFor(5 * time.Second)
			endTime := cluster.command(0, endMeeting, 3*time.Second)
			cluster.checkGaps(history.NoFinalRecord)
			cluster.checkBackupStatus(0, archive.Unverified)

			if publishesOffline {
				publisher.leaveAndStop()
			}
			publisher.startIdleProgram(2 * resendTime)
			if result := cluster.exportAll(); publishesOffline {
				result.checkFrames(result.speakers, "the export", endTime-3*time.Second, endTime-time.Second, media.Audio)
			}
		})
	}
}

// In a meeting that starts live, that command changes nothing else.
func TestExportWaitsForASpeakerWhoNeverConnectedIfACommandNamesThem(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(2))
	publisher := cluster.speakers[1]
	publisher.setOffline(true)
	cluster.startSpeakers()
	startTime := cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "speaker-1"}, 3*time.Second)
	endTime := cluster.command(0, endMeeting, 3*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, `speaker "speaker-1" was on air`)
	publisher.setOffline(false)
	cluster.RunFor(2 * resendTime)
	result := cluster.exportAll()
	result.checkFrames(result.speakers, "the export", startTime+time.Second, endTime-time.Second, media.Audio)
}

// In both cases no server has a packet of the program that publishes, and no record names it.
func TestExportWaitsForAProgramThatNoRecordNames(t *testing.T) {
	for name, publishOffline := range map[string]func(cluster *cluster){
		"a speaker whom no command names": func(cluster *cluster) {
			cluster.speakers[1].setOffline(true)
			cluster.startSpeakers()
		},
		"another computer than that of the final record": func(cluster *cluster) {
			publisher := cluster.speakers[1]
			cluster.startSpeakers()
			publisher.leaveAndStop()
			publisher.restartOffline()
			cluster.RunFor(5 * time.Second)
			publisher.killProcess()
			publisher.disk.RestoreSnapshot(nil)
			publisher.reconnect()
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, getSingleRegionConfig(2))
			publishOffline(cluster)
			cluster.command(0, endMeeting, 3*time.Second)
			result := cluster.exportBackups(cluster.takeBackups())
			cluster.t = knownbug.ExpectFailure(t, "n-offline1", `^the export is complete with the problems \[\], expected unverified`)
			result.checkStatus(archive.Unverified, "")
		})
	}
}

// The servers get only the first packet of the handshake, or the outage starts before the ping that has the epoch.
func TestExportWaitsForASpeakerOrGuestWhoseOnlyContactWasShort(t *testing.T) {
	for _, contactDuration := range []time.Duration{0, 120 * time.Millisecond} {
		for name, start := range map[string]func(t *testing.T) (*cluster, *testSpeaker){
			"guest": startMeetingWithGuest,
			"speaker": func(t *testing.T) (*cluster, *testSpeaker) {
				cluster := newCluster(t, getSingleRegionConfig(2))
				cluster.speakers[2].startProgram()
				cluster.RunFor(startupTime)
				return cluster, cluster.speakers[1]
			},
		} {
			t.Run(fmt.Sprint(name, "/", contactDuration), func(t *testing.T) {
				cluster, publisher := start(t)
				publisher.link.SetBlocked(false, contactDuration == 0)
				publisher.startProgram()
				cluster.RunFor(contactDuration)
				publisher.link.SetBlocked(contactDuration != 0, true)
				cluster.RunFor(time.Second)
				publisher.restartOffline()
				cluster.RunFor(3 * time.Second)
				cluster.command(0, endMeeting, 2*time.Second)
				cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "can have spoken offline")

				publisher.setOffline(false)
				cluster.RunFor(2 * resendTime)
				cluster.acceptGaps(history.Crash)
				cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
			})
		}
	}
}

// This is why TestExportWaitsForAProgramThatNoRecordNames cannot pass: the first meeting's export must be complete.
func TestSpeakerWhoNeverConnectsChangesNoFileOfAServer(t *testing.T) {
	t.Parallel()
	var backups [2][]disk.Snapshot
	t.Run("meetings", func(t *testing.T) {
		for index, name := range []string{"absent", "offline"} {
			t.Run(name, func(t *testing.T) {
				cluster := newCluster(t, getSingleRegionConfig(2))
				if cluster.speakers[1].setOffline(true); name == "offline" {
					cluster.speakers[1].startProgram()
				}
				cluster.speakers[2].startProgram()
				cluster.RunFor(startupTime + 3*time.Second)
				cluster.command(0, endMeeting, 3*time.Second)
				if backups[index] = cluster.takeBackups(); name == "absent" {
					cluster.exportBackups(backups[index]).checkStatus(archive.Complete, "")
				} else if len(listClosingFiles(cluster.speakers[1].disk.TakeSnapshot())) == 0 {
					t.Error("the offline speaker has no closing record, expected that of its talk")
				}
			})
		}
	})
	if !reflect.DeepEqual(backups[0], backups[1]) {
		t.Error("the servers' files differ with an offline speaker, expected the same bytes")
	}
}
