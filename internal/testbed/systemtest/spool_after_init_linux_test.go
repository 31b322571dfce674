package systemtest_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSpoolIsResentAfterAllKeysAreReplaced(t *testing.T) {
	t.Parallel()
	const resendTimeout = 10 * time.Second
	original, cluster := writeLoopbackMeeting(t, 2)
	spoolRoot, dataDirectory := t.TempDir(), original.getDataDirectory("lab-1")
	startSpeaker := func(current *meeting) *process {
		return startProcess(t, nil, "speaker", "--synthetic", "--data-directory", spoolRoot, current.issueLink(t, "speaker", "speaker"))
	}
	servers, speaker := startServers(t, original, cluster), startSpeaker(original)
	testutil.WaitUntil(t, "lab-1 has chunks", func() bool { return len(readStoredChunks(t, "q1", dataDirectory)) > 0 })
	time.Sleep(2 * time.Second)
	killProcesses(t, servers...)
	time.Sleep(2 * time.Second) // Only the spool has this media.
	killProcesses(t, speaker)
	spoolPaths, err := filepath.Glob(filepath.Join(spoolRoot, "*", "spool-*.seg"))
	testutil.CheckNoError(t, err)
	segmentDirectory := t.TempDir()
	for index, path := range spoolPaths {
		name := segment.FileName{Meeting: segment.GetMeetingID("q1"), Sequence: uint32(index), Type: segment.SegmentFile}
		testutil.CheckNoError(t, os.Link(path, filepath.Join(segmentDirectory, name.String())))
	}
	spooledChunks := readStoredChunks(t, "q1", segmentDirectory)

	other, otherCluster := writeLoopbackMeeting(t, 2)
	startServers(t, other, otherCluster)
	speaker = startSpeaker(other)
	speaker.waitForLog(t, "has other keys, and is not resent")
	killProcesses(t, speaker)

	replaced, _ := replaceKeys(t, cluster)
	for index, server := range cluster.Servers {
		replaced.startServer(t, nil, index, "--data-directory", original.getDataDirectory(server.Name))
	}
	for _, serverURL := range cluster.Deployment.GetServerURLs() {
		waitForServer(t, serverURL)
	}
	startSpeaker(replaced)
	for deadline := time.Now().Add(resendTimeout); ; time.Sleep(200 * time.Millisecond) {
		missingChunks := spooledChunks.GetDifference(readStoredChunks(t, "q1", dataDirectory))
		if len(missingChunks) == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("lab-1 lacks the spooled chunks %v after %v, expected none", missingChunks, resendTimeout)
		}
	}
}
