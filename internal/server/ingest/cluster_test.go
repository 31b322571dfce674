package ingest_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/speaker/synthetic"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/standin"
)

const (
	meetingName = "all-hands"
	ingestPort  = 7000
	// longDelay is the longest link of the reference meeting.
	longDelay = 169 * time.Millisecond
	// startupTime is enough for every link, epoch and first key frame.
	startupTime = 3 * time.Second
)

var speakerAccess = link.Access{Uplink: 20e6, Downlink: 100e6, Delay: 4 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.002, Queue: 100 * time.Millisecond}

type clusterConfig struct {
	seed uint64
	// speakerRegions has the region of speaker 1, 2 and so on.
	speakerRegions           []int
	regionCount, serverCount int
	backbone                 link.Backbone
	settings                 settings.Settings
	speakerNAT               link.NAT
	startLive                bool
	startPolicy              control.StartPolicy
}

// getDefaultConfig returns two regions at the longest distance, with speaker 1 alone in region 0.
func getDefaultConfig() clusterConfig {
	return clusterConfig{
		seed: 1, speakerRegions: []int{0, 1, 1}, regionCount: 2, serverCount: 3, settings: settings.GetDefaults(), startLive: true, speakerNAT: link.ConeNAT,
		backbone: link.Backbone{Delay: longDelay, Jitter: time.Millisecond, Loss: 0.001, Bandwidth: 1e9},
	}
}

// cluster runs ingest machines and speakers on the testbed's link model. It checks the invariants of
// manifests and of the backbone, unless the test corrupts messages.
type cluster struct {
	scheduler
	t          testing.TB
	config     clusterConfig
	deployment *deployment.Deployment
	keys       auth.DeploymentKeys
	servers    []*testServer
	// speakers is indexed by speaker ID.
	speakers []*testSpeaker
	sent     map[chunkID]*sentFrame
	frames   []*sentFrame
	traffic  *backboneObserver
}

type testServer struct {
	host
	id      deployment.ServerID
	machine *ingest.Machine
	cells   *cellRecorder
}

type testSpeaker struct {
	// hasEarlierLoss is that of the next start.
	hasEarlierLoss bool
	host
	cluster *cluster
	id      media.SpeakerID
	region  int
	token   string
	profile synthetic.Profile
	machine *speaker.Speaker
	encoder *synthetic.Encoder
	// filterFrame may change a frame, and drops it by returning false.
	filterFrame                     func(frame *media.Frame) bool
	isTalking, ignoresKeyRequests   bool
	keyRequestCounts, restartCounts [media.KindCount]int
	// played has the frames of the other speakers.
	played []playedFrame
}

// newCluster starts the servers. The test starts the speakers.
func newCluster(t *testing.T, config clusterConfig) *cluster {
	t.Parallel()
	result := &cluster{t: t, config: config, deployment: &deployment.Deployment{}, speakers: []*testSpeaker{nil}, sent: map[chunkID]*sentFrame{}}
	result.traffic = newBackboneObserver(result)
	links := link.Config{Seed: config.seed, Backbone: make([][]link.Backbone, config.regionCount)}
	for region := range config.regionCount {
		for range config.regionCount {
			links.Backbone[region] = append(links.Backbone[region], config.backbone)
		}
		for range config.serverCount {
			links.Hosts = append(links.Hosts, link.HostConfig{Role: link.Server, Region: region, Site: link.NoSite, Access: link.GetServerAccess()})
		}
	}
	for _, region := range config.speakerRegions {
		links.Hosts = append(links.Hosts, link.HostConfig{Role: link.Speaker, Region: region, Site: link.NoSite, NAT: config.speakerNAT, Access: speakerAccess, Position: link.Position{X: 10 * time.Millisecond}})
	}
	result.network = link.NewNetwork(links)
	result.emulator = result.network.NewEmulator(&result.scheduler, result.traffic)
	result.deployment.Regions = make([]deployment.Region, config.regionCount)
	for index, hostConfig := range links.Hosts {
		random := rand.New(rand.NewPCG(config.seed, uint64(index)))
		added := host{scheduler: &result.scheduler, link: result.network.GetHost(index), port: link.ClientPort, disk: disk.New(random), random: random}
		added.link.SetImpairment(link.Impairment{MTU: 1280})
		if hostConfig.Role == link.Speaker {
			id := media.SpeakerID(len(result.speakers))
			result.speakers = append(result.speakers, &testSpeaker{host: added, cluster: result, id: id, region: hostConfig.Region, profile: synthetic.GetDefaultProfile()})
			continue
		}
		added.port = ingestPort
		region, address := &result.deployment.Regions[hostConfig.Region], netip.AddrPortFrom(added.link.GetPublicAddress(), ingestPort)
		result.servers = append(result.servers, &testServer{host: added, id: deployment.ServerID{Region: uint8(hostConfig.Region), Index: uint8(len(region.Servers))}})
		region.Name = fmt.Sprintf("region-%d", hostConfig.Region)
		region.Servers = append(region.Servers, deployment.Server{IngestAddress: address, CellAddresses: []netip.AddrPort{address}})
	}
	result.keys = auth.GenerateDeploymentKeys(standin.Suite{}, rand.NewChaCha8([32]byte{1}), result.deployment)
	for _, server := range result.servers {
		result.startServer(server)
	}
	for _, publisher := range result.speakers[1:] {
		publisher.token = result.issueToken(auth.Claims{Role: auth.Speaker, Speaker: publisher.id, Subject: fmt.Sprintf("speaker-%d", publisher.id), Name: fmt.Sprintf("Name %d", publisher.id)})
	}
	t.Cleanup(result.traffic.checkLimits)
	return result
}

// startMeeting starts every node, lets speaker 1 talk, and waits until it is shown everywhere.
func startMeeting(t *testing.T, config clusterConfig) *cluster {
	result := newCluster(t, config)
	result.startSpeakers()
	return result
}

func (cluster *cluster) startSpeakers() {
	for _, publisher := range cluster.speakers[1:] {
		publisher.startProgram()
	}
	cluster.speakers[1].isTalking = true
	cluster.RunFor(startupTime)
}

func (cluster *cluster) issueToken(claims auth.Claims) string {
	if claims.Meeting == "" {
		claims.Meeting = meetingName
	}
	if claims.Expiry.IsZero() {
		claims.Expiry = startWallTime.Add(24 * time.Hour)
	}
	token, err := auth.IssueToken(standin.Suite{}, cluster.keys.AuthorityKey, claims)
	if err != nil {
		cluster.t.Fatal(err)
	}
	return token
}

func (cluster *cluster) isChecked() bool { return cluster.corruptMessage == nil }

func (cluster *cluster) getServer(region, index int) *testServer {
	return cluster.servers[region*cluster.config.serverCount+index]
}

func (cluster *cluster) startServer(server *testServer) {
	server.cells = newCellRecorder(cluster, server)
	server.startProcess(func(now clock.Instant, env node.Environment) node.Machine {
		server.machine = ingest.New(now, env, ingest.Config{
			Deployment: cluster.deployment, ID: server.id, Secrets: cluster.keys.Servers[server.id.Region][server.id.Index],
			Settings: cluster.config.settings, Meeting: meetingName, StartLive: cluster.config.startLive, StartPolicy: cluster.config.startPolicy,
			Cells: server.cells,
			Pool:  egress.NewPool(now, egress.PoolConfig{ServerIndex: int(server.id.Index), ServerCount: len(cluster.deployment.Regions[server.id.Region].Servers), ProcessID: 1}),
		})
		return server.machine
	})
}

func (cluster *cluster) setPartitioned(isPartitioned bool) {
	cluster.network.SetPartitioned(0, 1, isPartitioned)
	cluster.network.SetPartitioned(1, 0, isPartitioned)
}

func (cluster *cluster) applyActions(server *testServer, actions ...control.Action) {
	for _, action := range actions {
		server.process.runTask(func(now clock.Instant) {
			if _, err := server.machine.SubmitAction(now, "producer", action); err != nil {
				cluster.t.Fatalf("SubmitAction(%+v) = %v, expected no error", action, err)
			}
		})
	}
}

// findForwarder returns the server of region 0 that sends the most first copies during 200 ms.
func (cluster *cluster) findForwarder() (forwarder *testServer) {
	var before []uint64
	for _, server := range cluster.servers {
		before = append(before, server.getStatus().Counters.FirstCopyBytes)
	}
	cluster.RunFor(200 * time.Millisecond)
	var mostBytes uint64
	for index, server := range cluster.servers {
		if sentBytes := server.getStatus().Counters.FirstCopyBytes - before[index]; server.id.Region == 0 && sentBytes > mostBytes {
			forwarder, mostBytes = server, sentBytes
		}
	}
	return forwarder
}

func (server *testServer) getStatus() ingest.Status {
	if server.process == nil {
		return ingest.Status{}
	}
	return server.machine.GetStatus(server.process.readClock())
}

func (publisher *testSpeaker) getStatus() speaker.Status {
	return publisher.machine.GetStatus(publisher.process.readClock())
}

func (publisher *testSpeaker) startProgram() {
	cluster := publisher.cluster
	publisher.encoder = synthetic.NewEncoder(synthetic.EncoderConfig{
		Profile: publisher.profile, Seed: cluster.config.seed, Speaker: publisher.id, IsTalking: func(time.Duration) bool { return publisher.isTalking },
	}, cluster.Now)
	publisher.startProcess(func(now clock.Instant, env node.Environment) node.Machine {
		publisher.machine = speaker.New(now, env, speaker.Config{
			Deployment: cluster.deployment, Region: publisher.region, Token: publisher.token, Settings: cluster.config.settings, Observer: publisher, Player: publisher,
			HasEarlierLoss:    publisher.hasEarlierLoss,
			RestartRepetition: func(kind media.Kind) { publisher.restartCounts[kind]++ },
			RequestKeyFrame: func(_ clock.Instant, kind media.Kind) {
				if publisher.keyRequestCounts[kind]++; !publisher.ignoresKeyRequests {
					publisher.encoder.RequestKeyFrame(kind)
				}
			},
		})
		return publisher.machine
	})
	publisher.scheduleCapture(publisher.process)
}

func (publisher *testSpeaker) scheduleCapture(running *process) {
	publisher.scheduler.ScheduleAt(publisher.encoder.GetNextDueTime(), func() {
		running.runTask(func(now clock.Instant) {
			// The errors name frames that the speaker drops on purpose. The tests count what is played.
			_ = publisher.encoder.PublishDueFrames(publisher.scheduler.Now, now, func(now clock.Instant, frame media.Frame) error {
				if publisher.filterFrame != nil && !publisher.filterFrame(&frame) {
					return nil
				}
				return publisher.machine.PublishFrame(now, frame)
			})
			publisher.scheduleCapture(running)
		})
	})
}
