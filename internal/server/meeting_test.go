package server_test

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/server"
	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/standin"
	"example.com/meshrelay/internal/testutil"
)

const (
	meetingName   = "test"
	serverCount   = 2
	packetDelay   = 5 * time.Millisecond
	frameInterval = 20 * time.Millisecond
	// warmupDuration covers the servers' start, the joins and the first played frames.
	warmupDuration = 4 * time.Second
)

// frameBytes gives about the reference bit rates at frameInterval.
var frameBytes = [media.KindCount]int{media.Audio: 100, media.MainVideo: 3000, media.ThumbnailVideo: 375}

var wallTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

type event struct {
	at  clock.Instant
	run func(now clock.Instant)
}

// testMeeting is one region with one speaker, on a virtual clock and a network without loss. Unlike
// the simulator, it lets a test send any packet and rewrite any message.
type testMeeting struct {
	tb  testing.TB
	now clock.Instant
	// events is sorted from the latest to the earliest.
	events     []event
	random     *rand.Rand
	hosts      map[netip.AddrPort]*testHost
	deployment deployment.Deployment
	keys       auth.DeploymentKeys
	// payloads holds every published frame.
	payloads map[string]bool
}

// testHost is the driver of one machine.
type testHost struct {
	standin.Suite
	meeting  *testMeeting
	address  netip.AddrPort
	machine  node.Machine
	disk     *disk.Disk
	wakeTime clock.Instant
	// rewriteMessage, unless it is nil, changes each plaintext before it is sealed.
	rewriteMessage func(plaintext []byte) []byte
}

func startMeeting(tb testing.TB, seed uint64) *testMeeting {
	meeting := &testMeeting{tb: tb, now: clock.Instant(time.Hour), random: rand.New(rand.NewPCG(seed, 0)), hosts: map[netip.AddrPort]*testHost{}, payloads: map[string]bool{}}
	region := deployment.Region{Name: "europe"}
	var ingestHosts, cellHosts [serverCount]*testHost
	for index := range serverCount {
		ingestHosts[index], cellHosts[index] = meeting.addHost(), meeting.addHost()
		region.Servers = append(region.Servers, deployment.Server{Name: fmt.Sprint("europe-", index), IngestAddress: ingestHosts[index].address, CellAddresses: []netip.AddrPort{cellHosts[index].address}})
	}
	meeting.deployment.Regions = []deployment.Region{region}
	meeting.keys = auth.GenerateDeploymentKeys(standin.Suite{}, ingestHosts[0].newEnvironment().Entropy, &meeting.deployment)
	for index := range serverCount {
		program := server.New(meeting.now, server.Config{
			Deployment: &meeting.deployment, ID: deployment.ServerID{Index: uint8(index)}, Secrets: meeting.keys.Servers[0][index],
			Settings: settings.GetDefaults(), Meeting: meetingName, StartLive: true,
		}, ingestHosts[index].newEnvironment(), []node.Environment{cellHosts[index].newEnvironment()})
		ingestHosts[index].startMachine(program.Ingest)
		cellHosts[index].startMachine(program.Cells[0])
	}
	meeting.startSpeaker()
	return meeting
}

func (meeting *testMeeting) issueToken(claims auth.Claims) string {
	claims.Meeting, claims.Expiry = meetingName, wallTime.Add(time.Hour)
	token, err := auth.IssueToken(standin.Suite{}, meeting.keys.AuthorityKey, claims)
	testutil.CheckNoError(meeting.tb, err)
	return token
}

func (meeting *testMeeting) startSpeaker() {
	host := meeting.addHost()
	program := speaker.New(meeting.now, host.newEnvironment(), speaker.Config{
		Deployment: &meeting.deployment, Token: meeting.issueToken(auth.Claims{Subject: "speaker", Role: auth.Speaker, Speaker: 1}),
		Settings: settings.GetDefaults(), RequestKeyFrame: func(clock.Instant, media.Kind) {},
	})
	host.startMachine(program)
	host.repeatTask(frameInterval, func(now clock.Instant) {
		for kind, size := range frameBytes {
			payload := fmt.Appendf(make([]byte, size-20), "%20d", now)
			meeting.payloads[string(payload)] = true
			_ = program.PublishFrame(now, media.Frame{Kind: media.Kind(kind), IsKey: true, Level: 25, CaptureTime: now, Payload: payload}) // It fails until a server is ready.
		}
	})
}

// testAttendee is an attendee whose player checks the order and the content of its frames.
type testAttendee struct {
	*testHost
	program      *attendee.Attendee
	nextCounters map[media.StreamID]uint32
	frameCounts  [media.KindCount]int
}

func (meeting *testMeeting) startAttendees(count int) (attendees []*testAttendee) {
	for range count {
		added := &testAttendee{testHost: meeting.addHost(), nextCounters: map[media.StreamID]uint32{}}
		added.program = attendee.New(meeting.now, added.newEnvironment(), attendee.Config{
			Deployment: &meeting.deployment, Token: meeting.issueToken(auth.Claims{Subject: added.address.String(), Role: auth.Attendee}), Settings: settings.GetDefaults(), Player: added,
		})
		added.startMachine(added.program)
		attendees = append(attendees, added)
	}
	return attendees
}

func (player *testAttendee) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	isPublished := player.meeting.payloads[string(bytes.Join(frame.Payloads, nil))]
	if next := player.nextCounters[frame.Stream]; frame.FirstCounter < next || !isPublished {
		player.meeting.tb.Fatalf("%v played counter %d of %v with a published payload %t, expected at least %d and true", player.address, frame.FirstCounter, frame.Stream, isPublished, next)
	}
	player.nextCounters[frame.Stream] = frame.FirstCounter + uint32(len(frame.Payloads))
	player.frameCounts[frame.Stream.Kind]++
}

func (*testAttendee) SkipChunks(clock.Instant, media.Skip)                   {}
func (*testAttendee) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}
func (*testAttendee) SetReducedQuality(clock.Instant, bool)                  {}

// measurePlayedShares runs for duration, and returns the share of each kind's frames that attendees played.
func (meeting *testMeeting) measurePlayedShares(attendees []*testAttendee, duration time.Duration) (shares [media.KindCount]float64) {
	for _, player := range attendees {
		player.frameCounts = [media.KindCount]int{}
	}
	meeting.advanceTime(duration)
	for _, player := range attendees {
		for kind, count := range player.frameCounts {
			shares[kind] += float64(count) / float64(len(attendees)*int(duration/frameInterval))
		}
	}
	return shares
}

func (meeting *testMeeting) scheduleEvent(at clock.Instant, run func(now clock.Instant)) {
	index := sort.Search(len(meeting.events), func(index int) bool { return meeting.events[index].at <= at })
	meeting.events = slices.Insert(meeting.events, index, event{at, run})
}

func (meeting *testMeeting) advanceTime(duration time.Duration) {
	end := meeting.now.Add(duration)
	for last := len(meeting.events) - 1; meeting.events[last].at <= end; last = len(meeting.events) - 1 {
		next := meeting.events[last]
		meeting.events, meeting.now = meeting.events[:last], next.at
		next.run(next.at)
	}
	meeting.now = end
}

func (meeting *testMeeting) addHost() *testHost {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + len(meeting.hosts))}), 7000)
	host := &testHost{meeting: meeting, address: address, disk: disk.New(meeting.random), wakeTime: clock.Never}
	meeting.hosts[address] = host
	return host
}

func (host *testHost) newEnvironment() node.Environment {
	return node.Environment{
		Network: host, Mailbox: host, Disk: host, Suite: host, Random: host.meeting.random, RetainBytes: bytes.Clone, Logger: slog.New(slog.DiscardHandler),
		Entropy: rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32d", host.meeting.random.Uint64())))), GetWallTime: func() time.Time { return wallTime },
	}
}

func (host *testHost) startMachine(machine node.Machine) {
	host.machine = machine
	host.Post(machine.HandleTimeout)
}

// scheduleTask runs task after delay, and then sets the machine's timer.
func (host *testHost) scheduleTask(delay time.Duration, task func(now clock.Instant)) {
	host.meeting.scheduleEvent(host.meeting.now.Add(delay), func(now clock.Instant) {
		if task(now); host.machine == nil {
			return
		}
		if deadline := max(host.machine.GetNextDeadline(), now.Add(time.Microsecond)); deadline < host.wakeTime {
			host.wakeTime = deadline
			host.scheduleTask(deadline.Sub(now), func(now clock.Instant) {
				if host.wakeTime == deadline {
					host.wakeTime = clock.Never
					host.machine.HandleTimeout(now)
				}
			})
		}
	})
}

func (host *testHost) repeatTask(interval time.Duration, task func(now clock.Instant)) {
	host.scheduleTask(interval, func(now clock.Instant) {
		task(now)
		host.repeatTask(interval, task)
	})
}

func (host *testHost) Post(task func(now clock.Instant)) { host.scheduleTask(0, task) }

func (host *testHost) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	host.scheduleTask(time.Millisecond, func(now clock.Instant) { done(now, host.disk.ExecuteRequest(&request)) })
}

func (host *testHost) SendPacket(destination node.Endpoint, packet []byte) {
	if len(packet) > node.MaxPacketBytes {
		host.meeting.tb.Fatalf("%v sent %d bytes, expected at most %d", host.address, len(packet), node.MaxPacketBytes)
	}
	if receiver := host.meeting.hosts[destination.Address]; receiver != nil && receiver.machine != nil && !destination.IsStream {
		packet = bytes.Clone(packet)
		receiver.scheduleTask(packetDelay, func(now clock.Instant) {
			receiver.machine.HandlePacket(now, node.Endpoint{Address: host.address}, packet)
		})
	}
}

func (*testHost) GetUnsentBytes(node.Endpoint) int { return 0 }

func (*testHost) CloseStream(node.Endpoint) {}

func (host *testHost) GetLocalAddress() (netip.AddrPort, int) { return host.address, 32 }

func (host *testHost) NewAEAD(key [32]byte) cipher.AEAD {
	return rewritingAEAD{host.Suite.NewAEAD(key), host}
}

type rewritingAEAD struct {
	cipher.AEAD
	host *testHost
}

func (aead rewritingAEAD) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	if rewrite := aead.host.rewriteMessage; rewrite != nil && len(plaintext) > 0 {
		plaintext = rewrite(bytes.Clone(plaintext))
	}
	return aead.AEAD.Seal(destination, nonce, plaintext, additionalData)
}
