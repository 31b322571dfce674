package systemtest_test

import (
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// releasedFiles is a copy of testdata/VERSION, which testdata/write-VERSION.sh describes.
type releasedFiles struct {
	t         *testing.T
	directory string
	// network replaces the files' own loopback network, so that concurrent runs share no address.
	network string
}

func copyReleasedFiles(t *testing.T, version string) *releasedFiles {
	files := &releasedFiles{t: t, directory: t.TempDir(), network: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))}
	testutil.CheckNoError(t, os.CopyFS(files.directory, os.DirFS("testdata/"+version)))
	testutil.CheckNoError(t, os.WriteFile(files.getPath("deployment/deployment.yaml"), []byte(files.readText("deployment/deployment.yaml")),
		0o600))
	keyPaths, err := filepath.Glob(files.getPath("deployment/servers/*/server.key"))
	testutil.CheckNoError(t, err)
	for _, path := range append(keyPaths, files.getPath("deployment/authority.key")) {
		testutil.CheckNoError(t, os.Chmod(path, 0o600)) // Git does not keep this mode.
	}
	return files
}

func (files *releasedFiles) getPath(name string) string { return filepath.Join(files.directory, name) }

func (files *releasedFiles) readText(name string) string {
	data, err := os.ReadFile(files.getPath(name))
	testutil.CheckNoError(files.t, err)
	return strings.TrimSpace(strings.ReplaceAll(string(data), "127.0.77.", files.network))
}

// fetchAsProducer returns the body of a successful response of the first server, or "".
func (files *releasedFiles) fetchAsProducer(path string) string {
	_, token, _ := strings.Cut(files.readText("producer.link"), "#token=")
	response, err := httpapi.SendRequest(files.t.Context(), http.DefaultClient, http.MethodGet, "http://"+files.network+"1:7480"+path,
		token, nil)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.CheckNoError(files.t, err)
	return string(body)
}

func readStoredChunks(t testing.TB, meeting, directory string) (chunks ranges.Set) {
	testutil.CheckNoError(t, archive.ReadDirectories(t.Context(), meeting, []fs.FS{os.DirFS(directory)}, func(chunk media.Chunk) error {
		chunks.AddCounter(chunk.Stream, chunk.Counter)
		return nil
	}))
	return chunks
}

// listPacketDigests returns the digest of each packet of a file's video (v) or audio (a), without the silence in gaps.
func listPacketDigests(t *testing.T, path, streamType string) (digests []string) {
	const maxSilenceBytes = 8
	output := runCommand(t, "", testutil.FindProgram(t, "ffprobe"), "-v", "error", "-select_streams", streamType, "-show_data_hash", "md5",
		"-show_entries", "packet=size,data_hash", "-of", "csv=p=0", path)
	for line := range strings.FieldsSeq(output) {
		var sizeBytes int
		if _, err := fmt.Sscanf(line, "%d,", &sizeBytes); err == nil && sizeBytes > maxSilenceBytes {
			digests = append(digests, line)
		}
	}
	return digests
}

// startServers returns once the servers are reconciled, and serve the stored report of all-hands.
func (files *releasedFiles) startServers() []*process {
	t := files.t
	var servers []*process
	for index := range 3 {
		path := config.GetServerConfigPath(files.getPath("deployment"), fmt.Sprint("europe-", index+1))
		servers = append(servers, startProcess(t, nil, "server", "--config", path))
	}
	for _, server := range servers {
		server.waitForLog(t, "recording reconciled with all siblings")
	}
	for path, fragments := range map[string][]string{
		"report":               {"go_live", "mute_speaker", "move_backstage", "Questions follow", "removed@example.com"},
		"report/attendees.csv": {"attendee@example.com"},
	} {
		for _, fragment := range fragments {
			testutil.WaitUntil(t, path+" contains "+fragment, func() bool {
				return strings.Contains(files.fetchAsProducer(console.APIPathPrefix+path), fragment)
			})
		}
	}
	return servers
}

// startParticipants returns the speaker once it has resent its spool of all-hands, and the attendee has joined.
func (files *releasedFiles) startParticipants() *process {
	t := files.t
	spoolPaths, err := filepath.Glob(files.getPath("spool/all-hands-*/*.seg"))
	testutil.CheckNoError(t, err)
	var spooled ranges.Set
	for _, path := range spoolPaths {
		data, err := os.ReadFile(path)
		testutil.CheckNoError(t, err)
		contents, err := segment.ScanFile(data)
		testutil.CheckNoError(t, err)
		spooled.AddSet(contents.GetChunkSet())
	}
	dataDirectory := files.getPath("deployment/servers/europe-1/data")
	if count := spooled.GetDifference(readStoredChunks(t, "all-hands", dataDirectory)).GetCounterCount(); count < 100 {
		t.Fatalf("setup: the spool has %d chunks that the server lacks, expected at least 100", count)
	}
	speaker := startProcess(t, nil, "speaker", "--listen-http=127.0.0.1:0", "--data-directory", files.getPath("spool"),
		files.readText("speaker.link"))
	testutil.WaitUntil(t, "the server holds the whole spool", func() bool {
		return len(spooled.GetDifference(readStoredChunks(t, "all-hands", dataDirectory))) == 0
	})
	attendee := startProcess(t, nil, "attendee", "--listen-http=127.0.0.1:0", files.readText("attendee.link"))
	testutil.WaitUntil(t, "the attendee has joined", func() bool { return attendee.readStatus(t).ServerBytes > 0 })
	return speaker
}

func checkNoLoggedErrors(t *testing.T, processes []*process) {
	for _, running := range processes {
		if log := running.readLog(t); strings.Contains(log, `"level":"ERROR"`) {
			t.Errorf("%q logged an error, expected none:\n%s", running.command.Args, log)
		}
	}
}

func TestFilesOfTheReleasedProgramOpenWhole(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version1")
	offline := []string{"recording", "export", "--meeting=all-hands", "--no-mp4", "--out", files.getPath("offline")}
	for index := range 3 {
		offline = append(offline, "--data-directory", files.getPath(fmt.Sprintf("deployment/servers/europe-%d/data", index+1)))
	}
	// The meeting has not ended, and its speaker has more to resend, so the directories cannot prove that they are complete.
	offlineExport := startProcess(t, nil, offline...)
	offlineExport.expectExit(t, unverifiedExitCode, "has not sealed the meeting")
	if log := offlineExport.readLog(t); strings.Count(log, "Warning:") != 1 {
		t.Errorf("the offline export printed %s, expected only the warning about the seal", log)
	}

	servers := files.startServers()
	for _, subject := range []string{"attendee@example.com", "removed@example.com"} {
		runCommand(t, "", executable, "erase", subject, files.readText("operator.link"))
		if (&meeting{directory: files.getPath("deployment")}).hasFileWithText("europe-1", subject) {
			t.Errorf("a file names %s after its erasure, expected none", subject)
		}
	}

	speaker := files.startParticipants()
	onlineExport := startProcess(t, nil, "recording", "export", "--no-mp4", "--out", files.getPath("online"), files.readText("operator.link"))
	onlineExport.expectExit(t, unverifiedExitCode, "has not sealed the meeting")

	for name, oldName := range map[string]string{"programme.mkv": "programme.mkv", "speakers/Test_speaker.mkv": "speakers/speaker-1.mkv"} {
		for _, streamType := range []string{"v", "a"} {
			// The speaker stayed on stage to the end. The released export lacks the stopping servers' last second,
			// and the offline one the resent chunks.
			expected := listPacketDigests(t, files.getPath("export/"+oldName), streamType)
			for _, export := range []string{"offline", "online"} {
				actual := listPacketDigests(t, files.getPath(export+"/"+name), streamType)
				if len(expected) == 0 || len(actual) <= len(expected) || !slices.Equal(actual[:len(expected)], expected) {
					t.Fatalf("stream %s of %s/%s has %d packets, expected the %d of the previous export and then more",
						streamType, export, name, len(actual), len(expected))
				}
				expected = actual
			}
		}
	}
	checkNoLoggedErrors(t, append(servers, speaker))
}

func TestEndedMeetingOfTheReleasedProgramIsExportedWholeFromItsDirectories(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	arguments := []string{"recording", "export", "--meeting=all-hands", "--no-mp4", "--out", outputDirectory}
	for index := range 3 {
		arguments = append(arguments, "--data-directory", fmt.Sprint("testdata/version1-ended/europe-", index+1))
	}
	command := startProcess(t, nil, arguments...)
	command.expectExit(t, unverifiedExitCode, "has not sealed the meeting")
	if log := command.readLog(t); strings.Count(log, "Warning:") != 1 {
		t.Errorf("the export printed %s, expected only the warning about the seal", log)
	}
	for _, streamType := range []string{"v", "a"} {
		expected := listPacketDigests(t, "testdata/version1-ended/programme.mkv", streamType)
		actual := listPacketDigests(t, filepath.Join(outputDirectory, "programme.mkv"), streamType)
		if len(expected) == 0 || len(actual) < len(expected) || !slices.Equal(actual[:len(expected)], expected) {
			t.Errorf("stream %s has %d packets, expected the %d of the released program's export first", streamType, len(actual), len(expected))
		}
	}
}
