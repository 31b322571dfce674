package backbone_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/testbed/standin"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	serverCount  = 3
	siblingDelay = 200 * time.Microsecond
	// ipHeaderBytes is the UDP and IPv4 headers.
	ipHeaderBytes = 28
)

// network runs the links and relays of regions with serverCount servers each.
type network struct {
	testutil.Scheduler[clock.Instant]
	t       testing.TB
	random  *rand.Rand
	servers []*testServer
	// delay is that between any two regions. bottleneck is the direction from region 0 to region 1.
	delay      time.Duration
	bottleneck bottleneck
	cutLinks   map[[2]*testServer]bool
	// shownSpeaker has the main picture. All thumbnails are shown.
	shownSpeaker media.SpeakerID
	// captureTimes has every chunk that was published.
	captureTimes map[chunkID]clock.Instant
	// firstCopies counts the first copies of each chunk to each region.
	firstCopies map[firstCopyID]int
}

// bottleneck is a link with a drop-tail queue. A bitrate of 0 is unlimited.
type bottleneck struct {
	bitrate       int
	maxQueueDelay time.Duration
	lossRate      float64
	idleTime      clock.Instant
	// offeredBytes counts all packets, also the dropped ones.
	offeredBytes int
}

type chunkID struct {
	stream  media.StreamID
	counter uint32
}

type firstCopyID struct {
	chunkID
	region uint8
}

type testServer struct {
	node.Network
	network *network
	id      deployment.ServerID
	address netip.AddrPort
	// clockOffset is added to the network's time.
	clockOffset time.Duration
	table       *session.Table
	links       *backbone.Links
	relay       *backbone.Relay
	log         bytes.Buffer
	// arrivalTimes has each chunk that reached the sink, on the network's clock.
	arrivalTimes map[chunkID]clock.Instant
	// maxTimeError is the largest error of a translated capture time.
	maxTimeError time.Duration
	// ownerMessages has the messages of the types from backbone.FirstOwnerType on.
	ownerMessages []string
	// The server has no tick before stallEnd, on the network's clock.
	stallEnd clock.Instant
}

// startNetwork returns connected servers.
func startNetwork(t *testing.T, regionCount int, delay time.Duration) *network {
	t.Parallel()
	result := &network{
		t: t, random: rand.New(rand.NewPCG(1, 0)), delay: delay, shownSpeaker: 1,
		cutLinks: map[[2]*testServer]bool{}, captureTimes: map[chunkID]clock.Instant{}, firstCopies: map[firstCopyID]int{},
	}
	servers := &deployment.Deployment{Regions: make([]deployment.Region, regionCount)}
	for index := range regionCount * serverCount {
		server := &testServer{
			network: result, id: deployment.ServerID{Region: uint8(index / serverCount), Index: uint8(index % serverCount)},
			address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 7000), clockOffset: time.Duration(index+1) * time.Hour,
			arrivalTimes: map[chunkID]clock.Instant{},
		}
		region := &servers.Regions[server.id.Region]
		result.servers, region.Servers = append(result.servers, server), append(region.Servers, deployment.Server{IngestAddress: server.address})
	}
	keys := auth.GenerateDeploymentKeys(standin.Suite{}, rand.NewChaCha8([32]byte{1}), servers)
	for index, server := range result.servers {
		env := node.Environment{
			Network: server, Suite: standin.Suite{}, Entropy: rand.NewChaCha8([32]byte{2, byte(index)}), Random: result.random,
			Logger: slog.New(slog.NewTextHandler(&server.log, nil)), GetWallTime: func() time.Time { return time.Unix(1e9, int64(result.Now)) },
		}
		keypair := suite.DeriveKeypair(env.Suite, keys.Servers[server.id.Region][server.id.Index].StaticKey)
		server.table = session.NewTable(env, session.Config{Keypair: keypair, Handler: server, IsServer: true})
		server.links = backbone.NewLinks(env, backbone.LinksConfig{
			Deployment: servers, ID: server.id, Table: server.table, AppendPayload: server.appendPayload, HandlePayload: server.handlePayload,
		})
		server.relay = backbone.NewRelay(server.readClock(), server.links, settings.GetDefaults(), server)
		result.repeat(backbone.TickInterval, server.handleTick)
	}
	result.RunFor(3 * time.Second)
	return result
}

func (network *network) repeat(interval time.Duration, task func()) {
	var run func()
	run = func() {
		task()
		network.ScheduleAfter(interval, run)
	}
	network.ScheduleAfter(time.Duration(network.random.Int64N(int64(interval))), run)
}

func (network *network) getRegion(region int) []*testServer {
	return network.servers[region*serverCount : (region+1)*serverCount]
}

func (network *network) cutFromRegion(server *testServer, region int) {
	for _, other := range network.getRegion(region) {
		network.cutLinks[[2]*testServer{server, other}], network.cutLinks[[2]*testServer{other, server}] = true, true
	}
}

// startSpeaker publishes 1,400 kbit/s in region 0, with a key frame of eight times the size every 2 s.
func (network *network) startSpeaker(speaker media.SpeakerID, forwarder uint8) {
	route := livechunk.Route{Forwarder: forwarder, Backup: (forwarder + 1) % serverCount}
	for kind, profile := range [media.RecordedKindCount]struct{ frameRate, frameBytes int }{
		media.Audio: {50, 120}, media.MainVideo: {30, 4500}, media.ThumbnailVideo: {15, 1000},
	} {
		id := chunkID{stream: media.StreamID{Epoch: 1, Speaker: speaker, Kind: media.Kind(kind)}}
		frameIndex := int(speaker) * profile.frameRate / 3
		network.repeat(time.Second/time.Duration(profile.frameRate), func() {
			frame := media.Frame{Kind: id.stream.Kind, Codec: media.Opus, Payload: make([]byte, profile.frameBytes)}
			frameIndex++
			if frame.Kind != media.Audio {
				frame.Codec, frame.IsKey = media.H264, frameIndex%(2*profile.frameRate) == 0
			}
			if frame.IsKey {
				frame.Payload = make([]byte, 8*profile.frameBytes)
			}
			bodies, err := media.SplitFrame(frame, uint32(time.Duration(network.Now)/media.TimestampUnit))
			testutil.CheckNoError(network.t, err)
			for _, body := range bodies {
				network.captureTimes[id] = network.Now
				for _, index := range []uint8{route.Forwarder, route.Backup} {
					server := network.servers[index]
					chunk := livechunk.Chunk{Chunk: media.Chunk{Stream: id.stream, Counter: id.counter, Body: body}, CaptureTime: server.readClock(), Route: route}
					testutil.CheckNoError(network.t, chunk.DecodeHeader())
					server.relay.AddSpeakerChunk(server.readClock(), &chunk)
				}
				id.counter++
			}
		})
	}
}

// measureDelivery returns the least share, among the servers of region, of a stream's chunks since start that arrived within maxDelay.
func (network *network) measureDelivery(region int, speaker media.SpeakerID, kind media.Kind, start clock.Instant, maxDelay time.Duration) float64 {
	leastShare := 1.0
	for _, server := range network.getRegion(region) {
		var dueCount, onTimeCount float64
		for id, captureTime := range network.captureTimes {
			if id.stream.Speaker != speaker || id.stream.Kind != kind || captureTime < start || captureTime > network.Now.Add(-maxDelay) {
				continue
			}
			dueCount++
			if arrivalTime, hasArrived := server.arrivalTimes[id]; hasArrived && arrivalTime.Sub(captureTime) <= maxDelay {
				onTimeCount++
			}
		}
		leastShare = min(leastShare, onTimeCount/dueCount)
	}
	return leastShare
}

func (server *testServer) readClock() clock.Instant {
	return server.network.Now.Add(server.clockOffset)
}

func (server *testServer) handleTick() {
	if server.network.Now < server.stallEnd {
		return
	}
	now := server.readClock()
	if now >= server.table.GetNextDeadline() {
		server.table.HandleTimeout(now)
	}
	server.links.HandleTick(now)
	server.relay.HandleTick(now)
}

func (server *testServer) SendPacket(destination node.Endpoint, packet []byte) {
	network := server.network
	receiver := network.servers[destination.Address.Addr().As4()[3]]
	arrivalTime := network.Now.Add(network.delay)
	switch link := &network.bottleneck; {
	case network.cutLinks[[2]*testServer{server, receiver}]:
		return
	case receiver.id.Region == server.id.Region:
		arrivalTime = network.Now.Add(siblingDelay)
	case server.id.Region == 0 && receiver.id.Region == 1:
		link.offeredBytes += len(packet) + ipHeaderBytes
		if link.idleTime.Sub(network.Now) > link.maxQueueDelay || network.random.Float64() < link.lossRate {
			return
		}
		if link.bitrate > 0 {
			link.idleTime = max(link.idleTime, network.Now).Add(time.Duration(len(packet)+ipHeaderBytes) * 8 * time.Second / time.Duration(link.bitrate))
			arrivalTime = link.idleTime.Add(network.delay)
		}
	}
	packet = bytes.Clone(packet)
	network.ScheduleAt(arrivalTime, func() {
		receiver.table.HandlePacket(receiver.readClock(), node.Endpoint{Address: server.address}, packet)
	})
}

func (server *testServer) appendPayload(now clock.Instant, peer *backbone.Peer, buffer []byte) []byte {
	if peer.IsSibling {
		return server.relay.AppendBudgetReport(now, buffer)
	}
	return buffer
}

func (server *testServer) handlePayload(now clock.Instant, peer *backbone.Peer, payload []byte) error {
	if !peer.IsSibling {
		return nil
	}
	reader := binenc.NewReader(payload)
	return server.relay.ReadBudgetReport(now, peer, &reader)
}

func (server *testServer) AcceptSession(_ clock.Instant, _ node.Endpoint, remoteKey [32]byte, credential []byte) (any, error) {
	return server.links.AcceptSession(remoteKey, credential)
}

func (server *testServer) HandleEstablished(now clock.Instant, link *session.Session) {
	server.links.HandleEstablished(now, link)
}

func (server *testServer) HandleClosed(_ clock.Instant, link *session.Session, err error) {
	server.links.HandleClosed(link, err)
}

func (server *testServer) HandleMessage(now clock.Instant, link *session.Session, _ uint32, message []byte) {
	if message[0] >= backbone.FirstOwnerType {
		server.ownerMessages = append(server.ownerMessages, string(message[1:]))
		return
	}
	if inspection := backbone.InspectPacket(message); inspection.Kind == backbone.FirstCopy {
		id := firstCopyID{chunkID{inspection.Stream, inspection.FirstCounter}, server.id.Region}
		server.network.firstCopies[id]++
		if server.network.firstCopies[id] > 1 {
			server.network.t.Errorf("region %d got a second first copy of %+v", id.region, id.chunkID)
		}
	}
	testutil.CheckNoError(server.network.t, server.relay.HandleMessage(now, backbone.GetSessionPeer(link), message))
}

func (server *testServer) HandleChunk(_ clock.Instant, _ *backbone.Source, chunk *livechunk.Chunk) {
	id := chunkID{chunk.Stream, chunk.Counter}
	server.arrivalTimes[id] = server.network.Now
	server.maxTimeError = max(server.maxTimeError, chunk.CaptureTime.Add(-server.clockOffset).Sub(server.network.captureTimes[id]).Abs())
}

func (server *testServer) IsStreamNeeded(stream media.StreamID) bool {
	return stream.Kind != media.MainVideo || stream.Speaker == server.network.shownSpeaker
}

func (*testServer) RecordChunk(clock.Instant, media.Chunk)                 {}
func (*testServer) HandleLowerEpoch(clock.Instant, media.SpeakerID, uint8) {}
func (*testServer) HandleLoss(clock.Instant, *backbone.Source, media.Kind) {}
