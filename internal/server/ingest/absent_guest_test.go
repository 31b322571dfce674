package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
)

const guestSubject = "guest-0123abcd"

var (
	moveGuestOnStage = control.Action{Kind: control.MoveOnStage, Subject: guestSubject}
	returnGuest      = control.Action{Kind: control.RevokeSubject, Text: guestSubject, IsReturn: true}
)

// startMeetingWithGuest returns a live meeting whose speaker 1 is a guest, who is on stage and has not started.
func startMeetingWithGuest(t *testing.T) (*cluster, *testSpeaker) {
	config := getSingleRegionConfig(2)
	config.startLive = false
	cluster := newCluster(t, config)
	guest := cluster.speakers[1]
	guest.isTalking = true
	guest.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: guest.id, Subject: guestSubject})
	cluster.speakers[2].startProgram()
	cluster.RunFor(startupTime)
	cluster.command(0, goLive, time.Second)
	cluster.command(0, moveGuestOnStage, time.Second)
	return cluster, guest
}

func TestGuestWhoNeverReachedAServerHasNoOnAirMedia(t *testing.T) {
	cluster, guest := startMeetingWithGuest(t)
	startTime := cluster.Now
	guest.setOffline(true)
	guest.startProgram()
	cluster.RunFor(5 * time.Second)
	cluster.command(0, returnGuest, time.Second)
	cluster.command(0, endMeeting, 2*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
	cluster.checkBackupStatus(0, archive.Complete)

	guest.setOffline(false) // The status was true, since the resend adds no frame.
	cluster.RunFor(2 * resendTime)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Complete, "")
	result.checkAbsent(startTime, cluster.Now, everyKind...)
}

func TestGuestWhoReachedAServerKeepsTheirOfflineMedia(t *testing.T) {
	for name, startOutage := range map[string]func(guest *testSpeaker){
		"a restart offline": func(guest *testSpeaker) {
			guest.startProgram()
			guest.cluster.RunFor(2 * time.Second)
			guest.restartOffline()
		},
		"a first source offline": func(guest *testSpeaker) {
			guest.startIdleProgram(2 * time.Second)
			guest.setOffline(true)
			guest.cluster.RunFor(2 * time.Second)
			guest.filterFrame = nil
			guest.process.runTask(func(now clock.Instant) { guest.machine.SetSourceConnected(now, true) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, guest := startMeetingWithGuest(t)
			startOutage(guest)
			startTime := cluster.Now
			cluster.RunFor(6 * time.Second)
			returnTime := cluster.command(0, returnGuest, time.Second)
			cluster.command(0, endMeeting, 2*time.Second)
			guest.setOffline(false)
			cluster.RunFor(2 * resendTime)
			if name == "a restart offline" {
				cluster.acceptGaps(history.Crash)
			}
			result := cluster.exportBackups(cluster.takeBackups())
			result.checkStatus(archive.Complete, "")
			result.checkFrames(result.speakers, "the export", startTime+time.Second, returnTime-time.Second, media.Audio)
		})
	}
}

// The servers get the same packets from a speaker who then publishes offline, so a producer must accept the departure.
func TestExportIsCompleteAfterASpeakerWithoutMediaHasLeftOnAir(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, time.Second)
	publisher.killProcess()
	publisher.startIdleProgram(resendTime)
	cluster.command(0, moveOnStage, 2*time.Second)
	publisher.killProcess()
	cluster.RunFor(3 * time.Second)
	cluster.command(0, endMeeting, 2*time.Second)
	cluster.acceptGaps(history.NoFinalRecord)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Complete, "")
}
