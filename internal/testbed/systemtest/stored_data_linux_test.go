package systemtest_test

import (
	"bytes"
	"errors"
	"image"
	"image/png"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/server/rewindstore"
	"example.com/meshrelay/internal/testbed/testutil"
)

// storedKind is one kind of data in a server's directory.
type storedKind struct {
	name     string
	patterns []string
	// marker selects the files of this kind among those that share its patterns.
	marker string
	// hasData reports whether files have what the test has stored of this kind. It is nil for files that hold no data of their own.
	hasData func(files fs.FS) bool
	// isDeleted is true if the deletion of the meeting removes the files.
	isDeleted bool
}

const storedQuestion, storedCaption, storedSourceName = "Is this stored?", "automatic words", "studio-1"

const rewindPattern = rewindstore.DirectoryName + "/*"

const storedColor = "#0a66c2"

// storedSending begins the record that sends a question to the speakers.
const storedSending = `k{"id":`

func (kind storedKind) listFiles(files fs.FS) (paths []string) {
	for _, pattern := range kind.patterns {
		matches, _ := fs.Glob(files, pattern) // The patterns are valid.
		paths = append(paths, matches...)
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		if kind.marker == "" {
			return false
		}
		data, _ := fs.ReadFile(files, path) // An unreadable file has no marker.
		return !bytes.Contains(data, []byte(kind.marker))
	})
}

// matchFiles returns a hasData that needs a file with pattern, and isWhole of each.
func matchFiles(pattern string, isWhole func(data []byte) bool) func(files fs.FS) bool {
	return func(files fs.FS) bool {
		paths := storedKind{patterns: []string{pattern}}.listFiles(files)
		return len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool {
			data, err := fs.ReadFile(files, path)
			return err != nil || !isWhole(data)
		})
	}
}

// listStoredKinds describes the ended meeting q1, whose sealed chunks are sealed and whose replay is video, and its cleared sound check.
func listStoredKinds(t *testing.T, sealed ranges.Set, video []byte) []storedKind {
	newKind := func(name, pattern string, isDeleted bool, isWhole func(data []byte) bool, otherPatterns ...string) storedKind {
		return storedKind{name: name, patterns: append([]string{pattern}, otherPatterns...), hasData: matchFiles(pattern, isWhole), isDeleted: isDeleted}
	}
	hasEntry := func(kind control.ActionKind) func(data []byte) bool {
		return func(data []byte) bool {
			file, err := control.ParseFile(data)
			return err == nil && slices.ContainsFunc(file.Entries, func(entry control.Entry) bool { return entry.Kind == kind })
		}
	}
	replayViewers := storedKind{name: "replay's viewers", patterns: []string{"reports/*"}, marker: `{"subject":"val","spans":[[0,1]]}`, isDeleted: true}
	replayViewers.hasData = func(files fs.FS) bool { return len(replayViewers.listFiles(files)) > 0 }
	ledgerName := segment.FileName{Meeting: segment.GetMeetingID("q1"), Type: segment.LedgerFile}.String()
	return []storedKind{
		{name: "media", patterns: []string{"rec-*.seg", "rec-*.idx"}, isDeleted: true, hasData: func(files fs.FS) bool {
			var found ranges.Set
			err := archive.ReadDirectories(t.Context(), "q1", []fs.FS{files}, func(chunk media.Chunk) error {
				found.AddCounter(chunk.Stream, chunk.Counter)
				return nil
			})
			return err == nil && len(sealed.GetDifference(found)) == 0
		}},
		newKind("ledgers", ledgerName, true, func(data []byte) bool {
			ledger, err := segment.ParseLedger(data)
			return err == nil && ledger.Seal.HasRegion("lab") && len(sealed.GetDifference(ledger.Seal.Chunks)) == 0
		}, "rec-*.ledger"),
		newKind("tombstones", "rec-*.deleted", false, func(data []byte) bool { _, err := segment.ParseTombstone(data); return err == nil }),
		newKind("identity", segment.IdentityFileName, false, func(data []byte) bool { _, err := segment.ParseIdentity(data); return err == nil }, segment.IdentityFileNames[1]),
		newKind("installation's log", control.InstallationFileName, false, hasEntry(control.RecordReplay)),
		newKind("control logs", control.GetFileName("q1"), false, hasEntry(control.EndMeeting), "control-????????????????"),
		newKind("text", textlog.GetFilePath("q1"), true, func(data []byte) bool {
			summary, _ := textlog.SummarizeFile(data, "lab")
			return summary.Damage == nil && summary.MissingCount == 0 && bytes.Contains(data, []byte(storedQuestion)) && bytes.Contains(data, []byte(storedSending)) &&
				bytes.Contains(data, []byte(storedCaption)) && bytes.Contains(data, []byte(storedSourceName))
		}, "text/*"),
		newKind("branding", textlog.GetFilePath(textlog.GetBrandingLogName("q1")), true, func(data []byte) bool {
			summary, _ := textlog.SummarizeFile(data, "lab")
			return summary.Damage == nil && summary.MissingCount == 0 && bytes.Contains(data, []byte(storedColor)) && bytes.Contains(data, []byte("IEND"))
		}),
		{name: "reports", patterns: []string{"reports/*"}, isDeleted: true, hasData: func(files fs.FS) bool {
			return slices.ContainsFunc(storedKind{patterns: []string{"reports/q1*.report"}}.listFiles(files), func(path string) bool {
				data, _ := fs.ReadFile(files, path) // An unreadable file has no attendee.
				return bytes.Contains(data, []byte("attendee-1"))
			})
		}},
		newKind("replays", "replays/*/*.mp4", true, func(data []byte) bool { return bytes.Equal(data, video) }, "replays/*/*"),
		replayViewers,
		// These exist only while the meeting is live. The tests of package rewindstore cover their damage and refill.
		{name: "rewind segments", patterns: []string{rewindPattern}, isDeleted: true},
		newKind("sharing choices", "server-only/*", false, func([]byte) bool { return true }),
		{name: "markers", patterns: []string{"disk-current", "disk-outdated", textlog.MarkerPath, textlog.GetSealMarkerPath("") + "*"}},
	}
}

// damageOneFileOfEachKind selects all files first: two kinds can share one, and its truncation removes the marker of the second.
func damageOneFileOfEachKind(t *testing.T, kinds []storedKind, directory string) {
	t.Helper()
	var paths []string
	for _, kind := range kinds {
		if kind.hasData != nil {
			paths = append(paths, kind.listFiles(os.DirFS(directory))[0])
		}
	}
	for _, path := range paths {
		testutil.CheckNoError(t, os.Truncate(filepath.Join(directory, path), 10))
	}
}

func TestEveryKindOfStoredDataPassesThroughEveryOperation(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer, func(cluster *config.Cluster) { cluster.Deployment.Settings.Rewind.Enabled = true })
	servers, operatorLink := startServers(t, meeting, cluster), meeting.issueLink(t, "operator", "olga")
	video := storeEveryKind(t, meeting, cluster)
	getFiles := func(index int) fs.FS { return os.DirFS(meeting.getDataDirectory(cluster.Servers[index].Name)) }
	listing, err := archive.DirectorySource{Files: getFiles(0)}.ListFiles(t.Context(), "q1")
	if testutil.CheckNoError(t, err); len(listing.Seal.Chunks) == 0 {
		t.Fatal("the seal has no chunks, expected the speaker's")
	}
	kinds := listStoredKinds(t, listing.Seal.Chunks, video)
	waitForKinds := func(operation string, kinds []storedKind, files fs.FS) {
		t.Helper()
		for _, kind := range kinds {
			testutil.WaitUntil(t, "the "+kind.name+" are whole after "+operation, func() bool { return kind.hasData == nil || kind.hasData(files) })
		}
	}
	for index := range servers {
		waitForKinds("the meeting", kinds, getFiles(index))
		checkFilesAreClaimed(t, kinds, getFiles(index))
	}

	damageOneFileOfEachKind(t, kinds, meeting.getDataDirectory("lab-1"))
	waitForKinds("damage", kinds, getFiles(0))

	newCommandRunner(t, meeting, "drain")(0, "has drained", "lab-3")
	servers[2].expectExit(t, 0, "")
	testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory("lab-3")))
	servers[2] = meeting.startServer(t, nil, 2)
	waitForKinds("a drain and a refill", kinds, getFiles(2))

	backupDirectory := t.TempDir()
	runCommand(t, "", executable, "recording", "backup", "--config", config.GetServerConfigPath(meeting.directory, "lab-1"), "--out", backupDirectory)
	waitForKinds("a backup", kinds, os.DirFS(backupDirectory))
	killProcesses(t, servers...)
	for _, server := range cluster.Servers {
		testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory(server.Name)))
		runCommand(t, "", executable, "recording", "restore", "--config", config.GetServerConfigPath(meeting.directory, server.Name), "--from", backupDirectory, "--keep-replays")
	}
	startServers(t, meeting, cluster)
	checkExport := func(operation string) {
		t.Helper()
		directory := t.TempDir()
		runCommand(t, "", executable, "recording", "export", "--meeting", "q1", "--no-mp4", "--out", directory, operatorLink)
		expectText(t, "the captions after "+operation, runCommand(t, "", "cat", filepath.Join(directory, "captions.en.vtt")), "WEBVTT - automatic", storedCaption)
	}
	checkExport("a restore")

	if !meeting.hasFileWithText("lab-1", "eve@example.com") {
		t.Error("no file names eve@example.com before the erasure, expected the text log")
	}
	runCommand(t, "", executable, "erase", "eve@example.com", operatorLink)
	checkExport("an erasure")
	for index, server := range cluster.Servers {
		waitForKinds("a restore and an erasure", kinds, getFiles(index))
		if meeting.hasFileWithText(server.Name, "eve@example.com") {
			t.Errorf("a file of %s names eve@example.com after the erasure, expected none", server.Name)
		}
	}

	runCommand(t, "", executable, "recording", "delete", "--meeting", "q1", "--yes", operatorLink)
	for index := range servers {
		for _, kind := range kinds {
			if paths := kind.listFiles(getFiles(index)); kind.isDeleted && len(paths) > 0 || !kind.isDeleted && kind.hasData != nil && !kind.hasData(getFiles(index)) {
				t.Errorf("the %s of server %d are in %q after the deletion, expected their removal: %t", kind.name, index, paths, kind.isDeleted)
			}
		}
		checkFilesAreClaimed(t, kinds, getFiles(index))
		for _, text := range []string{storedCaption, storedSourceName} {
			if meeting.hasFileWithText(cluster.Servers[index].Name, text) {
				t.Errorf("a file of server %d has %q after the deletion, expected none", index, text)
			}
		}
	}
}

// storeEveryKind holds and publishes the meeting q1, and returns the replay's video.
func storeEveryKind(t *testing.T, meeting *meeting, cluster *config.Cluster) []byte {
	t.Helper()
	producer, operatorLink := waitForMeeting(t, meeting, cluster, 0), meeting.issueLink(t, "operator", "olga")
	logoPath := filepath.Join(t.TempDir(), "logo.png")
	var logo bytes.Buffer
	testutil.CheckNoError(t, errors.Join(png.Encode(&logo, image.NewGray(image.Rect(0, 0, 8, 8))), os.WriteFile(logoPath, logo.Bytes(), 0o600)))
	runCommand(t, "", executable, "meeting", "brand", "q1", "--color", storedColor, "--logo", logoPath, operatorLink)
	speaker := meeting.startSpeaker(t, nil)
	testutil.WaitUntil(t, "the sound check is recorded", func() bool { return readServerMetric(t, cluster, 0, "meshrelay_recording_stored_bytes") > 10_000 })
	speaker.sendTermination(t)
	speaker.expectExit(t, 0, "")
	testutil.WaitUntil(t, "the sound check is idle and cleared", func() bool {
		command := startProcess(t, nil, "recording", "clear", "--meeting", "q1", "--yes", operatorLink)
		testutil.Receive(t, "the command to exit", command.exited)
		return command.command.ProcessState.Success()
	})
	attendee := meeting.startAttendee(t, nil)
	recordClips(t, meeting, cluster, producer, time.Second)
	// The clips last 2.5 s from Go live, so this caption covers the turn.
	caption := eventtext.CaptionRequest{Language: "en", Text: storedCaption, Source: "source", StartTime: time.Now().Add(-2400 * time.Millisecond), DurationMs: 10_000}
	// The erasure of the captioner must leave no trace of them, and keep the speaker's words.
	captioner := newConsoleClient(t, meeting, cluster, 1, "captioner", "eve@example.com")
	report := board.SourceReport{ID: caption.Source, Name: storedSourceName, Languages: []string{"en"}}
	testutil.CheckNoError(t, captioner.Call(t.Context(), http.MethodPost, "captions/sources", report, &board.SourceStatus{}))
	testutil.CheckNoError(t, captioner.Call(t.Context(), http.MethodPost, "captions", caption, &eventtext.Receipt{}))
	testutil.WaitUntil(t, "a report has the attendee", func() bool { return meeting.hasFileWithText("lab-1", "attendee-1") })
	attendee.sendTermination(t)
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	for subject, text := range map[string]string{"val": storedQuestion, "eve@example.com": "Is this erased?"} {
		question := eventtext.QuestionRequest{Text: text, Nonce: "0123456789abcdef"}
		id, err := submitText(t.Context(), newConsoleClient(t, meeting, cluster, 1, "attendee", subject), http.MethodPost, "audience/questions", question)
		testutil.CheckNoError(t, err)
		_, err = submitText(t.Context(), producer, http.MethodPatch, "console/speaker-questions", eventtext.SendingRequest{ID: id, IsSent: true})
		testutil.CheckNoError(t, err)
	}
	for index := range cluster.Servers {
		checkStatus(t, newConsoleClient(t, meeting, cluster, index, "attendee", "val"), http.MethodPost, "server-only", "", http.StatusNoContent)
	}
	rewindKind := storedKind{patterns: []string{rewindPattern}}
	hasRewindSegments := func() bool { return len(rewindKind.listFiles(os.DirFS(meeting.getDataDirectory("lab-1")))) > 0 }
	testutil.WaitUntil(t, "a server has rewind segments", hasRewindSegments)
	backupDirectory := t.TempDir()
	startProcess(t, nil, "recording", "backup", "--config", config.GetServerConfigPath(meeting.directory, "lab-1"), "--out", backupDirectory).
		expectExit(t, unverifiedExitCode, "")
	if paths := rewindKind.listFiles(os.DirFS(backupDirectory)); len(paths) > 0 {
		t.Errorf("the backup of the live meeting has the rewind segments %q, expected none", paths)
	}
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.WaitUntil(t, "the end has removed the rewind segments", func() bool { return !hasRewindSegments() })
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	video, _ := downloadReplay(t, newConsoleClient(t, meeting, cluster, 0, "attendee", "val"))
	for _, subject := range []string{"eve@example.com", "val"} {
		checkStatus(t, newConsoleClient(t, meeting, cluster, 0, "attendee", subject), http.MethodPost, playbackPath, `{"spans": [[-5, 1]]}`, http.StatusOK)
	}
	return video
}

// checkFilesAreClaimed ignores hidden files, which are locks, keys and unfinished writes, and which no backup copies.
func checkFilesAreClaimed(t *testing.T, kinds []storedKind, files fs.FS) {
	t.Helper()
	testutil.CheckNoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		isClaimed := func(kind storedKind) bool {
			return slices.ContainsFunc(kind.patterns, func(pattern string) bool { isMatch, _ := filepath.Match(pattern, path); return isMatch })
		}
		if err == nil && !entry.IsDir() && entry.Name()[0] != '.' && !slices.ContainsFunc(kinds, isClaimed) {
			t.Errorf("the data directory has %s, expected only files of a kind in listStoredKinds", path)
		}
		return err
	}))
}
