package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const absentSpeakerProblem = "without a connection at the end of that time"

func TestBackupFromBeforeAResendIsNotComplete(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.speakers[1].setOffline(true)
	cluster.RunFor(3 * time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(resendTime)
	cluster.exportBackups(backups).checkStatus(archive.Unverified, "speaker 1 in epoch")
}

func TestBackupFromBeforeTheResendOfAnOfflineStartIsNotComplete(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, time.Second) // The speaker's last report is off air.
	publisher.restartOffline()
	cluster.command(0, moveOnStage, 8*time.Second)
	endTime := cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	publisher.setOffline(false)
	cluster.RunFor(resendTime)
	current := cluster.exportAll()
	current.checkFrames(current.speakers, "the export of the servers", endTime-2*time.Second, endTime-time.Second, media.Audio)
	cluster.exportBackups(backups).checkStatus(archive.Unverified, absentSpeakerProblem)
}

func TestBackupNamesASpeakerOnStageWhoNeverReachedAServer(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "absent"}, time.Second)
	cluster.command(0, endMeeting, 2*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, `"absent"`)
	cluster.checkBackupStatus(0, archive.Unverified)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkStatus(archive.Unverified, `"absent"`)
	cluster.command(0, control.Action{Kind: control.RevokeSubject, Text: "absent"}, 2*time.Second)
	cluster.exportAll()
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
}

func TestBackupNamesASpeakerWithoutMediaOnlyIfDisconnectedOnAir(t *testing.T) {
	for name, isOffline := range map[string]bool{"connected": false, "disconnected": true} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 2)
			publisher := cluster.speakers[1]
			cluster.command(1, moveBackstage, time.Second)
			publisher.filterFrame = func(*media.Frame) bool { return false }
			cluster.command(1, moveOnStage, 2*time.Second)
			publisher.setOffline(isOffline)
			cluster.RunFor(3 * time.Second)
			cluster.command(1, endMeeting, 2*time.Second)
			expected, problem := archive.Complete, ""
			if isOffline {
				expected, problem = archive.Unverified, "was on air or had unsent media"
			}
			cluster.exportBackups(cluster.takeBackups()).checkStatus(expected, problem)
			cluster.checkBackupStatus(0, expected)
			cluster.checkBackupStatus(cluster.config.serverCount, archive.Complete)
		})
	}
}

func TestRemovalFromALaterMeetingAcceptsTheLossOfASpeaker(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "absent"}, time.Second)
	cluster.speakers[1].setOffline(true)
	cluster.command(0, endMeeting, 3*time.Second)
	for _, test := range []struct {
		subjects []string
		offset   time.Duration
		expected archive.Status
		problem  string
	}{
		{[]string{"absent", "speaker-1"}, -time.Hour, archive.Unverified, absentSpeakerProblem},
		{[]string{"speaker-1"}, time.Hour, archive.Unverified, absentSpeakerProblem},
		{[]string{"absent"}, time.Hour, archive.Unverified, "speaker 1 in epoch"},
		{[]string{"absent", "speaker-1"}, time.Hour, archive.Complete, ""},
	} {
		backups, other := cluster.takeBackups(), control.File{Meeting: "other"}
		for _, subject := range test.subjects {
			other.Entries = append(other.Entries, control.Entry{Action: control.Action{Kind: control.RevokeSubject, Text: subject}, Time: startWallTime.Add(test.offset)})
		}
		backups[0][control.GetFileName(other.Meeting)] = control.EncodeFile(other)
		cluster.exportBackups(backups).checkStatus(test.expected, test.problem)
		verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: backups[0].GetFS(), WriteFile: func(string, []byte) error { return nil }})
		if err != nil || verdict.Status != test.expected {
			t.Errorf("the backup is %+v with the error %v after removals of %q, expected the status %s", verdict, err, test.subjects, test.expected)
		}
	}
}

func TestReconnectionAfterARestoreDoesNotHideALostResend(t *testing.T) {
	for name, test := range map[string]struct{ startsOffline, resendsBeforeRestore bool }{
		"lost resend": {false, true}, "lost resend of an offline start": {true, true}, "later resend": {false, false}, "later resend of an offline start": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			if test.startsOffline {
				cluster.command(0, moveBackstage, time.Second)
				publisher.restartOffline()
				cluster.command(0, moveOnStage, 5*time.Second)
			}
			publisher.setOffline(true)
			cluster.RunFor(3 * time.Second)
			cluster.command(0, endMeeting, 3*time.Second)
			backups := cluster.takeBackups()
			publisher.filterFrame = func(*media.Frame) bool { return false }
			publisher.setOffline(!test.resendsBeforeRestore)
			cluster.RunFor(resendTime + 12*time.Second) // The spool removes its last file after 10 s.
			files := publisher.disk.TakeSnapshot()
			publisher.killProcess()
			publisher.disk.RestoreSnapshot(files) // The simulated disk would undo the last removal.
			cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
			publisher.setOffline(false)
			publisher.startProgram()
			cluster.RunFor(resendTime)
			expected := archive.Complete
			if test.resendsBeforeRestore {
				expected = archive.Unverified
			}
			cluster.exportBackups(cluster.takeBackups()).checkStatus(expected, "")
			cluster.checkBackupStatus(1, expected)
		})
	}
}
