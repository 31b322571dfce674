package promisetest_test

import (
	"flag"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/demo/localcluster"
	"example.com/meshrelay/internal/testutil"
)

const (
	meetingName               = "promises"
	regionCount, speakerCount = 2, 6
	serversPerRegion          = 3
)

var (
	isEnabled = flag.Bool("promises", false, "run a meeting with faults in real time, and check the promises")
	// The 25% ratio limits egress in the first region, and the floor in the second.
	attendeeCounts = [regionCount]int{80, 16}
)

// meetingRun is a meeting on loopback.
type meetingRun struct {
	t                     *testing.T
	executable, directory string
	cluster               *localcluster.Cluster
	deployment            *config.Deployment
	serverRegions         map[netip.AddrPort]int
	servers               [regionCount * serversPerRegion]*exec.Cmd
	speakers              [speakerCount]*runningSpeaker
	attendees             []runningAttendee
	record                meetingRecord
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -promises")
	}
	run := startCluster(t)
	spoolDirectory := t.TempDir()
	run.startClients(spoolDirectory)
	run.injectFaults(spoolDirectory)
	run.finishMeeting()
	check := checkRecord(&run.record)
	for _, figure := range check.figures {
		t.Log(figure)
	}
	for name, occurrences := range check.violations {
		t.Errorf("%d violations of %s, first: %q", len(occurrences), name, occurrences[:min(3, len(occurrences))])
	}
	checkCorruptionsAreDetected(t, &run.record, check)
}

func startCluster(t *testing.T) *meetingRun {
	run := &meetingRun{t: t, executable: filepath.Join(t.TempDir(), "meshrelay"), directory: t.TempDir(), serverRegions: map[netip.AddrPort]int{}}
	if output, err := exec.Command("go", "build", "-o", run.executable, "example.com/meshrelay/cmd/meshrelay").CombinedOutput(); err != nil {
		t.Fatalf("build meshrelay: %v\n%s", err, output)
	}
	var err error
	run.cluster, err = localcluster.Start(t.Context(), localcluster.Config{
		Executable: run.executable, Directory: run.directory, Meeting: meetingName, RegionNames: []string{"europe", "america"},
		ServersPerRegion: serversPerRegion, BackboneDelay: 40 * time.Millisecond, BackboneLoss: 0.005,
	})
	testutil.CheckNoError(t, err)
	t.Cleanup(run.cluster.Stop)
	run.deployment = run.cluster.Deployment
	for index, server := range run.cluster.Servers {
		// The cluster's processes cannot be paused or restarted, so the test replaces them with its own.
		run.cluster.Processes[index].Kill()
		run.startServers(index)
		t.Cleanup(func() { run.killServers(index) })
		run.serverRegions[run.deployment.GetServer(server.ID).CellAddresses[0]] = int(server.ID.Region)
	}
	time.Sleep(2 * time.Second)
	return run
}

func (run *meetingRun) startClients(spoolDirectory string) {
	originTime = time.Now()
	for index := range speakerCount {
		run.record.speakers = append(run.record.speakers, &speakerRecord{region: index % regionCount, captured: map[uint64]capturedFrame{}})
		run.startSpeaker(index, spoolDirectory)
	}
	for region, count := range attendeeCounts {
		for range count {
			run.startAttendee(region)
		}
	}
}

func sleepUntil(second float64) {
	time.Sleep(time.Duration(second*float64(time.Second)) - readTime())
}

// injectFaults loses one disk of each region, which is the most that promise 2 covers.
func (run *meetingRun) injectFaults(spoolDirectory string) {
	oldDisk := run.t.TempDir()
	sleepUntil(6)
	run.killServers(0, 3)
	testutil.CheckNoError(run.t, os.CopyFS(oldDisk, os.DirFS(run.getDataDirectory(0))))
	sleepUntil(9)
	run.startServers(0, 3)
	sleepUntil(13)
	for _, region := range []int{0, 0, 0, 0, 0, 0, 1, 1} {
		run.replaceBusiestAttendee(region)
	}
	sleepUntil(16) // Speaker 2 is talking.
	run.speakers[2].killProgram()
	run.startSpeaker(2, spoolDirectory)
	for index := range serversPerRegion {
		sleepUntil(17 + 2.5*float64(index))
		run.signalServers(syscall.SIGSTOP, index, serversPerRegion+index)
		time.Sleep(2 * time.Second)
		run.signalServers(syscall.SIGCONT, index, serversPerRegion+index)
	}
	sleepUntil(25) // Speaker 3 is talking, and loses its spool.
	run.speakers[3].killProgram()
	run.startSpeaker(3, run.t.TempDir())
	// The chunks of the next 4 s have exactly two copies, and then lose one.
	sleepUntil(28)
	run.killServers(2, 5)
	sleepUntil(32)
	run.killServers(0, 3)
	run.replaceDisk(0, oldDisk)
	run.replaceDisk(3, run.t.TempDir())
	sleepUntil(34)
	run.startServers(0, 2, 3, 5)
	// After this pause the servers of region 0 hold audio that is past its deadline.
	sleepUntil(41)
	run.signalServers(syscall.SIGSTOP, 0, 1, 2)
	sleepUntil(41.6)
	run.signalServers(syscall.SIGCONT, 0, 1, 2)
	// Full video now needs more egress than the cap allows: a third of region 0 receives nothing from
	// peers, and nobody in region 1 shares.
	sleepUntil(44)
	for index, client := range run.attendees {
		client.host.Call(func(now clock.Instant) {
			if client.record.region == 0 {
				client.record.isIsolated = index%3 == 0
			} else {
				client.machine.SetUploadLimit(now, -1)
			}
		})
	}
	sleepUntil(58)
}

// finishMeeting exports twice: from all servers, and without the two that held the only copies.
func (run *meetingRun) finishMeeting() {
	run.record.duration = readTime()
	for _, speaker := range run.speakers {
		speaker.stopSources()
	}
	time.Sleep(time.Second)
	for _, speaker := range run.speakers {
		speaker.killProgram()
	}
	for _, attendee := range run.attendees {
		attendee.host.Close()
	}
	for region := range regionCount {
		run.record.backboneBytes[region] = run.cluster.Backbone.GetWireBytes(region, 1-region)
	}
	run.exportRecording()
	run.killServers(1, 4)
	run.exportRecording()
}
