package systemtest_test

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/cloudinit"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	parkingSeed      = flag.Uint64("parking.seed", 1, "first seed of TestParkingAndResumingLoseNothing")
	parkingSeedCount = flag.Uint64("parking.seeds", 1, "number of seeds of TestParkingAndResumingLoseNothing; an even seed has three servers in each region")
)

// initialFileName is the first servers' copy of the deployment file, which no command changes.
const initialFileName = "initial.yaml"

// parkedDeployment has the regions lab, which is parked, and home.
type parkedDeployment struct {
	*meeting
	t      *testing.T
	random *rand.Rand
	// servers and configPaths are by the server's name.
	servers     map[string]*process
	configPaths map[string]string
	homeNames   []string
	// losesNextDisk makes the next interruptCommand also empty the disk of its server.
	losesNextDisk bool
}

func startParkedDeployment(t *testing.T, seed uint64, serverCount int) (*parkedDeployment, *config.Cluster) {
	t.Helper()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "home"}, serverCount, requireProducer, func(cluster *config.Cluster) {
		cluster.Deployment.Settings.Rewind.Enabled = true // Its segments are a kind of stored data.
		for index := range cluster.Servers {
			cluster.Servers[index].DeploymentFile = "../../" + initialFileName
		}
	})
	runCommand(t, "", "cp", filepath.Join(meeting.directory, config.DeploymentFileName), filepath.Join(meeting.directory, initialFileName))
	deployment := &parkedDeployment{meeting: meeting, t: t, random: rand.New(rand.NewPCG(seed, 0)), servers: map[string]*process{}, configPaths: map[string]string{}}
	for _, server := range cluster.Servers {
		deployment.configPaths[server.Name] = config.GetServerConfigPath(meeting.directory, server.Name)
		if deployment.startNamedServer(server.Name); server.ID.Region == 1 {
			deployment.homeNames = append(deployment.homeNames, server.Name)
		}
	}
	deployment.waitForAllServers()
	return deployment, cluster
}

func (deployment *parkedDeployment) startNamedServer(name string) {
	deployment.servers[name] = startProcess(deployment.t, nil, "server", "--config", deployment.configPaths[name])
}

func (deployment *parkedDeployment) getServerDirectory(name string) string {
	return filepath.Join(filepath.Dir(deployment.configPaths[name]), "data")
}

func (deployment *parkedDeployment) stopNamedServer(name string) {
	_ = deployment.servers[name].command.Process.Kill() // A parked server has exited.
	<-deployment.servers[name].exited
}

func (deployment *parkedDeployment) loadDeployment() *config.Deployment {
	directory, err := config.OpenDirectory(deployment.directory)
	testutil.CheckNoError(deployment.t, err)
	return directory.Deployment
}

func (deployment *parkedDeployment) waitForAllServers() {
	for _, serverURL := range deployment.loadDeployment().GetServerURLs() {
		waitForServer(deployment.t, serverURL)
	}
}

func (deployment *parkedDeployment) startCommand(subcommand string, arguments ...string) *process {
	return startProcess(deployment.t, nil, append([]string{"deployment", subcommand, deployment.directory}, arguments...)...)
}

// issueClient returns a client of the server with name, with a new link of the meeting and the region.
func (deployment *parkedDeployment) issueClient(name, role, subject string) console.Client {
	link, err := config.ParseLink(deployment.issueLink(deployment.t, role, subject))
	testutil.CheckNoError(deployment.t, err)
	source := deployment.loadDeployment()
	id, _ := source.FindServer(name)
	return console.Client{HTTPClient: http.DefaultClient, ServerURL: source.GetServer(id).URL, Token: link.Token}
}

// runOperatorCommand runs a command with an operator's link of the home region.
func (deployment *parkedDeployment) runOperatorCommand(fragment string, arguments ...string) {
	deployment.t.Helper()
	link := issueLink(deployment.t, deployment.directory, "operator", "olga", "--region=home")
	startProcess(deployment.t, []string{"env", "MESHRELAY_LINK=" + link}, arguments...).expectExit(deployment.t, 0, fragment)
}

// interruptCommand kills a run of the command and a random server, within maxDelay after isReached is true or the command has exited.
func (deployment *parkedDeployment) interruptCommand(isReached func(log string) bool, maxDelay time.Duration, subcommand string, arguments ...string) {
	command := deployment.startCommand(subcommand, arguments...)
	testutil.WaitUntil(deployment.t, "the command has reached the step", func() bool {
		select {
		case <-command.exited:
			return true
		default:
			return isReached(command.readLog(deployment.t))
		}
	})
	delay, names := time.Duration(deployment.random.Int64N(int64(maxDelay))), slices.Sorted(maps.Keys(deployment.servers))
	name := names[deployment.random.IntN(len(names))]
	time.Sleep(delay)
	_ = command.command.Process.Kill() // It can have finished.
	<-command.exited
	if deployment.stopNamedServer(name); deployment.losesNextDisk {
		testutil.CheckNoError(deployment.t, os.RemoveAll(deployment.getServerDirectory(name)))
	}
	deployment.losesNextDisk = false
	deployment.startNamedServer(name)
	deployment.t.Logf("killed %s and %s after %v and the output %q", subcommand, name, delay, command.readLog(deployment.t))
}

// holdMeetingIn starts and ends the meeting name, with a speaker and an attendee in each of regions.
func (deployment *parkedDeployment) holdMeetingIn(name string, regions ...string) {
	t := deployment.t
	deployment.runOperatorCommand("", "meeting", "start", name)
	deployment.name, deployment.region = name, "home"
	for _, server := range slices.Sorted(maps.Keys(deployment.servers)) {
		waitForStatus(t, deployment.issueClient(server, "producer", "ann"), "console/session", http.StatusOK)
	}
	producer := deployment.issueClient("home-1", "producer", "ann")
	var speakers, attendees []*process
	for _, deployment.region = range regions {
		subject := "speaker-" + deployment.region
		speakers = append(speakers, startProcess(t, nil, "speaker", "--synthetic", "--data-directory", t.TempDir(), deployment.issueLink(t, "speaker", subject)))
		attendees = append(attendees, deployment.startAttendee(t, nil))
		submitActions(t, producer, control.Action{Kind: control.MoveOnStage, Subject: subject})
	}
	submitActions(t, producer, control.Action{Kind: control.GoLive})
	for _, attendee := range attendees {
		attendee.waitForPlayout(t)
	}
	for index, speaker := range speakers {
		submitActions(t, producer, control.Action{Kind: control.MoveBackstage, Subject: "speaker-" + regions[index]})
		speaker.sendTermination(t)
		speaker.expectExit(t, 0, "")
	}
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	killProcesses(t, attendees...)
}

// exportMeeting expects a complete export, and returns the contents of its chunks, captions and questions by path.
func (deployment *parkedDeployment) exportMeeting(name string) map[string][]byte {
	deployment.t.Helper()
	output, files := deployment.t.TempDir(), map[string][]byte{}
	deployment.runOperatorCommand("", "recording", "export", "--meeting", name, "--out", output, "--no-mp4", "--raw-chunks")
	for path, data := range readDirectory(deployment.t, output) {
		switch path = strings.TrimPrefix(path, output); filepath.Ext(path) {
		case ".json": // The summary names the servers.
		case ".seg": // Each has a random salt.
			contents, err := segment.ScanFile(data)
			testutil.CheckNoError(deployment.t, err)
			for _, chunk := range contents.Chunks {
				files[fmt.Sprint(path, "/", chunk.Counter)] = chunk.Body
			}
		default:
			files[path] = data
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(files)), func(path string) bool { return strings.HasPrefix(path, "/chunks/") }) {
		deployment.t.Fatalf("the export of %s has no chunks, expected the speakers'", name)
	}
	return files
}

func (deployment *parkedDeployment) checkExports(step string, expected map[string]map[string][]byte) {
	deployment.t.Helper()
	for name, files := range expected {
		actual := deployment.exportMeeting(name)
		if len(actual) != len(files) {
			deployment.t.Errorf("the export of %s %s has %d files and chunks, expected the earlier %d", name, step, len(actual), len(files))
		}
		for path, data := range files {
			if !bytes.Equal(actual[path], data) {
				deployment.t.Fatalf("%s of %s %s has %d bytes, expected the same %d as before", path, name, step, len(actual[path]), len(data))
			}
		}
	}
}

// backUpServer expects a complete backup.
func (deployment *parkedDeployment) backUpServer(name string) string {
	directory := deployment.t.TempDir()
	runCommand(deployment.t, "", executable, "recording", "backup", "--config", deployment.configPaths[name], "--out", directory)
	return directory
}

// listNewHosts returns loopback addresses that no other test uses.
func listNewHosts(count int) (hosts []string) {
	network := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256))
	for index := range count {
		hosts = append(hosts, fmt.Sprint(network, index+1))
	}
	return hosts
}

// bootHost writes the files of the server's cloud-init file under a new root, and returns the path of its server.yaml there.
func bootHost(t *testing.T, directory, name string) string {
	t.Helper()
	path, root := filepath.Join(directory, "servers", name, cloudinit.FileName), t.TempDir()
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("%s has the status %v and the error %v, expected the mode 0600", path, info, err)
	}
	var userData struct {
		Files []struct{ Path, Content string } `yaml:"write_files"`
	}
	testutil.CheckNoError(t, yaml.Unmarshal([]byte(runCommand(t, "", "cat", path)), &userData))
	for _, file := range userData.Files {
		reader, err := gzip.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(file.Content)))
		testutil.CheckNoError(t, err)
		data, err := io.ReadAll(reader)
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, os.MkdirAll(filepath.Dir(root+file.Path), 0o755))
		testutil.CheckNoError(t, os.WriteFile(root+file.Path, data, 0o640))
	}
	return config.GetServerConfigPath(root+"/etc/meshrelay", name)
}

// bootNewServers starts the servers of lab from their cloud-init files, and returns their names.
func (deployment *parkedDeployment) bootNewServers() (names []string) {
	for _, server := range deployment.loadDeployment().Regions[0].Servers {
		deployment.configPaths[server.Name], names = bootHost(deployment.t, deployment.directory, server.Name), append(names, server.Name)
		deployment.startNamedServer(server.Name)
	}
	return names
}

// releaseParkedServers expects the servers outside the home region to stop, and returns their names.
func (deployment *parkedDeployment) releaseParkedServers() (names []string) {
	for name, server := range deployment.servers {
		if !slices.Contains(deployment.homeNames, name) {
			server.expectExit(deployment.t, 0, "its region was parked")
			delete(deployment.servers, name)
			names = append(names, name)
		}
	}
	return names
}

func containsText(fragment string) func(log string) bool {
	return func(log string) bool { return strings.Contains(log, fragment) }
}

func TestParkingAndResumingLoseNothing(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	for seed := *parkingSeed; seed < *parkingSeed+*parkingSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			parkAndResume(t, seed, 3-int(seed%2))
		})
	}
}

func parkAndResume(t *testing.T, seed uint64, serverCount int) {
	deployment, cluster := startParkedDeployment(t, seed, serverCount)
	labCluster := *cluster
	labCluster.Servers, deployment.region = cluster.Servers[:serverCount], "lab"
	video, viewer := storeEveryKind(t, deployment.meeting, &labCluster), deployment.issueClient("home-1", "attendee", "val")
	for _, name := range []string{"q2", "q3", "q4"} {
		deployment.runOperatorCommand("Created meeting", "meeting", "create", name)
	}
	deployment.holdMeetingIn("q2", "lab", "home")
	exports := map[string]map[string][]byte{"q1": deployment.exportMeeting("q1"), "q2": deployment.exportMeeting("q2")}
	listing, err := archive.DirectorySource{Files: os.DirFS(deployment.getServerDirectory("lab-1"))}.ListFiles(t.Context(), "q1")
	testutil.CheckNoError(t, err)
	kinds := append(listStoredKinds(t, listing.Seal.Chunks, video), storedKind{
		name: "membership", patterns: []string{config.MembershipFileName},
		hasData: matchFiles(config.MembershipFileName, func(data []byte) bool { _, err := cluster.Deployment.ParseMembership(data); return err == nil }),
	})
	hasAllKinds := func(files fs.FS) bool {
		return !slices.ContainsFunc(kinds, func(kind storedKind) bool { return kind.hasData != nil && !kind.hasData(files) })
	}

	deployment.interruptCommand(containsText("Closing"), 5*time.Second, "park", "home")
	deployment.losesNextDisk = true
	deployment.interruptCommand(containsText("is copying"), 50*time.Millisecond, "park", "home")
	deployment.interruptCommand(containsText("has all data"), time.Second, "park", "home")
	deployment.startCommand("park", "home").expectExit(t, 0, "Parked: lab.")
	for _, name := range deployment.releaseParkedServers() {
		testutil.CheckNoError(t, os.RemoveAll(deployment.getServerDirectory(name)))
	}
	for _, name := range deployment.homeNames {
		deployment.stopNamedServer(name)
	}
	for _, name := range deployment.homeNames {
		files := os.DirFS(deployment.getServerDirectory(name))
		if checkFilesAreClaimed(t, kinds, files); !hasAllKinds(files) {
			t.Errorf("the disk of %s lacks a kind of data after the parking, expected all", name)
		}
	}
	testutil.CheckNoError(t, os.RemoveAll(deployment.getServerDirectory("home-2")))
	for _, name := range deployment.homeNames {
		deployment.startNamedServer(name)
	}
	deployment.startCommand("check").expectExit(t, 0, "nobody can join in lab")
	testutil.WaitUntil(t, "the empty disk has all kinds of data", func() bool { return hasAllKinds(os.DirFS(deployment.getServerDirectory("home-2"))) })
	if actual, _ := downloadReplay(t, viewer); !bytes.Equal(actual, video) {
		t.Errorf("the replay has %d bytes after the parking, expected the earlier %d", len(actual), len(video))
	}
	deployment.checkExports("after the parking", exports)
	deployment.checkLabFigures("q2")
	if !hasAllKinds(os.DirFS(deployment.backUpServer("home-2"))) {
		t.Error("the backup of the parked deployment lacks a kind of data, expected all")
	}
	deployment.holdMeetingIn("q3", "home")
	exports["q3"] = deployment.exportMeeting("q3")
	deployment.name, deployment.region = "q4", "lab"
	invitation := deployment.issueLink(t, "attendee", "invited")

	hostsFlag := "--region=lab=" + strings.Join(listNewHosts(serverCount), ",")
	deployment.interruptCommand(containsText(""), 200*time.Millisecond, "resume", hostsFlag, "--cells=1")
	deployment.interruptCommand(containsText(cloudinit.FileName), 2*time.Second, "resume", hostsFlag, "--cells=1")
	deployment.startCommand("resume", hostsFlag, "--cells=1").expectExit(t, 0, "secret keys")
	newNames := deployment.bootNewServers()
	deployment.startCommand("check").expectExit(t, 0, newNames[0]+" has caught up")
	deployment.holdMeetingIn("q4", "lab", "home")
	startProcess(t, nil, "attendee", "--listen-http=127.0.0.1:0", invitation).waitForLog(t, `"region":"lab"`)
	deployment.exportMeeting("q4")
	deployment.checkExports("after the resumption", exports)
	deployment.checkLabFigures("q2")
	deployment.backUpServer(newNames[0])
	deployment.backUpServer("home-1")
	if actual, _ := downloadReplay(t, console.Client{HTTPClient: http.DefaultClient, ServerURL: deployment.loadDeployment().GetServerURLs()[0], Token: viewer.Token}); !bytes.Equal(actual, video) {
		t.Errorf("the replay has %d bytes on a new server, expected the earlier %d", len(actual), len(video))
	}
}

// checkLabFigures expects the report and the timeline of the meeting name to have the attendee of lab.
func (deployment *parkedDeployment) checkLabFigures(name string) {
	t, operator := deployment.t, deployment.issueClient("home-1", "operator", "olga")
	t.Helper()
	report, err := operator.FetchReport(t.Context(), statistics.Period{Meeting: name})
	testutil.CheckNoError(t, err)
	if len(report.Attendees) != 2 || len(report.Warnings) > 0 {
		t.Errorf("the report of %s has %d attendees and the warnings %q, expected one of each region and none", name, len(report.Attendees), report.Warnings)
	}
	var points []statistics.Point
	testutil.CheckNoError(t, operator.Call(t.Context(), http.MethodGet, "console/timeline?region=lab&meeting="+name, nil, &points))
	if !slices.ContainsFunc(points, func(point statistics.Point) bool { return point.AttendeeCount > 0 }) {
		t.Errorf("the timeline of lab in %s has %d points without an attendee, expected one", name, len(points))
	}
}
