package systemtest_test

import (
	"bytes"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (meeting *meeting) getDataDirectory(name string) string {
	return filepath.Join(filepath.Dir(config.GetServerConfigPath(meeting.directory, name)), "data")
}

func readDirectory(t *testing.T, path string) map[string][]byte {
	contents := map[string][]byte{}
	testutil.CheckNoError(t, filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

// replaceKeys returns what `meshrelay init` writes for the same hosts as those of cluster.
func replaceKeys(t *testing.T, cluster *config.Cluster) (*meeting, *config.Cluster) {
	region := config.RegionSpec{Name: "lab"}
	for _, server := range cluster.Deployment.Regions[0].Servers {
		region.Servers = append(region.Servers, config.ServerSpec{URL: server.URL, IngestAddress: server.IngestAddress,
			CellAddresses: server.CellAddresses})
	}
	replaced, err := config.NewCluster(config.ClusterSpec{Meeting: cluster.Deployment.Meeting, Regions: []config.RegionSpec{region}})
	testutil.CheckNoError(t, err)
	for index := range replaced.Servers {
		replaced.Servers[index].Server = cluster.Servers[index].Server
	}
	written := &meeting{directory: t.TempDir()}
	testutil.CheckNoError(t, replaced.Write(written.directory))
	return written, replaced
}

// recordBriefly leaves the stopped servers of meeting with a recording, and returns the first one's data directory.
func recordBriefly(t *testing.T, meeting *meeting, cluster *config.Cluster) string {
	servers, speaker, directory := startServers(t, meeting, cluster), meeting.startSpeaker(t, nil), meeting.getDataDirectory("lab-1")
	testutil.WaitUntil(t, "the server has chunks", func() bool { return len(readStoredChunks(t, "q1", directory)) > 0 })
	killProcesses(t, append(servers, speaker)...)
	return directory
}

func TestDataDirectoryOfAnotherDeploymentIsRefused(t *testing.T) {
	t.Parallel()
	foreignMeeting, foreignCluster := writeLoopbackMeeting(t, 3)
	foreignDirectory := recordBriefly(t, foreignMeeting, foreignCluster)
	requireRefusal := func(meeting *meeting, directory, fragment string) {
		t.Helper()
		before := readDirectory(t, directory)
		meeting.startServer(t, nil, 0, "--data-directory", directory).expectExit(t, 1, fragment)
		if !maps.EqualFunc(readDirectory(t, directory), before, bytes.Equal) {
			t.Error("the refused directory has changed, expected it to be untouched")
		}
	}
	otherHosts, _ := writeLoopbackMeeting(t, 3)
	requireRefusal(otherHosts, foreignDirectory, "server lab-1 of deployment")
	released := copyReleasedFiles(t, "version1").getPath("deployment/servers/europe-1/data")
	requireRefusal(otherHosts, released, "server europe-1 of deployment unnamed")

	// Another deployment on the same hosts differs from a replacement of the keys only in its other servers.
	sameHosts, cluster := replaceKeys(t, foreignCluster)
	for index := 1; index < 3; index++ {
		sameHosts.startServer(t, nil, index).waitForLog(t, "server started")
	}
	requireRefusal(sameHosts, foreignDirectory, "2 other servers have another origin")
	identityPath := filepath.Join(released, segment.IdentityFileName)
	identity, err := os.ReadFile(identityPath)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(identityPath, bytes.ReplaceAll(identity, []byte("europe"), []byte("lab")), 0o600))
	requireRefusal(sameHosts, released, "2 other servers have another origin")
	testutil.CheckNoError(t, os.WriteFile(identityPath, make([]byte, len(identity)), 0o600))
	requireRefusal(sameHosts, released, "parse "+segment.IdentityFileName)

	export := startProcess(t, nil, "recording", "export", "--meeting=q1", "--out", t.TempDir(),
		"--data-directory", foreignDirectory, "--data-directory", sameHosts.getDataDirectory("lab-2"))
	export.expectExit(t, 1, "expected sources of one deployment")

	path := config.GetServerConfigPath(sameHosts.directory, "lab-1")
	runCommand(t, "", executable, "recording", "adopt", "--config", path, "--data-directory", foreignDirectory)
	sameHosts.startServer(t, nil, 0, "--data-directory", foreignDirectory)
	waitForReadiness(t, cluster, 0, http.StatusOK)
}

func TestDirectoryOfTheReleasedProgramWithAnotherRecordingIsRefused(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version1")
	startServer := func(name string) *process {
		return startProcess(t, nil, "server", "--config", config.GetServerConfigPath(files.getPath("deployment"), name))
	}
	for _, server := range []*process{startServer("europe-2"), startServer("europe-3")} {
		server.waitForLog(t, "server started")
	}
	for _, host := range []string{"2", "3"} {
		testutil.WaitUntil(t, "server "+host+" has recovered its recording", func() bool {
			return strings.Contains(fetchBody(t, "http://"+files.network+host+":7480"+archive.IdentityPath), `"epoch_digests":["`)
		})
	}
	name := segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.SegmentFile}.String()
	path := files.getPath("deployment/servers/europe-1/data/" + name)
	own, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	foreign := segment.EncodeFile(1, []media.Chunk{{Stream: media.StreamID{Speaker: 1, Epoch: 7}, Body: []byte("foreign")}})
	testutil.CheckNoError(t, os.WriteFile(path, foreign, 0o600))
	startServer("europe-1").expectExit(t, 1, "other servers have another origin")
	testutil.CheckNoError(t, os.WriteFile(path, own, 0o600))
	startServer("europe-1").waitForLog(t, "server started")
}

func TestSiblingsCompareTheMeetingThatAStartingServerNames(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version1")
	name := segment.FileName{Meeting: segment.GetMeetingID("next"), Type: segment.SegmentFile}.String()
	later := segment.EncodeFile(1, []media.Chunk{{Stream: media.StreamID{Speaker: 1, Epoch: 7}, Body: []byte("later")}})
	for _, server := range []string{"europe-2", "europe-3"} {
		testutil.CheckNoError(t, os.WriteFile(files.getPath("deployment/servers/"+server+"/data/"+name), later, 0o600))
	}
	upgraded := &meeting{directory: files.getPath("deployment")}
	const path = "deployment/deployment.yaml"
	original := files.readText(path)
	testutil.CheckNoError(t, os.WriteFile(files.getPath(path), []byte(strings.Replace(original, "meeting: all-hands", "meeting: next", 1)), 0o600))
	upgraded.startNamedServers(t, "server started", "europe-2", "europe-3")
	for _, host := range []string{"2", "3"} {
		testutil.WaitUntil(t, "server "+host+" has recovered its recordings", func() bool {
			address := "http://" + files.network + host + ":7480" + archive.IdentityPath
			return strings.Count(fetchBody(t, address)+fetchBody(t, address+"?meeting=all-hands"), `"epoch_digests":["`) == 2
		})
	}
	testutil.CheckNoError(t, os.WriteFile(files.getPath(path), []byte(original), 0o600))
	upgraded.startNamedServers(t, "server started", "europe-1")
}

func TestDataDirectoriesOutliveAReplacementOfTheKeys(t *testing.T) {
	t.Parallel()
	earlier, earlierCluster := writeLoopbackMeeting(t, 3)
	recorded := readStoredChunks(t, "q1", recordBriefly(t, earlier, earlierCluster))
	meeting, cluster := replaceKeys(t, earlierCluster)
	first := meeting.startServer(t, nil, 0, "--data-directory", earlier.getDataDirectory("lab-1"))
	first.waitForLog(t, "waiting for most of the region's servers")
	if strings.Contains(first.readLog(t), "server started") {
		t.Error("one server started alone on a directory of other keys, expected it to wait")
	}
	meeting.startServer(t, nil, 1, "--data-directory", earlier.getDataDirectory("lab-2"))
	meeting.startServer(t, nil, 2) // Its disk is new.
	for index := range cluster.Servers {
		waitForReadiness(t, cluster, index, http.StatusOK)
	}
	testutil.WaitUntil(t, "the new disk has the earlier recording", func() bool {
		return len(recorded.GetDifference(readStoredChunks(t, "q1", meeting.getDataDirectory("lab-3")))) == 0
	})
	startProcess(t, nil, "recording", "export", "--no-mp4", "--out", t.TempDir(),
		issueLink(t, meeting.directory, "operator", "operator")).expectExit(t, unverifiedExitCode, "has not sealed the meeting")
}

func TestDirectoryOfTheReleasedProgramIsRefusedAlsoIfItsServerStartsFirst(t *testing.T) {
	t.Parallel()
	foreign := copyReleasedFiles(t, "version1").getPath("deployment/servers/europe-1/data")
	identityPath := filepath.Join(foreign, segment.IdentityFileName)
	identity, err := os.ReadFile(identityPath)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(identityPath, bytes.ReplaceAll(identity, []byte("europe"), []byte("lab")), 0o600))
	before := readDirectory(t, foreign)
	meeting, _ := writeLoopbackMeeting(t, 3)
	first := meeting.startServer(t, nil, 0, "--data-directory", foreign)
	testutil.WaitUntil(t, "the first server has checked its directory", func() bool { return first.readLog(t) != "" })
	meeting.startServer(t, nil, 1)
	meeting.startServer(t, nil, 2)
	first.expectExit(t, 1, "other servers have another origin")
	if !maps.EqualFunc(readDirectory(t, foreign), before, bytes.Equal) {
		t.Error("the refused directory has changed, expected it to be untouched")
	}
}
