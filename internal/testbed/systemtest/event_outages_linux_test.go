package systemtest_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// firstServerGroupID is the group ID of the server with index 0.
const firstServerGroupID = 61_000

// partitionServers drops the packets between the servers with indexes and the others. Clients reach all.
func (event *faultyEvent) partitionServers(indexes ...int) (endPartition func()) {
	var groupIDs, ports [2][]string
	for index, server := range event.cluster.Servers {
		side, addresses := 0, event.cluster.Deployment.GetServer(server.ID)
		if slices.Contains(indexes, index) {
			side = 1
		}
		groupIDs[side] = append(groupIDs[side], strconv.Itoa(firstServerGroupID+index))
		ports[side] = append(ports[side], fmt.Sprint(addresses.IngestAddress.Port()), fmt.Sprint(addresses.CellAddresses[0].Port()))
	}
	// A packet that is dropped on its way out fails the sender's call, so it is marked there and dropped on arrival.
	rules := "table ip partition {\nchain input { type filter hook input priority 0; meta mark 1 drop; }\nchain output { type filter hook output priority 0;\n"
	for side := range 2 {
		rules += fmt.Sprintf("meta skgid {%s} th dport {%s} meta mark set 1\n", strings.Join(groupIDs[side], ","), strings.Join(ports[1-side], ","))
	}
	runCommand(event.t, rules+"}\n}\n", "nft", "-f", "-")
	return func() { runCommand(event.t, "", "nft", "delete", "table", "ip", "partition") }
}

func (event *faultyEvent) getDiskImagePath(index int) string {
	return filepath.Join(event.directory, event.cluster.Servers[index].Name+".img")
}

// mountDisks gives each server its own file system as the data directory.
func (event *faultyEvent) mountDisks() {
	for index, server := range event.cluster.Servers {
		t, directory := event.t, event.getDataDirectory(server.Name)
		runCommand(t, "", "truncate", "--size=2G", event.getDiskImagePath(index))
		runCommand(t, "", "mkfs.ext4", "-q", "-E", "lazy_journal_init=1", event.getDiskImagePath(index))
		testutil.CheckNoError(t, os.MkdirAll(directory, 0o700))
		runCommand(t, "", "mount", "-o", "loop,noinit_itable", event.getDiskImagePath(index), directory)
		t.Cleanup(func() { runCommand(t, "", "umount", "--lazy", directory) })
	}
}

// cutPower kills the servers with indexes, and discards what they have not synced.
func (event *faultyEvent) cutPower(indexes ...int) (restorePower func()) {
	// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH of linux/ext4.h.
	const shutdownRequest, withoutFlushFlag = 0x8004587d, 2
	t := event.t
	var servers []*process
	for _, index := range indexes {
		servers = append(servers, event.servers[index])
	}
	killProcesses(t, servers...)
	for _, index := range indexes {
		directory := event.getDataDirectory(event.cluster.Servers[index].Name)
		unsyncedPath := filepath.Join(directory, "unsynced")
		testutil.CheckNoError(t, os.WriteFile(unsyncedPath, []byte("lost"), 0o600))
		root, err := os.Open(directory)
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutFlushFlag))
		testutil.CheckNoError(t, root.Close())
		// A child of this process can hold the descriptor until its exec.
		testutil.WaitUntil(t, directory+" is unmounted", func() bool { return unix.Unmount(directory, 0) == nil })
		runCommand(t, "", "mount", "-o", "loop,noinit_itable", event.getDiskImagePath(index), directory)
		if data, _ := os.ReadFile(unsyncedPath); len(data) > 0 {
			t.Fatalf("%s has %q after the power loss, expected an unsynced write to be lost", unsyncedPath, data)
		}
		testutil.CheckNoError(t, os.RemoveAll(unsyncedPath))
	}
	return func() { event.startServers(indexes...) }
}

// runOutages has each fault once across the closing of a poll, and some also across a command that takes the speaker off air.
func (event *faultyEvent) runOutages() {
	const votingDuration, faultDuration = 400 * time.Millisecond, 1500 * time.Millisecond
	order := event.random.Perm(len(event.servers))
	region := []int{order[0] / 3 * 3, order[0]/3*3 + 1, order[0]/3*3 + 2}
	pauseServer := func(indexes ...int) func() {
		suspendServer(event.t, event.servers[indexes[0]])
		return func() { testutil.CheckNoError(event.t, event.servers[indexes[0]].command.Process.Signal(unix.SIGCONT)) }
	}
	for _, fault := range []struct {
		name        string
		injectFault func(indexes ...int) (endFault func())
		indexes     []int
		commands    []control.ActionKind
	}{
		{"partition", event.partitionServers, region, []control.ActionKind{control.MuteSpeaker, control.UnmuteSpeaker}},
		{"partition", event.partitionServers, order[1:2], nil},
		{"pause", pauseServer, order[2:3], nil},
		{"power loss", event.cutPower, region, []control.ActionKind{control.MoveBackstage, control.MoveOnStage}},
		{"power loss", event.cutPower, order, nil},
	} {
		event.t.Logf("%s of the servers %v", fault.name, fault.indexes)
		poll := event.startPoll()
		time.Sleep(votingDuration)
		endFault := fault.injectFault(fault.indexes...)
		outlastFault := func() {
			time.Sleep(votingDuration)
			poll.closeVoting()
			time.Sleep(faultDuration - votingDuration)
			poll.checkIsProvisional()
			endFault()
		}
		if fault.commands == nil {
			outlastFault()
		} else {
			event.changeStage((region[0]+3+event.random.IntN(3))%len(event.servers), fault.commands[0], outlastFault)
			event.changeStage(event.random.IntN(len(event.servers)), fault.commands[1], func() {})
		}
		event.waitForServers()
		poll.checkTotals()
	}
}

func TestEventIsStoredWholeUnderPartitionsAndPowerLosses(t *testing.T) {
	if t.Parallel(); !testutil.EnterNamespacesAsRoot(t, fmt.Sprint("-event.seed=", *eventSeed)) {
		return
	}
	testutil.FindProgram(t, "ffmpeg")
	event := newFaultyEvent(t)
	event.hasOwnNamespaces = true
	event.mountDisks()
	event.holdMeeting(event.runOutages)

	producer, viewer := event.newClient(2, auth.Producer, "ann"), event.newClient(3, auth.Attendee, "val")
	producer.HTTPClient, viewer.HTTPClient = http.DefaultClient, http.DefaultClient
	var outcome console.CommandOutcome
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &outcome))
	event.cutPower(0, 1, 2)()
	if video, _ := downloadReplay(t, viewer); !hasClipFrame(video, onAirClip) {
		t.Errorf("the replay of %d bytes has no on-air frame, expected some", len(video))
	}
	producer.ServerURL = viewer.ServerURL
	var status console.ReplayStatus
	if err := producer.Call(t.Context(), http.MethodGet, replayPath, nil, &status); err != nil || status.State != console.ReplayPublished || len(status.Problems) > 0 {
		t.Errorf("the replay is %+v with the error %v, expected it to be published without a gap", status, err)
	}
	event.waitForServers()
	event.record.checkCorruptionsAreDetected(t, event.checkExport(issueLink(t, event.directory, "operator", "olga")))
}
