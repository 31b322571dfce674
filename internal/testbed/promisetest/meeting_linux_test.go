package promisetest_test

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	meetingName               = "promises"
	regionCount, speakerCount = 2, 6
	serversPerRegion          = 3
	// One more speaker talks all the time, and is never on stage.
	backstageSpeakerIndex = speakerCount
	removedSubject        = "removed"
)

var (
	isEnabled         = flag.Bool("promises", false, "run a meeting with faults in real time, and check the promises")
	udpBlockedPercent = flag.Int("promises.udp-blocked", 10, "percentage of the first region's attendees without UDP, in steps of 5")
	logsServers       = flag.Bool("promises.log", false, "print the servers' logs")
)

// workload is indexed by region. The 25% ratio limits egress in the first region, and the floor in the second.
type workload struct {
	attendeeCounts [regionCount]int
	// probeBurstCounts is the number of probes for each cell in each probeInterval. 32 ask for about 4 MB/s.
	probeBurstCounts [regionCount]int
	// reachesRatio is true if the first region must be near the 25%. With probes, the second must always be near its floor.
	reachesRatio bool
	// addedSeconds without a fault precede the last one. They do not raise what the faults may cost.
	addedSeconds float64
}

// meetingRun is a meeting on loopback.
type meetingRun struct {
	t                     *testing.T
	executable, directory string
	cluster               *localcluster.Cluster
	deployment            *config.Deployment
	serverRegions         map[netip.AddrPort]int
	servers               [regionCount * serversPerRegion]*exec.Cmd
	speakers              [speakerCount + 1]*runningSpeaker
	attendees             []runningAttendee
	probers               []*native.Host
	record                meetingRecord
	// hasClips makes speakers publish H.264 and Opus instead of random bytes, without the TCP fallback.
	hasClips bool
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	runMeeting(t, workload{attendeeCounts: [...]int{120, 16}})
}

// Probes use up whatever budget the attendees leave, so that any error in the second region's budget exceeds its floor.
func TestPromisesHoldUnderFaultsAtTheFloor(t *testing.T) {
	runMeeting(t, workload{attendeeCounts: [...]int{120, 16}, probeBurstCounts: [...]int{32, 16}})
}

// The cap of the first region is over five times its floor. Below four times, servers leave part of it unused. Each fault lowers
// the egress for seconds, so the windows near the cap need a time without one.
func TestPromisesHoldUnderFaultsAtALargerCap(t *testing.T) {
	runMeeting(t, workload{attendeeCounts: [...]int{220, 16}, probeBurstCounts: [...]int{48, 16}, reachesRatio: true, addedSeconds: 20})
}

func runMeeting(t *testing.T, load workload) {
	if !*isEnabled {
		t.Skip("needs -promises")
	}
	if !enterNamespace(t) {
		return
	}
	run := startCluster(t, nil)
	run.record.workload, run.record.hasProbers = load, load.probeBurstCounts[0] > 0
	spoolDirectory := t.TempDir()
	run.startClients(spoolDirectory)
	run.injectProcessFaults(spoolDirectory)
	run.injectNetworkFaults()
	run.finishMeeting()
	check := checkRecord(&run.record)
	check.reportResults(t)
	if t.Failed() {
		t.Log("timeline of region 0: " + check.formatTimeline(0))
	}
	checkCorruptionsAreDetected(t, &run.record, check)
}

// startCluster starts all servers. editCluster may be nil.
func startCluster(t *testing.T, editCluster func(cluster *config.Cluster)) *meetingRun {
	run := &meetingRun{t: t, executable: filepath.Join(t.TempDir(), "meshrelay"), directory: t.TempDir(), serverRegions: map[netip.AddrPort]int{}}
	if output, err := exec.Command("go", "build", "-o", run.executable, "example.com/meshrelay/cmd/meshrelay").CombinedOutput(); err != nil {
		t.Fatalf("build meshrelay: %v\n%s", err, output)
	}
	var err error
	run.cluster, err = localcluster.Start(t.Context(), localcluster.Config{
		Executable: run.executable, Directory: run.directory, Meeting: meetingName, RegionNames: []string{"europe", "america"},
		ServersPerRegion: serversPerRegion, BackboneDelay: 40 * time.Millisecond, BackboneLoss: 0.005, EditCluster: editCluster,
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
	logStalls(t)
	return run
}

func (run *meetingRun) startClients(spoolDirectory string) {
	originTime = time.Now()
	for index := range run.speakers {
		run.addSpeakerRecord()
		if index != backstageSpeakerIndex {
			run.startSpeaker(index, spoolDirectory)
		}
	}
	for region, count := range run.record.attendeeCounts {
		for index := range count {
			switch {
			case region == 0 && index%20 >= 20-*udpBlockedPercent/5:
				run.startAttendee(region, udpBlockedAttendee)
			case region == 0 && index%20 == 1:
				run.startAttendee(region, overstatingAttendee)
			default:
				run.startAttendee(region, ordinaryAttendee)
			}
		}
		if run.record.hasProbers {
			run.startProber(region)
		}
	}
}

func sleepUntil(second float64) {
	time.Sleep(time.Duration(second*float64(time.Second)) - readTime())
}

// injectProcessFaults loses one disk of each region, which is the most that promise 2 covers.
func (run *meetingRun) injectProcessFaults(spoolDirectory string) {
	oldDisk := run.t.TempDir()
	sleepUntil(6)
	run.killServers(0, 3)
	testutil.CheckNoError(run.t, os.CopyFS(oldDisk, os.DirFS(run.getDataDirectory(0))))
	sleepUntil(9)
	run.startServers(0, 3)
	// The old disk lacks these actions.
	run.applyAction(1, control.Action{Kind: control.MoveBackstage, Subject: fmt.Sprint("speaker-", backstageSpeakerIndex)})
	run.applyAction(4, control.Action{Kind: control.RevokeSubject, Text: removedSubject})
	sleepUntil(11)
	run.startSpeaker(backstageSpeakerIndex, spoolDirectory)
	for _, region := range []int{0, 0, 0, 1} {
		run.changeBusiestAttendee(region, func(record *attendeeRecord) { record.corruptsMedia = true })
	}
	sleepUntil(13)
	for _, region := range []int{0, 0, 0, 0, 0, 0, 1, 1} {
		run.changeBusiestAttendee(region, func(record *attendeeRecord) { record.isKilled, record.endTime = true, readTime() })
		run.startAttendee(region, ordinaryAttendee)
	}
	sleepUntil(16) // Speaker 2 is talking.
	run.restartSpeaker(2, spoolDirectory, 0)
	for index := range serversPerRegion {
		sleepUntil(17 + 2.5*float64(index))
		run.signalServers(syscall.SIGSTOP, index, serversPerRegion+index)
		time.Sleep(2 * time.Second)
		run.signalServers(syscall.SIGCONT, index, serversPerRegion+index)
	}
	sleepUntil(25) // Speaker 3 is talking, and loses its spool.
	run.restartSpeaker(3, run.t.TempDir(), 0)
	// The chunks of the next 4 s have exactly two copies, and then lose one.
	sleepUntil(28)
	run.killServers(2, 5)
	sleepUntil(32)
	run.killServers(0, 3)
	run.replaceDisk(0, oldDisk)
	run.replaceDisk(3, run.t.TempDir())
	sleepUntil(34)
	run.startServers(0, 2, 3, 5)
	for index := range 12 {
		time.Sleep(100 * time.Millisecond)
		run.startAttendee(index%regionCount, removedAttendee)
	}
	// After this pause the servers of region 0 hold audio that is past its deadline.
	sleepUntil(41)
	run.signalServers(syscall.SIGSTOP, 0, 1, 2)
	sleepUntil(41.6)
	run.signalServers(syscall.SIGCONT, 0, 1, 2)
}

func (run *meetingRun) injectNetworkFaults() {
	sleepUntil(44)
	run.setDropRules(run.matchServers(1, 4)...)
	sleepUntil(48)
	run.setDropRules()
	sleepUntil(51) // Speaker 1 is talking, and a second program starts with its token.
	run.restartSpeaker(1, run.t.TempDir(), 2*time.Second)
	// The turn passes from region 1 to region 0 during the partition.
	sleepUntil(54)
	run.record.partitionStart = readTime()
	run.setDropRules(run.matchBackbone()...)
	sleepUntil(59)
	run.setDropRules()
	run.record.partitionEnd = readTime()
	// A third of region 0 now receives nothing from peers, and nobody in region 1 shares.
	sleepUntil(66 + run.record.addedSeconds)
	for index, client := range run.attendees {
		client.host.Call(func(now clock.Instant) {
			if client.record.region == 0 {
				client.record.isIsolated = index%3 == 0
			} else {
				client.machine.SetUploadLimit(now, -1)
			}
		})
	}
	sleepUntil(80 + run.record.addedSeconds)
}

// finishMeeting exports from all servers, then without the two that held the only copies, and then from
// one server of each region, which cannot prove completeness.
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
	for _, prober := range run.probers {
		prober.Close()
	}
	for region := range regionCount {
		run.record.backboneBytes[region] = run.cluster.Backbone.GetWireBytes(region, 1-region)
	}
	run.recordExport(archive.Unverified)
	run.killServers(1, 4)
	run.recordExport(archive.Unverified)
	run.killServers(2, 5)
	if _, err := run.exportRecording(); err == nil || !strings.Contains(err.Error(), "exit status 1") || !strings.Contains(err.Error(), "europe") {
		run.t.Errorf("error of the export from one server per region is %v, expected exit status 1 and the regions", err)
	}
}
