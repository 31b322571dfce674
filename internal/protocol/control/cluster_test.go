package control_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

const (
	meetingName = "all-hands"
	// stepDuration is the delay of each message and disk request, and the interval of ticks and heartbeats.
	stepDuration = 10 * time.Millisecond
	// heartbeatTimeout is that between siblings. As on real links, a healed peer is reachable only from its next heartbeat on.
	heartbeatTimeout = 120 * time.Millisecond
	// settleDuration is enough for any start or exchange among connected servers.
	settleDuration = 2 * time.Second
)

// cluster runs replicas in lockstep.
type cluster struct {
	t          testing.TB
	now        clock.Instant
	random     *rand.Rand
	deployment *deployment.Deployment
	servers    []*testServer
	// cutLinks has each pair of servers that exchanges nothing, in both orders.
	cutLinks map[[2]*testServer]bool
	// lossRate applies to messages and to heartbeats.
	lossRate float64
	tasks    []func()
	// messages has every message that was sent, if it is not nil.
	messages [][]byte
}

type testServer struct {
	cluster *cluster
	id      deployment.ServerID
	disk    *disk.Disk
	// isFrozen keeps disk requests from completing.
	isFrozen bool
	wallStep time.Duration
	// meeting is that of the configuration.
	meeting, runningMeeting string
	policy                  control.StartPolicy
	startsLive              bool
	// heartbeatTimes has the arrival of each other server's last heartbeat.
	heartbeatTimes map[*testServer]clock.Instant
	// handover lasts as long as the process.
	handover *control.Handover
	// replica is nil while the server is down.
	replica *control.Replica
}

// newCluster returns stopped servers, serverCounts[region] in each region.
func newCluster(t testing.TB, seed uint64, serverCounts ...int) *cluster {
	result := &cluster{t: t, now: 1, random: rand.New(rand.NewPCG(seed, 0)), deployment: &deployment.Deployment{}, cutLinks: map[[2]*testServer]bool{}}
	for region, count := range serverCounts {
		result.deployment.Regions = append(result.deployment.Regions, deployment.Region{Servers: make([]deployment.Server, count)})
		for index := range count {
			id := deployment.ServerID{Region: uint8(region), Index: uint8(index)}
			result.servers = append(result.servers, &testServer{cluster: result, id: id, disk: disk.New(result.random), meeting: meetingName})
		}
	}
	return result
}

// startMeeting returns a live meeting with the speakers "ann", who is on stage, and "bob".
func startMeeting(t testing.TB, serverCounts ...int) *cluster {
	result := newCluster(t, 1, serverCounts...)
	result.start(result.servers...)
	result.servers[0].submit(
		control.Action{Kind: control.NameSpeaker, Speaker: 1, Subject: "ann", Text: "Ann", Epoch: media.NewEpoch(10, 0)},
		control.Action{Kind: control.NameSpeaker, Speaker: 2, Subject: "bob", Text: "Bob", Epoch: media.NewEpoch(10, 0)},
		control.Action{Kind: control.GoLive}, control.Action{Kind: control.MoveOnStage, Speaker: 1})
	result.runFor(settleDuration)
	return result
}

func (cluster *cluster) start(servers ...*testServer) {
	for _, server := range servers {
		server.startProcess()
	}
	cluster.runFor(settleDuration)
}

func (cluster *cluster) stop(servers ...*testServer) {
	for _, server := range servers {
		server.replica, server.handover = nil, nil
		server.disk.CutPower()
	}
}

// isolate cuts every link between servers and the others.
func (cluster *cluster) isolate(servers ...*testServer) {
	for _, other := range cluster.servers {
		for _, server := range servers {
			if !slices.Contains(servers, other) {
				cluster.cutLink(server, other)
			}
		}
	}
}

func (cluster *cluster) cutLink(first, second *testServer) {
	cluster.cutLinks[[2]*testServer{first, second}], cluster.cutLinks[[2]*testServer{second, first}] = true, true
}

func (cluster *cluster) heal() {
	clear(cluster.cutLinks)
	cluster.runFor(settleDuration)
}

func (cluster *cluster) runFor(duration time.Duration) {
	for end := cluster.now.Add(duration); cluster.now < end; {
		cluster.now = cluster.now.Add(stepDuration)
		tasks := cluster.tasks
		cluster.tasks = nil
		for _, task := range tasks {
			task()
		}
		for _, server := range cluster.servers {
			if server.replica != nil {
				server.replica.HandleTick(cluster.now)
				server.sendHeartbeats()
				server.followSelection()
			}
		}
	}
}

func (cluster *cluster) getServer(id deployment.ServerID) *testServer {
	return cluster.servers[slices.IndexFunc(cluster.servers, func(server *testServer) bool { return server.id == id })]
}

// checkSnapshots requires each running server to have caught up and to satisfy isExpected.
func (cluster *cluster) checkSnapshots(expected string, isExpected func(snapshot *control.Snapshot) bool) {
	cluster.t.Helper()
	for _, server := range cluster.servers {
		if server.replica != nil && (!server.replica.IsCaughtUp() || !isExpected(server.replica.GetSnapshot())) {
			cluster.t.Errorf("server %v has caught up: %t, with %+v; expected %s", server.id, server.replica.IsCaughtUp(), server.replica.GetSnapshot(), expected)
		}
	}
}

// processDisk drops the requests of a process that has ended.
type processDisk struct {
	server  *testServer
	replica **control.Replica
}

func (driver processDisk) Submit(request node.DiskRequest, done func(clock.Instant, node.DiskResult)) {
	cluster := driver.server.cluster
	cluster.tasks = append(cluster.tasks, func() {
		if driver.server.replica == *driver.replica && !driver.server.isFrozen {
			done(cluster.now, driver.server.disk.ExecuteRequest(&request))
		}
	})
}

func (server *testServer) startProcess() {
	file, _ := control.ParseFile(server.disk.TakeSnapshot()[control.InstallationFileName]) // The replica reports damage.
	server.startReplica(file.GetSelection())
}

// followSelection does what a server's process does when another meeting is selected.
func (server *testServer) followSelection() {
	if selection := server.replica.GetSelection(); selection.Meeting != "" && selection.Meeting != server.runningMeeting {
		server.handover = cmp.Or(server.replica.GetHandover(), server.handover)
		server.startReplica(selection)
	}
}

func (server *testServer) startReplica(selection control.Selection) {
	cluster := server.cluster
	server.heartbeatTimes = map[*testServer]clock.Instant{}
	server.runningMeeting = cmp.Or(selection.Meeting, server.meeting)
	var replica *control.Replica
	replica = control.NewReplica(cluster.now, node.Environment{
		Disk: processDisk{server, &replica}, Random: cluster.random, Logger: slog.New(slog.DiscardHandler),
		GetWallTime: func() time.Time { return time.Unix(1e9, int64(cluster.now)).Add(server.wallStep) },
	}, control.Config{
		Deployment: cluster.deployment, ID: server.id, Incarnation: cluster.random.Uint64(), Meeting: server.runningMeeting,
		StartLive: server.startsLive, StartPolicy: server.policy, Transport: server, Selection: selection, Handover: server.handover,
	})
	server.replica = replica
}

func (server *testServer) IsReachable(now clock.Instant, id deployment.ServerID) bool {
	other := server.cluster.getServer(id)
	return server.isLinked(other) && now.Sub(server.heartbeatTimes[other]) <= heartbeatTimeout
}

func (server *testServer) isLinked(other *testServer) bool {
	return server.canDial(other) && other.runningMeeting == server.runningMeeting
}

func (server *testServer) canDial(other *testServer) bool {
	return other.replica != nil && !server.cluster.cutLinks[[2]*testServer{server, other}]
}

func (server *testServer) deliver(id deployment.ServerID, handle func(receiver *control.Replica)) {
	cluster := server.cluster
	if !server.isLinked(cluster.getServer(id)) || cluster.random.Float64() < cluster.lossRate {
		return
	}
	target := cluster.getServer(id)
	receiver := target.replica
	cluster.tasks = append(cluster.tasks, func() {
		if target.replica == receiver {
			handle(receiver)
		}
	})
}

func (server *testServer) SendMessage(id deployment.ServerID, message []byte) {
	cluster := server.cluster
	message = slices.Clone(message)
	if cluster.messages != nil {
		cluster.messages = append(cluster.messages, message)
	}
	server.deliver(id, func(receiver *control.Replica) {
		if err := receiver.HandleMessage(cluster.now, server.id, message); err != nil || len(message) > 1180 {
			cluster.t.Fatalf("a message of %d bytes gave the error %v, expected at most 1180 and none", len(message), err)
		}
	})
}

func (server *testServer) sendHeartbeats() {
	for _, other := range server.cluster.servers {
		if selection := server.replica.GetSelection(); selection.Meeting != "" && server.canDial(other) && other.runningMeeting != server.runningMeeting {
			other.replica.NoteSelection(selection)
		}
		if other != server {
			reader := binenc.NewReader(server.replica.AppendReport(server.cluster.now, other.id, nil))
			report := control.ReadReport(&reader)
			server.deliver(other.id, func(receiver *control.Replica) {
				other.heartbeatTimes[server] = server.cluster.now
				receiver.HandleReport(server.cluster.now, server.id, report)
			})
		}
	}
}

// submit returns the ID of the last action.
func (server *testServer) submit(actions ...control.Action) (id control.EntryID) {
	server.cluster.t.Helper()
	for _, action := range actions {
		entry, err := server.replica.SubmitAction(server.cluster.now, "producer", action)
		if err != nil {
			server.cluster.t.Fatalf("SubmitAction(%+v) on server %v = %v, expected no error", action, server.id, err)
		}
		id = entry.ID
	}
	return id
}

// checkOutcome compares the lacking regions and the unapplied servers with a text such as "[1] [{1 0} {1 1}]".
func (server *testServer) checkOutcome(id control.EntryID, expected string) {
	server.cluster.t.Helper()
	outcome, isKnown := server.replica.GetOutcome(id)
	actual := fmt.Sprintf("%d %v", outcome.LackingRegions, outcome.UnappliedServers)
	if !isKnown || actual != expected || outcome.IsComplete() != (expected == "[] []") {
		server.cluster.t.Errorf("server %v knows the command: %t, with the outcome %s; expected %s", server.id, isKnown, actual, expected)
	}
}

func (server *testServer) checkWaiting() {
	server.cluster.t.Helper()
	server.cluster.runFor(10 * time.Second)
	if server.replica.IsCaughtUp() {
		server.cluster.t.Fatalf("server %v has caught up with %+v, expected it to wait", server.id, server.replica.GetSnapshot())
	}
}

// editFile replaces the stored log of the meeting.
func (server *testServer) editFile(edit func(data []byte) []byte) {
	files, name := server.disk.TakeSnapshot(), control.GetFileName(meetingName)
	files[name] = edit(slices.Clone(files[name]))
	server.disk.RestoreSnapshot(files)
}
