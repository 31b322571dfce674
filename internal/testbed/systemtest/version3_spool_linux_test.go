package systemtest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestVersion3SpoolIsResentAndExportedWhole(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version3-spool")
	for index := 1; index <= 3; index++ { // A server of a live meeting runs this copy of the deployment.
		name := fmt.Sprintf("deployment/servers/europe-%d/data/.running-deployment.yaml", index)
		testutil.CheckNoError(t, os.WriteFile(files.getPath(name), []byte(files.readText(name)), 0o600))
	}
	unsavedCount, offlineCount := files.countUnsavedAudioChunks()
	if offlineCount < 100 || unsavedCount-offlineCount < 50 {
		t.Fatalf("setup: the spool has %d unsaved audio chunks, %d of them offline; expected at least 100 offline and 50 others", unsavedCount, offlineCount)
	}
	servers := files.startServers()
	speaker := files.startParticipants()
	link := files.readText("operator.link")
	runCommand(t, "", executable, "meeting", "end", "all-hands", link)
	acceptLoss(t, "all-hands", "speaker@example.com", link) // The released program was killed on air.
	startProcess(t, nil, "recording", "export", "--meeting=all-hands", "--no-mp4", "--out", files.getPath("online"), link).expectExit(t, 0, "has accepted that loss")
	files.checkExport("online", "export", true)
	countPackets := func(directory string) int {
		return len(listPacketDigests(t, files.getPath(directory+"/speakers/Test_speaker.mkv"), "a"))
	}
	if actual, expected := countPackets("online"), countPackets("export")+unsavedCount; actual != expected {
		t.Errorf("the speaker's file has %d audio packets, expected %d", actual, expected)
	}
	checkNoLoggedErrors(t, append(servers, speaker))
}

// countUnsavedAudioChunks returns the number of audio chunks that only the spool has, and how many of those are of an offline epoch.
func (files *releasedFiles) countUnsavedAudioChunks() (unsavedCount, offlineCount int) {
	stored := readStoredChunks(files.t, "all-hands", files.getPath("deployment/servers/europe-1/data"))
	for _, server := range []string{"europe-2", "europe-3"} {
		stored.AddSet(readStoredChunks(files.t, "all-hands", files.getPath("deployment/servers/"+server+"/data")))
	}
	paths, _ := filepath.Glob(files.getPath("spool/*/*.seg")) // The pattern is valid.
	for _, path := range paths {
		data, err := os.ReadFile(path)
		testutil.CheckNoError(files.t, err)
		contents, err := segment.ScanFile(data)
		testutil.CheckNoError(files.t, err)
		for stream := range contents.GetChunkSet().GetDifference(stored).IterateCounters() {
			if stream.Kind != media.Audio {
				continue
			}
			if unsavedCount++; stream.Epoch.IsOffline() {
				offlineCount++
			}
		}
	}
	return unsavedCount, offlineCount
}
