package speaker_test

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/standin"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The tests of package ingest cover failover and the uplink with real servers.

const (
	// The path is asymmetric, so the midpoint of a round trip is a wrong estimate of the offset.
	uplinkDelay, downlinkDelay = 2 * time.Millisecond, 18 * time.Millisecond
	serverClockOffset          = time.Hour
	startTime                  = clock.Instant(time.Minute)
	// settleTime lets the speaker connect, or learn of a change.
	settleTime = 300 * time.Millisecond
	// initiationType is the first byte of a handshake's first packet. The protocol version follows it.
	initiationType = 1
)

var speakerAddress = netip.MustParseAddrPort("192.0.2.100:40000")

// fixture is a speaker and two stub servers on a virtual clock.
type fixture struct {
	testutil.Scheduler[clock.Instant]
	t       *testing.T
	speaker *speaker.Speaker
	servers []*stubServer
	// numbered has the header of each numbered frame, and keyRequestTimes the time of each request for main video.
	numbered        []media.Header
	keyRequestTimes []clock.Instant
	// epochs has the epoch of each element of numbered.
	epochs []media.Epoch
	disk   *disk.Disk
	// diskDelay is the time before a request takes effect.
	diskDelay time.Duration
}

// stubServer acknowledges every packet, and reports stage and version.
type stubServer struct {
	table     *session.Table
	address   netip.AddrPort
	receipts  speakerwire.Receipts
	stage     livechunk.StageState
	version   uint64
	isSilent  bool
	ping      speakerwire.Ping
	liveCount int
	link      *session.Session
	// clockEpochs has the epochs of the pings with a clock reading.
	clockEpochs map[media.Epoch]bool
	epochLinks  []epochlog.Link
	// otherEpoch is 0, or that of another running program.
	otherEpoch   media.Epoch
	restrictions []control.Restriction
	// hasOtherVersion changes the protocol version of each initiation that the server receives.
	hasOtherVersion bool
}

// port is the node.Network of one address.
type port struct {
	*fixture
	address netip.AddrPort
}

func (sender port) SendPacket(destination node.Endpoint, packet []byte) {
	packet, source := slices.Clone(packet), node.Endpoint{Address: sender.address}
	if destination.Address == speakerAddress {
		sender.ScheduleAfter(downlinkDelay, func() { sender.speaker.HandlePacket(sender.Now, source, packet) })
	}
	for _, server := range sender.servers {
		if server.address == destination.Address && !server.isSilent {
			if server.hasOtherVersion && packet[0] == initiationType {
				packet[1]++
			}
			sender.ScheduleAfter(uplinkDelay, func() { server.table.HandlePacket(sender.Now.Add(serverClockOffset), source, packet) })
		}
	}
}
func (port) GetUnsentBytes(node.Endpoint) int              { return 0 }
func (port) CloseStream(node.Endpoint)                     {}
func (sender port) GetLocalAddress() (netip.AddrPort, int) { return sender.address, 24 }

func (*stubServer) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return struct{}{}, nil
}
func (server *stubServer) HandleEstablished(clock.Instant, *session.Session) {
	server.receipts = speakerwire.Receipts{}
}
func (*stubServer) HandleClosed(clock.Instant, *session.Session, error) {}

func (server *stubServer) HandleMessage(now clock.Instant, link *session.Session, counter uint32, message []byte) {
	server.link = link
	server.receipts.AddPacket(now, counter)
	switch message[0] {
	case speakerwire.PingType:
		server.ping, _ = speakerwire.ParsePing(message[1:])
		server.clockEpochs[server.ping.Epoch] = server.clockEpochs[server.ping.Epoch] || server.ping.Clock.ServerTime != 0
	case speakerwire.ChunkType:
		server.liveCount++
	case speakerwire.EpochLinksType:
		for reader := binenc.NewReader(message[1:]); reader.GetRemainingBytes() > 0; {
			server.epochLinks = append(server.epochLinks, epochlog.ReadLink(&reader))
		}
	}
	feedback := speakerwire.Feedback{
		Receipts: server.receipts, SendTime: now, MinGeneration: 1, HighestEpoch: server.ping.Epoch,
		Stage: server.stage, ControlVersion: server.version, Restrictions: server.restrictions,
	}
	if server.otherEpoch > feedback.HighestEpoch {
		feedback.HighestEpoch, feedback.IsHighestEpochRunning = server.otherEpoch, true
	}
	server.table.Send(link, speakerwire.AppendFeedback(nil, &feedback))
}

func (fixture *fixture) NoteFrameSent(_ clock.Instant, stream media.StreamID, _ uint32, _ *media.Frame, bodies [][]byte) {
	header, _, err := media.ParseBody(bodies[len(bodies)-1])
	testutil.CheckNoError(fixture.t, err)
	fixture.numbered, fixture.epochs = append(fixture.numbered, header), append(fixture.epochs, stream.Epoch)
}
func (*fixture) NoteAcknowledgment(clock.Instant, deployment.ServerID, media.StreamID, uint32, uint32) {
}
func (*fixture) NoteChunksSaved(clock.Instant, media.StreamID, uint32, uint32) {}

// Submit implements node.Disk.
func (fixture *fixture) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	if fixture.diskDelay > 0 {
		fixture.ScheduleAfter(fixture.diskDelay, func() { done(fixture.Now, fixture.disk.ExecuteRequest(&request)) })
		return
	}
	result := fixture.disk.ExecuteRequest(&request)
	fixture.ScheduleAfter(time.Millisecond, func() { done(fixture.Now, result) })
}

// newFixture returns a speaker that has not connected yet.
func newFixture(t *testing.T, stage livechunk.StageState) *fixture {
	result := &fixture{t: t}
	result.Now = startTime
	entropy := rand.NewChaCha8([32]byte{1})
	result.disk = disk.New(rand.New(entropy))
	getEnvironment := func(address netip.AddrPort) node.Environment {
		return node.Environment{
			Network: port{result, address}, Disk: result, Suite: standin.Suite{}, Entropy: entropy, Random: rand.New(entropy),
			GetWallTime: func() time.Time { return time.Unix(0, int64(result.Now)) }, Logger: slog.New(slog.DiscardHandler), BootID: 1,
		}
	}
	servers := &deployment.Deployment{Regions: []deployment.Region{{Servers: []deployment.Server{
		{IngestAddress: netip.MustParseAddrPort("192.0.2.1:7000")}, {IngestAddress: netip.MustParseAddrPort("192.0.2.2:7000")},
	}}}}
	keys := auth.GenerateDeploymentKeys(standin.Suite{}, entropy, servers)
	for index, described := range servers.Regions[0].Servers {
		server := &stubServer{address: described.IngestAddress, stage: stage, clockEpochs: map[media.Epoch]bool{}}
		server.table = session.NewTable(getEnvironment(server.address), session.Config{
			Keypair: suite.DeriveKeypair(standin.Suite{}, keys.Servers[0][index].StaticKey), Handler: server, IsServer: true,
		})
		result.servers = append(result.servers, server)
	}
	token, err := auth.IssueToken(standin.Suite{}, keys.AuthorityKey, auth.Claims{
		Role: auth.Speaker, Speaker: 1, Subject: "speaker", Meeting: "all-hands", Expiry: time.Unix(1<<31, 0),
	})
	testutil.CheckNoError(t, err)
	result.speaker = speaker.New(result.Now, getEnvironment(speakerAddress), speaker.Config{
		Deployment: servers, Token: token, Settings: settings.GetDefaults(), Observer: result,
		RequestKeyFrame: func(now clock.Instant, kind media.Kind) {
			if kind == media.MainVideo {
				result.keyRequestTimes = append(result.keyRequestTimes, now)
			}
		},
	})
	result.scheduleTick()
	return result
}

func (fixture *fixture) scheduleTick() {
	fixture.ScheduleAfter(time.Millisecond, func() {
		fixture.speaker.HandleTimeout(fixture.Now)
		fixture.scheduleTick()
	})
}

// setStage gives every server a new entry that results in stage.
func (fixture *fixture) setStage(stage livechunk.StageState) {
	for _, server := range fixture.servers {
		server.stage, server.version = stage, server.version+1
	}
}

// publishKeyFrame publishes a frame that was captured age ago.
func (fixture *fixture) publishKeyFrame(kind media.Kind, age time.Duration) {
	frame := media.Frame{Kind: kind, IsKey: true, CaptureTime: fixture.Now.Add(-age), Payload: make([]byte, 100+2000*int(kind))}
	testutil.CheckNoError(fixture.t, fixture.speaker.PublishFrame(fixture.Now, frame))
}

// getMark publishes a frame that was captured age ago, and returns its mark.
func (fixture *fixture) getMark(kind media.Kind, age time.Duration) media.Mark {
	fixture.publishKeyFrame(kind, age)
	return fixture.numbered[len(fixture.numbered)-1].Mark
}
