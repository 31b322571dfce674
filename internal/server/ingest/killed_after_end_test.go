package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
)

func TestBackupIsCompleteIfASpeakerIsKilledSoonAfterTheEnd(t *testing.T) {
	checkBackupAfterSpeakerKill(t, 200*time.Millisecond, archive.Complete)
}

// A speaker that is disconnected at that time leaves the same files, and can resend delayed frames.
func TestBackupIsUnverifiedIfASpeakerIsKilledBeforeItReportsTheEnd(t *testing.T) {
	checkBackupAfterSpeakerKill(t, 10*time.Millisecond, archive.Unverified)
}

func checkBackupAfterSpeakerKill(t *testing.T, delayAfterEnd time.Duration, expected archive.Status) {
	cluster, _ := startShow(t, 1)
	endTime := cluster.command(0, endMeeting, delayAfterEnd)
	cluster.speakers[1].cutPower()
	cluster.RunFor(3 * time.Second)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkFrames(result.speakers, "the export of the backups", endTime-time.Second, endTime-100*time.Millisecond, media.Audio)
	result.checkStatus(expected, "")
}
