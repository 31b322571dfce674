package ingest_test

import (
	"io/fs"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

func checkCopyStatus(t *testing.T, files disk.Snapshot, expected archive.Status, fragment string) {
	t.Helper()
	verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: files.GetFS(), WriteFile: func(string, []byte) error { return nil }})
	testutil.CheckNoError(t, err)
	if verdict.Status != expected || !strings.Contains(strings.Join(verdict.Problems, "\n"), fragment) || fragment == "" && len(verdict.Problems) > 0 {
		t.Errorf("the backup is %s with the problems %q, expected %s with %q", verdict.Status, verdict.Problems, expected, fragment)
	}
}

func TestBackupNeedsTheControlLogOfASealedMeeting(t *testing.T) {
	cluster, _ := startShow(t, 1)
	name := control.GetFileName(meetingName)
	earlierLog := cluster.takeBackups()[0][name]
	cluster.command(0, endMeeting, 3*time.Second)
	files := cluster.takeBackups()[0]
	checkCopyStatus(t, files, archive.Complete, "")
	files[name] = earlierLog
	checkCopyStatus(t, files, archive.Unverified, "control log from before the meeting's end")
	delete(files, name)
	checkCopyStatus(t, files, archive.Unverified, "lacks the control log")
}

func TestBackupNeedsEachMeetingThatTheInstallationHasRun(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.command(0, control.Action{Kind: control.ScheduleMeeting, Meeting: "missed"}, time.Second)
	checkCopyStatus(t, cluster.takeBackups()[0], archive.Complete, "")
	cluster.command(0, control.Action{Kind: control.RecordEnd, Meeting: "missed"}, time.Second)
	checkCopyStatus(t, cluster.takeBackups()[0], archive.Unverified, "meeting missed lacks the control log")
}

func TestBackupGivesNoAdviceAboutAnUnusedEarlierMeeting(t *testing.T) {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions, config.regionCount = false, nil, 1
	cluster := newCluster(t, config)
	cluster.RunFor(startupTime)
	checkCopyStatus(t, cluster.takeBackups()[0], archive.Complete, "had not gone live")
	cluster.command(0, control.Action{Kind: control.StartMeeting, Meeting: "next", Text: meetingName}, time.Second)
	files := cluster.takeBackups()[0]
	files[control.GetFileName("next")] = control.EncodeFile(control.File{Meeting: "next"})
	verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: files.GetFS(), WriteFile: func(string, []byte) error { return nil }})
	if err != nil || verdict.Status != archive.Complete || len(verdict.Problems) != 1 || !strings.Contains(verdict.Problems[0], "meeting next") {
		t.Errorf("the backup is %+v with the error %v, expected only a warning about the meeting next", verdict, err)
	}
}

// The planned meeting can have been held between the backup and the loss of the disks.
func TestRestoreMarksAMeetingThatWasOnlyPlanned(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, control.Action{Kind: control.ScheduleMeeting, Meeting: "planned"}, time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.copyBackups(cluster.takeBackups()[:1], false)
	cluster.restoreFirstRegion(append(cluster.copyBackups(backups, true), nil, nil))
	for index, files := range cluster.takeBackups() {
		for name, expected := range map[string]bool{"planned": true, meetingName: false} {
			ledger, err := segment.ParseLedger(files[segment.FileName{Meeting: segment.GetMeetingID(name), Type: segment.LedgerFile}.String()])
			if err != nil || ledger.IsRestored != expected {
				t.Errorf("IsRestored of meeting %s on server %d is %t with the error %v, expected %t", name, index, ledger.IsRestored, err, expected)
			}
		}
	}
}

// changingFS has the files of later once the copy has read a segment.
type changingFS struct{ current, later fs.FS }

func (files *changingFS) Open(name string) (fs.File, error) {
	file, err := files.current.Open(name)
	if strings.HasSuffix(name, ".seg") {
		files.current = files.later
	}
	return file, err
}

func TestBackupThatSpansAMeetingIsRestoredAsUnverified(t *testing.T) {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions, config.regionCount = false, []int{0}, 1
	cluster := startMeeting(t, config)
	earlier := cluster.takeBackups()[0]
	cluster.command(0, moveOnStage, time.Second)
	cluster.command(0, goLive, 2*time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	ledgerName := segment.FileName{Meeting: segment.GetMeetingID(meetingName), Type: segment.LedgerFile}.String()
	region := cluster.deployment.Regions[0].Name
	for name, signers := range map[string][]segment.SignerID{"waiting": nil, "set aside": {segment.GetSignerID(region)}} {
		ledger, err := segment.ParseLedger(earlier[ledgerName])
		testutil.CheckNoError(t, err)
		ledger.Seal.Signers = signers
		earlier[ledgerName] = segment.EncodeLedger(ledger)
		backup := disk.Snapshot{}
		verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{
			Source: &changingFS{earlier.GetFS(), cluster.takeBackups()[0].GetFS()}, WriteFile: func(path string, data []byte) error { backup[path] = data; return nil },
		})
		testutil.CheckNoError(t, err)
		ledger, err = segment.ParseLedger(cluster.copyBackups([]disk.Snapshot{backup}, true)[0][ledgerName])
		if err != nil || verdict.Status != archive.Unverified || !ledger.IsRestored || ledger.Seal.HasRegion(region) {
			t.Errorf("%s: the backup is %+v, and the restored ledger %+v with the error %v, expected an unverified, marked copy without a signature", name, verdict, ledger, err)
		}
	}
}
