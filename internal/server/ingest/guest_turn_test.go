package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

var returnFirstSpeaker = control.Action{Kind: control.RevokeSubject, Text: "speaker-1", IsReturn: true}

func TestReturnedGuestSendsTheRestOfTheirTurn(t *testing.T) {
	cluster, liveTime := startShow(t, 1)
	guest := cluster.speakers[1]
	guest.setOffline(true)
	cluster.RunFor(10 * time.Second)
	returnTime := cluster.command(0, returnFirstSpeaker, time.Second)
	cluster.command(0, endMeeting, resendTime)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "speaker 1 in epoch")
	guest.setOffline(false)
	cluster.RunFor(resendTime)
	result := cluster.exportAll()
	result.checkWhole(liveTime+time.Second, returnTime-maxErrorBound)
	result.checkAbsent(returnTime+2*time.Millisecond, cluster.Now, everyKind...)
}

func TestReturnedGuestReceivesNothingAndCanBeRemoved(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(2))
	guest := cluster.speakers[1]
	cluster.speakers[2].isTalking = true
	cluster.RunFor(time.Second)
	if len(guest.played) == 0 {
		t.Fatal("the guest has played nothing, expected the other speaker")
	}
	returnTime := cluster.command(0, returnFirstSpeaker, time.Second)
	playedCount := len(guest.played)
	cluster.RunFor(3 * time.Second)
	cluster.checkNothingAnnounced(1, returnTime+2*time.Millisecond, cluster.Now, everyKind...)
	status := guest.getStatus()
	if len(guest.played) != playedCount || status.Phase != control.Ended || status.View.Phase != control.Ended || len(status.View.SpeakerNames) > 0 {
		t.Errorf("the guest played %d more frames with the status %+v, expected none and an ended meeting", len(guest.played)-playedCount, status)
	}
	cluster.command(0, control.Action{Kind: control.RevokeSubject, Text: "speaker-1"}, 5*time.Second)
	if state := guest.getStatus().State; state != speaker.Refused {
		t.Errorf("state is %v after a removal, expected %v", state, speaker.Refused)
	}
}

func TestGuestIsDisconnectedAtTheExpiry(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(1))
	guest := cluster.speakers[1]
	guest.filterFrame = func(*media.Frame) bool { return false }
	guest.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: auth.FirstGuestSpeakerID, Subject: "guest-1", Expiry: startWallTime.Add(10 * time.Second)})
	cluster.startSpeakers()
	if count := guest.getStatus().ConnectedServerCount; count != 3 {
		t.Fatalf("the guest has %d servers, expected 3", count)
	}
	cluster.RunFor(12 * time.Second)
	if state := guest.getStatus().State; state != speaker.Refused {
		t.Errorf("state is %v after the expiry, expected %v", state, speaker.Refused)
	}
}

func TestRecordingIsCompleteAfterAGuestExpiresOnAir(t *testing.T) {
	const lifetime = 20 * time.Second
	cluster := newCluster(t, getSingleRegionConfig(1))
	guest := cluster.speakers[1]
	guest.id = auth.FirstGuestSpeakerID
	guest.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: guest.id, Subject: "guest-1", Expiry: startWallTime.Add(lifetime)})
	cluster.startSpeakers()
	cluster.RunFor(lifetime - time.Second - cluster.Now)
	if status := guest.getStatus(); status.Phase != control.Ended || status.View.Phase != control.Ended {
		t.Errorf("the status is %+v 1 s before the expiry, expected an ended meeting", status)
	}
	cluster.RunFor(5 * time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
	cluster.checkBackupStatus(0, archive.Complete)
}
