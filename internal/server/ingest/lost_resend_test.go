package ingest_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/recording/spool"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestGuestWhoReturnsAfterTheirTokenHasExpiredResendsTheirTurn(t *testing.T) {
	const lifetime = 20 * time.Second
	cluster, guest := startMeetingWithGuest(t)
	guest.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: guest.id, Subject: guestSubject, Expiry: startWallTime.Add(lifetime)})
	guest.startProgram()
	cluster.RunFor(2 * time.Second)
	guest.setOffline(true)
	cluster.RunFor(3 * time.Second)
	guest.killProcess()
	cluster.command(0, returnGuest, time.Second)
	cluster.command(0, endMeeting, lifetime)
	guest.startIdleProgram(2 * resendTime)
	result := cluster.exportBackups(cluster.takeBackups())
	cluster.t = knownbug.ExpectFailure(t, "S8", `^the export is unverified with the problems \["speaker 1 in epoch [^\]]*"\], expected complete`)
	result.checkStatus(archive.Complete, "")
}

// Afterwards only the epoch log tells of that start.
func TestSpoolThatIsDeletedWithItsRecordsKeepsTheExportUnverified(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	runOfflineTurn(cluster, 5*time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	files := publisher.disk.TakeSnapshot()
	maps.DeleteFunc(files, func(name string, _ []byte) bool {
		return strings.HasSuffix(name, ".seg") || strings.HasPrefix(name, spool.ClosingFileNamePrefix)
	})
	publisher.disk.RestoreSnapshot(files)
	publisher.startIdleProgram(2 * resendTime)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Unverified, "")
}
