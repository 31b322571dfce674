package recording_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/recordingtest"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

func getSegmentName(sequence uint32) segment.FileName {
	return segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Sequence: sequence, Type: segment.SegmentFile}
}

// damageKinds change the segment with name in a snapshot whose copy of that segment is private.
var damageKinds = map[string]func(files disk.Snapshot, name segment.FileName){
	"zeroed part":         func(files disk.Snapshot, name segment.FileName) { clear(files[name.String()][100_000:300_000]) },
	"zeroed first sector": func(files disk.Snapshot, name segment.FileName) { clear(files[name.String()][:4096]) },
	"flipped header bit":  func(files disk.Snapshot, name segment.FileName) { files[name.String()][6] ^= 1 },
	"truncated": func(files disk.Snapshot, name segment.FileName) {
		files[name.String()] = files[name.String()][:100_000]
	},
	"removed": func(files disk.Snapshot, name segment.FileName) { delete(files, name.String()) },
	"removed with its index": func(files disk.Snapshot, name segment.FileName) {
		delete(files, name.String())
		delete(files, name.GetIndexName().String())
	},
}

func damageSegment(server *recordingtest.Server, kind string, sequence uint32) {
	files, name := server.Disk.TakeSnapshot(), getSegmentName(sequence)
	files[name.String()] = slices.Clone(files[name.String()])
	damageKinds[kind](files, name)
	server.ReplaceDisk(files)
}

// recordTwoSegments leaves each server with a closed segment and an open one.
func recordTwoSegments(t *testing.T, serverCount int) *meeting {
	run := startMeeting(t, 21, serverCount, 2, 1100)
	run.RunFor(15 * time.Second)
	run.finishPublishing(2 * time.Second)
	return run
}

// runDamageCases runs check for each kind of damage to a closed and an open segment, on a running and a stopped server.
func runDamageCases(t *testing.T, check func(t *testing.T, kind string, sequence uint32, isRestarted bool)) {
	for kind := range damageKinds {
		for index := range 4 {
			sequence, isRestarted := uint32(index/2), index%2 == 1
			t.Run(fmt.Sprintf("%s/segment %d/restarted %t", kind, sequence, isRestarted), func(t *testing.T) {
				t.Parallel()
				check(t, kind, sequence, isRestarted)
			})
		}
	}
}

func TestDamageIsReportedAndRepairedWithoutAReader(t *testing.T) {
	runDamageCases(t, func(t *testing.T, kind string, sequence uint32, isRestarted bool) {
		run := recordTwoSegments(t, 2)
		server := run.Servers[0]
		damageSegment(server, kind, sequence)
		if isRestarted {
			server.StartProcess()
		}
		run.RunFor(12 * time.Second)
		run.requireAllOnEveryServer()
		if status := server.Store.GetStatus(run.Now); status.DamagedFileCount == 0 || status.Health != recording.Healthy || status.IsStale {
			t.Errorf("status is %+v, expected a damaged file, and a server that is healthy and reconciled again", status)
		}
		server.StartProcess()
		run.RunFor(7 * time.Second)
		if count := server.Store.GetStatus(run.Now).DamagedFileCount; count != 0 {
			t.Errorf("the next start finds %d damaged files, expected 0", count)
		}
	})
}

func TestLossOfTheOnlyCopyMakesTheExportIncomplete(t *testing.T) {
	runDamageCases(t, func(t *testing.T, kind string, sequence uint32, isRestarted bool) {
		run := recordTwoSegments(t, 2)
		damageSegment(run.Servers[0], kind, sequence)
		if isRestarted {
			run.Servers[0].StartProcess()
		}
		run.Speakers[0].KillProcess()
		run.Speakers[1].KillProcess()
		run.Servers[1].ReplaceDisk(nil)
		run.Servers[1].StartProcess()
		run.Servers[1].IsIsolated = true // Otherwise it gets the segments that the damaged server has in memory.
		checkExport := func(stage string, sources []archive.Source) (lostCount uint64) {
			found, report := run.readArchive(sources)
			lostCount = run.published.GetDifference(found).GetCounterCount()
			var reportedCount uint64
			for _, missing := range report.Missing {
				reportedCount += missing.ChunkCount
			}
			if (lostCount == 0) != (kind == "flipped header bit") || (report.Status == archive.Incomplete) != (lostCount > 0) || reportedCount != lostCount {
				t.Errorf("%s: %d chunks are lost and the report is %+v, expected it to list exactly those", stage, lostCount, report)
			}
			return lostCount
		}
		run.RunFor(10 * time.Millisecond) // The empty disk gets its identity.
		checkExport("directories, at once", run.getDirectorySources(0, 1))
		run.RunFor(12 * time.Second)
		run.Servers[1].IsIsolated = false
		run.RunFor(4 * time.Second)
		checkExport("running servers", toSources(run.serveRecordings(auth.Operator, "any")))
		// The knowledge of the loss outlives the disk that had it.
		run.Servers[0].ReplaceDisk(nil)
		run.Servers[0].StartProcess()
		run.Servers[1].StartProcess()
		run.RunFor(12 * time.Second)
		lostCount := checkExport("after the damaged disk was replaced", run.getDirectorySources(0, 1))
		status := run.Servers[1].Store.GetStatus(run.Now)
		if status.MissingChunkCount != lostCount || (status.Health == recording.Incomplete) != (lostCount > 0) {
			t.Errorf("status is %+v, expected %d missing chunks and the matching health", status, lostCount)
		}
	})
}

func TestDamagedIdentityIsReportedAndRestored(t *testing.T) {
	run := startMeeting(t, 25, 2, 1, 100)
	run.RunFor(time.Second)
	server := run.Servers[0]
	expected := server.Disk.TakeSnapshot()[segment.IdentityFileName]
	for index, damaged := range [][]byte{nil, make([]byte, len(expected)),
		bytes.Replace(expected, []byte(`"server":0`), []byte(`"server":1`), 1)} {
		files := server.Disk.TakeSnapshot()
		files[segment.IdentityFileName] = damaged
		server.ReplaceDisk(files)
		if _, report := run.readArchive(run.getDirectorySources(0, 1)); report.Status != archive.Unverified {
			t.Errorf("with identity %q the report is %+v, expected nothing missing", damaged, report)
		}
		if index == 2 {
			server.StartProcess()
		}
		before := server.Store.GetStatus(run.Now).DamagedFileCount
		run.RunFor(6 * time.Second)
		actual, count := server.Disk.TakeSnapshot()[segment.IdentityFileName], server.Store.GetStatus(run.Now).DamagedFileCount-before
		if !bytes.Equal(actual, expected) || count != 1 {
			t.Errorf("identity %q became %q with %d reports, expected %q and 1", damaged, actual, count, expected)
		}
	}
}

func TestSpeakerRevealsTheLossOfEveryDisk(t *testing.T) {
	run := startMeeting(t, 22, 3, 1, 100)
	run.RunFor(3 * time.Second)
	for _, server := range run.Servers {
		server.ReplaceDisk(nil)
		server.StartProcess()
	}
	run.RunFor(4 * time.Second)
	run.finishPublishing(time.Second)
	_, report := run.readArchive(toSources(run.serveRecordings(auth.Operator, "any")))
	if report.Status != archive.Incomplete || !strings.Contains(strings.Join(report.Problems, "\n"), "of speaker 1's audio stream are missing") {
		t.Errorf("report is %+v, expected it to be incomplete and to name the speaker's audio", report)
	}
}

func TestUnreadableSegmentsPreventACompleteExportUntilTheyAreRead(t *testing.T) {
	t.Parallel()
	run := recordTwoSegments(t, 3)
	run.Speakers[0].KillProcess()
	run.Speakers[1].KillProcess()
	run.endMeeting()
	prefix := strings.TrimSuffix(getSegmentName(0).String(), "seg") // It covers the index and the ledger too.
	for _, server := range run.Servers {
		server.UnreadablePrefix = prefix
		server.StartProcess()
	}
	run.RunFor(3 * time.Second)
	_, report := run.readArchive(toSources(run.serveRecordings(auth.Operator, "any")))
	if report.Status != archive.Incomplete || !strings.Contains(strings.Join(report.Problems, "\n"), "00000000.seg: permission denied") {
		t.Errorf("report is %+v, expected it to be incomplete and to give the cause", report)
	}
	if status := run.Servers[0].Store.GetStatus(run.Now); status.Health != recording.Incomplete || status.UnreadableFileCount != 1 {
		t.Errorf("status is %+v, expected health %q and 1 unreadable file", status, recording.Incomplete)
	}
	for _, server := range run.Servers {
		server.UnreadablePrefix = ""
	}
	run.RunFor(4 * time.Second)
	found, report := run.readArchive(toSources(run.serveRecordings(auth.Operator, "any")))
	if report.Status != archive.Complete || !slices.Equal(found, run.published) {
		t.Errorf("report is %+v, expected every chunk once the files are readable", report)
	}
}

func TestChunksWithOneCopyAreRepairedFirst(t *testing.T) {
	run := startMeeting(t, 23, 3, 2, 1100)
	run.RunFor(15 * time.Second)
	run.finishPublishing(time.Second)
	run.Servers[1].KillProcess()
	run.isPublishing = true
	earlier := slices.Clone(run.published)
	run.RunFor(3 * time.Second)
	run.finishPublishing(time.Second)
	soleCopies := run.published.GetDifference(earlier)
	// Server 2 is the sibling from which server 0 fetches oldest first, and these chunks are the newest.
	run.Servers[0].ReplaceDisk(nil)
	run.Servers[0].StartProcess()
	run.Servers[1].Disk.IsFull = true
	run.Servers[1].StartProcess()
	for len(soleCopies.GetDifference(run.readChunks(run.GetDirectories()[0]))) > 0 {
		run.RunFor(20 * time.Millisecond)
	}
	if lacked := earlier.GetDifference(run.readChunks(run.GetDirectories()[0])); lacked.GetCounterCount() < earlier.GetCounterCount()/4 {
		t.Errorf("%d of %d chunks with two copies were left when the last with one was repaired, expected at least a quarter",
			lacked.GetCounterCount(), earlier.GetCounterCount())
	}
}

func TestDamagedSpoolLosesOnlyTouchedChunksAndShowsNothingAsSaved(t *testing.T) {
	for name, offset := range map[string]int{"first sector": 0, "middle": 20_000, "last sector": -512} {
		t.Run(name, func(t *testing.T) {
			run := startMeeting(t, 24, 2, 1, 100)
			speaker := run.Speakers[0]
			speaker.IsIsolated = true
			run.RunFor(3 * time.Second)
			run.finishPublishing(time.Second)
			files := speaker.Disk.TakeSnapshot()
			fileName := slices.Sorted(maps.Keys(files))[0]
			data := slices.Clone(files[fileName])
			clear(data[(offset+len(data))%len(data):][:512])
			files[fileName] = data
			speaker.ReplaceDisk(files)
			speaker.IsIsolated = false
			speaker.StartProcess()
			run.RunFor(5 * time.Second)
			if lostCount := run.published.GetDifference(run.Saved).GetCounterCount(); lostCount < 4 || lostCount > 5 {
				t.Errorf("512 zeroed bytes cost %d chunks of about 130 bytes, expected 4 or 5", lostCount)
			}
			if status := speaker.Spool.GetStatus(run.Now); status.SavedUpTo != 0 || status.DamagedFileCount != 1 {
				t.Errorf("status is %+v, expected no SavedUpTo and 1 damaged file", status)
			}
		})
	}
}
