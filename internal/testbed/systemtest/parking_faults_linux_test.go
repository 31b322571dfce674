package systemtest_test

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestNeitherAnOldDiskNorAResumptionUndoesARemovalOfData(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	deployment, cluster := startParkedDeployment(t, 1, 2)
	labCluster, labNames := *cluster, []string{"lab-1", "lab-2"}
	labCluster.Servers, deployment.region = cluster.Servers[:2], "lab"
	storeEveryKind(t, deployment.meeting, &labCluster)
	oldRoot, viewer := t.TempDir(), deployment.issueClient("home-1", "attendee", "val")
	for _, name := range labNames {
		deployment.stopNamedServer(name)
	}
	runCommand(t, "", "cp", "-a", filepath.Join(deployment.directory, initialFileName), oldRoot)
	runCommand(t, "", "mkdir", filepath.Join(oldRoot, "servers"))
	for _, name := range labNames {
		runCommand(t, "", "cp", "-a", filepath.Dir(deployment.configPaths[name]), filepath.Join(oldRoot, "servers"))
		deployment.startNamedServer(name)
	}
	deployment.startCommand("park", "home").expectExit(t, 0, "Parked: lab.")
	deployment.releaseParkedServers()

	checkStatus(t, viewer, http.MethodGet, "meeting", "", http.StatusOK)
	speakerLink := deployment.issueLink(t, "speaker", "late")
	startProcess(t, nil, "speaker", "--synthetic", "--data-directory", t.TempDir(), speakerLink).expectExit(t, 1, "region lab is parked")
	checkStatus(t, deployment.issueClient("home-1", "speaker", "late"), http.MethodGet, "meeting", "", http.StatusServiceUnavailable)
	deployment.startCommand("add-server", "lab", "127.0.0.1").expectExit(t, 1, "region lab is parked")
	deployment.startCommand("park", "--cancel").expectExit(t, 1, "parked already")
	deployment.runOperatorCommand("", "erase", "eve@example.com")
	deployment.runOperatorCommand("", "erase", "attendee-1")
	for _, name := range deployment.homeNames {
		if deployment.hasFileWithText(name, "eve@example.com") || deployment.hasFileWithText(name, "attendee-1") {
			t.Errorf("a file of %s names an erased person, expected none", name)
		}
	}
	checkStatus(t, deployment.issueClient("home-1", "producer", "ann"), http.MethodDelete, replayPath, "", http.StatusOK)
	waitForStatus(t, viewer, playbackPath, http.StatusNotFound)
	deployment.runOperatorCommand("", "recording", "delete", "--meeting", "q1", "--yes")
	deployment.runOperatorCommand("", "revoke", "--operator", "mallory")

	// The disks from before the parking, with the files of that time, and then again while the home region is down.
	startOldServers := func() (servers []*process) {
		for _, name := range labNames {
			servers = append(servers, startProcess(t, nil, "server", "--config", config.GetServerConfigPath(oldRoot, name)))
		}
		return servers
	}
	for _, server := range startOldServers() {
		server.expectExit(t, 0, "its region was parked")
	}
	deployment.startCommand("resume", "--region=lab="+strings.Join(listNewHosts(2), ","), "--cells=1").expectExit(t, 0, "secret keys")
	for _, name := range deployment.homeNames {
		deployment.stopNamedServer(name)
	}
	for _, server := range startOldServers() {
		server.expectExit(t, 0, "its region was parked")
	}
	checkResumptionWithoutHome(t, deployment)
}

// checkResumptionWithoutHome boots the new servers while the home region is down. Their two empty disks prove nothing.
func checkResumptionWithoutHome(t *testing.T, deployment *parkedDeployment) {
	newNames := deployment.bootNewServers()
	for index, name := range newNames {
		deployment.servers[name].waitForLog(t, "server admits nobody") // A region that was never parked has started long before.
		response, err := http.Head(deployment.loadDeployment().GetServerURLs()[index] + daemon.ReadinessPath)
		if testutil.CheckNoError(t, err); response.Body.Close() != nil || response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the readiness of %s is %d while the home region is down, expected 503", name, response.StatusCode)
		}
	}
	for _, name := range deployment.homeNames {
		deployment.startNamedServer(name)
	}
	deployment.startCommand("check").expectExit(t, 0, newNames[0]+" has caught up")
	checkStatus(t, deployment.issueClient(newNames[0], "operator", "mallory"), http.MethodGet, "console/session", "", http.StatusForbidden)
	for name := range deployment.servers {
		files := os.DirFS(deployment.getServerDirectory(name))
		testutil.WaitUntil(t, name+" has the deletion", func() bool { return archive.IsMeetingDeleted(files, "q1") })
		for _, pattern := range []string{"rec-*.seg", "replays/*/*"} {
			if paths, _ := fs.Glob(files, pattern); len(paths) > 0 {
				t.Errorf("%s has %q after the deletion, expected no such file", name, paths)
			}
		}
		host := meeting{directory: filepath.Join(deployment.configPaths[name], "../../..")}
		for _, text := range []string{"eve@example.com", "attendee-1", storedQuestion} {
			if host.hasFileWithText(name, text) {
				t.Errorf("a file of %s has %q, which is erased or deleted, expected none", name, text)
			}
		}
	}

	// A resumed region that has caught up once restarts without the home region.
	testutil.WaitUntil(t, "the new disks are current", func() bool {
		_, err := os.Stat(filepath.Join(deployment.getServerDirectory(newNames[0]), "disk-current"))
		return err == nil
	})
	for name := range deployment.servers {
		deployment.stopNamedServer(name)
	}
	for _, name := range newNames {
		deployment.startNamedServer(name)
	}
	waitForServer(t, deployment.loadDeployment().GetServerURLs()[1])
}

func TestUnfinishedParkingConfirmsNoNewDataAndCanBeCanceled(t *testing.T) {
	t.Parallel()
	deployment, _ := startParkedDeployment(t, 1, 2)
	deployment.region = "lab"
	producer, asker := deployment.issueClient("home-1", "producer", "ann"), deployment.issueClient("lab-1", "attendee", "val")
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	deployment.stopNamedServer("lab-2")
	deployment.startCommand("park", "home", "--timeout=1ms").expectExit(t, 1, "nothing was changed")
	deployment.startNamedServer("lab-2")

	// A command that was killed after its first write. The next run tells the servers, and gives up before they have reopened.
	directory, err := config.OpenDirectory(deployment.directory)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, directory.SetParkingTarget("home"))
	deployment.stopNamedServer("home-2")
	deployment.startCommand("park", "home", "--timeout=1ms").expectExit(t, 1, "keep all hosts")
	deployment.startCommand("park", "lab").expectExit(t, 1, "in progress")
	deployment.startCommand("resume").expectExit(t, 1, "unfinished")
	deployment.startNamedServer("home-2") // It learns of the parking from the others.
	for name := range deployment.servers {
		operator := deployment.issueClient(name, "operator", "olga")
		testutil.WaitUntil(t, name+" runs the parking", func() bool {
			status, err := operator.FetchMembershipStatus(t.Context())
			return err == nil && status.Generation == 1 && status.Obstacle == ""
		})
	}
	const question = `{"text": "Is this refused?", "nonce": "0123456789abcdef"}`
	checkStatus(t, asker, http.MethodPost, "audience/questions", question, http.StatusServiceUnavailable)
	if _, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive}); err == nil || !strings.Contains(err.Error(), "being parked") {
		t.Errorf("go_live returned %v, expected a refusal that names the parking", err)
	}
	checkStatus(t, asker, http.MethodPut, "membership", `{"deployment_file": "", "signature": ""}`, http.StatusForbidden)
	membershipPath := filepath.Join(deployment.getServerDirectory("lab-1"), config.MembershipFileName)
	testutil.CheckNoError(t, os.Truncate(membershipPath, 10))
	testutil.WaitUntil(t, "the membership is repaired", func() bool { info, err := os.Stat(membershipPath); return err == nil && info.Size() > 10 })

	deployment.startCommand("park", "--cancel").expectExit(t, 0, "all servers accept data")
	_, err = submitText(t.Context(), asker, http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: "Is this stored?", Nonce: "0123456789abcdef"})
	testutil.CheckNoError(t, err)
	submitActions(t, producer, control.Action{Kind: control.GoLive})
	deployment.startCommand("park", "home").expectExit(t, 1, "live meeting")
}

func TestThreeCommandsGiveACheckedDeploymentOf18Servers(t *testing.T) {
	directory, hosts := t.TempDir(), listNewHosts(18)
	arguments := []string{executable, "init", directory, "--cells=1"}
	for index, region := range []string{"a", "b", "c", "d", "e", "f"} {
		arguments = append(arguments, "--region="+region+"="+strings.Join(hosts[3*index:3*index+3], ","))
	}
	runCommand(t, "", arguments...)
	runCommand(t, "", executable, "deployment", "resume", directory)
	entries, err := os.ReadDir(filepath.Join(directory, "servers"))
	testutil.CheckNoError(t, err)
	for _, entry := range entries {
		startProcess(t, nil, "server", "--config", bootHost(t, directory, entry.Name()))
	}
	if output := runCommand(t, "", executable, "deployment", "check", directory); strings.Count(output, "has caught up") != 18 {
		t.Errorf("the check printed %s, expected 18 servers that have caught up", output)
	}
}

func TestParkingFinishesWhileASpeakerPublishesInALeavingRegion(t *testing.T) {
	t.Parallel()
	deployment, cluster := startParkedDeployment(t, 1, 2)
	deployment.region = "lab"
	deployment.startSpeaker(t, nil)
	testutil.WaitUntil(t, "the sound check is recorded", func() bool { return readServerMetric(t, cluster, 0, "meshrelay_recording_stored_bytes") > 10_000 })
	deployment.startCommand("park", "home").expectExit(t, 0, "Parked: lab.")
	for _, name := range deployment.releaseParkedServers() {
		for _, homeName := range deployment.homeNames {
			moved := readStoredChunks(t, "q1", deployment.getServerDirectory(homeName))
			if lacked := readStoredChunks(t, "q1", deployment.getServerDirectory(name)).GetDifference(moved); len(moved) == 0 || len(lacked) > 0 {
				t.Errorf("%s has the chunks %v and lacks %v of %s, expected all of them", homeName, moved, lacked, name)
			}
		}
	}
}

func TestParkingHidesNoLossOfARegion(t *testing.T) {
	t.Parallel()
	deployment, _ := startParkedDeployment(t, 1, 2)
	deployment.runOperatorCommand("Created meeting", "meeting", "create", "q2")
	deployment.holdMeetingIn("q2", "lab")
	deployment.exportMeeting("q2")
	testutil.WaitUntil(t, "the home region has the seal of lab", func() bool {
		listing, err := archive.DirectorySource{Files: os.DirFS(deployment.getServerDirectory("home-1"))}.ListFiles(t.Context(), "q2")
		return err == nil && listing.Seal.HasRegion("lab")
	})
	killProcesses(t, deployment.servers["lab-1"], deployment.servers["lab-2"])
	for _, name := range []string{"lab-1", "lab-2"} {
		testutil.CheckNoError(t, os.RemoveAll(deployment.getServerDirectory(name)))
		deployment.startNamedServer(name)
	}
	deployment.startCommand("park", "home").expectExit(t, 0, "Parked: lab.")
	deployment.region = "home"
	newCommandRunner(t, deployment.meeting, "recording")(1, "are missing", "export", "--meeting", "q2", "--out", t.TempDir(), "--no-mp4", "--raw-chunks")
	startProcess(t, nil, "recording", "backup", "--config", deployment.configPaths["home-1"], "--out", t.TempDir()).expectExit(t, 1, "acknowledged chunks")
}

func TestHomeBackupIsUnverifiedIfAParkedRegionLostAllDisksDuringTheMeeting(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	deployment, cluster := startParkedDeployment(t, 1, 2)
	labProducer, homeProducer := deployment.issueClient("lab-1", "producer", "ann"), deployment.issueClient("home-1", "producer", "ann")
	submitActions(t, labProducer, control.Action{Kind: control.GoLive})
	testutil.WaitUntil(t, "the home region has the command of lab", func() bool {
		data, _ := os.ReadFile(filepath.Join(deployment.getServerDirectory("home-1"), control.GetFileName("q1"))) // It can be absent at first.
		file, _ := control.ParseFile(data)
		return slices.ContainsFunc(file.Entries, func(entry control.Entry) bool { return entry.Kind == control.GoLive })
	})
	killProcesses(t, deployment.servers["lab-1"], deployment.servers["lab-2"])
	for _, name := range []string{"lab-1", "lab-2"} {
		testutil.CheckNoError(t, os.RemoveAll(deployment.getServerDirectory(name)))
		deployment.startNamedServer(name)
	}
	deployment.waitForAllServers()
	cluster.Agent.Region = "home"
	recordClips(t, deployment.meeting, cluster, homeProducer, time.Second)
	submitActions(t, homeProducer, control.Action{Kind: control.EndMeeting})
	deployment.startCommand("park", "home").expectExit(t, 0, "Parked: lab.")
	startProcess(t, nil, "recording", "backup", "--config", deployment.configPaths["home-1"], "--out", t.TempDir()).expectExit(t, 3, "region lab lost all its disks")
}
