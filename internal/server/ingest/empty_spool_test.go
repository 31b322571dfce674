package ingest_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
)

func TestRestartSendsTheRecordOfAnEpochThatLeftAnEmptySpoolButNotALostOne(t *testing.T) {
	for name, expected := range map[string]archive.Status{"empty": archive.Complete, "lost": archive.Unverified} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.filterFrame = func(*media.Frame) bool { return false }
			cluster.RunFor(12 * time.Second)
			files := publisher.disk.TakeSnapshot()
			if names := slices.Collect(maps.Keys(files)); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") }) {
				t.Fatalf("the speaker's disk has %q, expected no spool file", names)
			}
			if name == "lost" {
				files = nil
			}
			publisher.killProcess()
			publisher.disk.RestoreSnapshot(files) // The simulated disk would undo the last removal.
			publisher.filterFrame = nil
			publisher.startProgram()
			cluster.RunFor(3 * time.Second)
			cluster.command(0, endMeeting, 3*time.Second)
			if name == "empty" {
				cluster.acceptGaps(history.Crash)
			}
			cluster.exportBackups(cluster.takeBackups()).checkStatus(expected, "")
			cluster.checkBackupStatus(0, expected)
		})
	}
}

func TestRestartDoesNotCloseAnEpochWhoseLastSpoolFileIsUnreadable(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.setOffline(true)
	cluster.RunFor(12 * time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, time.Second)
	files := publisher.disk.TakeSnapshot()
	lastName := slices.Max(slices.Collect(maps.Keys(files)))
	intact := files[lastName]
	files[lastName] = record.Format{Magic: "MRSG", Version: 99}.AppendHeader(nil, 1)
	publisher.setOffline(false)
	for _, expected := range []history.GapCause{history.OpenRecord, history.Crash} {
		publisher.disk.RestoreSnapshot(files)
		publisher.startProgram()
		cluster.RunFor(2 * resendTime)
		cluster.checkGaps(expected)
		publisher.killProcess()
		files = publisher.disk.TakeSnapshot()
		files[lastName] = intact
	}
}

func TestOnlyOnAirMediaThatTheDiskRefusesCanBeLost(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	for _, action := range []control.Action{moveBackstage, moveOnStage} {
		publisher.setOffline(false)
		cluster.command(0, action, resendTime)
		publisher.setOffline(true)
		publisher.disk.IsFull = true
		cluster.RunFor(2 * time.Second)
		status := publisher.machine.GetStatus(publisher.process.readClock()).Recording
		if expected := action.Kind == control.MoveOnStage; status.CanLoseOnAirMedia() != expected || status.MaxUnwrittenBytes == 0 {
			t.Errorf("the status after %v is %+v, expected unwritten bytes and a CanLoseOnAirMedia of %t", action.Kind, status, expected)
		}
	}
}
