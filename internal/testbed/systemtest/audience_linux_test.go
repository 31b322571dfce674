package systemtest_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	// audienceVariable is set in the processes that host the benchmarks' attendees.
	audienceVariable = "MESHRELAY_BENCHMARK_AUDIENCE"
	// maxProcessAttendeeCount leaves a process enough CPU even if all its attendees become relays.
	maxProcessAttendeeCount = 100
	// The attendees from firstLANNumber on are in lanCount sites of the subnet map, of 256 each.
	firstLANNumber, lanCount = 200 << 8, 40
	// earlyArrivalMargin exceeds the delays of a valid load.
	earlyArrivalMargin = 200 * time.Millisecond
)

// audienceSpec describes attendees that start evenly over JoinDuration.
type audienceSpec struct {
	Count        int
	JoinDuration time.Duration
	UploadLimit  int64
	IsUDPBlocked bool
	// HasLAN lets such attendees supply each other. Like pages, they then share media and reach the servers only by WebSockets.
	HasLAN bool
	// startAudience sets the remaining fields for each process.
	DeploymentPath string
	FirstNumber    int
	Tokens         []string
}

// audienceTotals is what a group of attendees has played.
type audienceTotals struct {
	// JoinedCount counts the attendees that have played audio.
	JoinedCount, PayloadBytes int64
	// These are the counters of playoutTotals.
	AudioFrames, SkippedAudioChunks int64
	// NewText has the items since the previous request.
	NewText []textArrival
}

// audience is a group of real attendee machines in other processes, each on its own loopback address.
type audience struct {
	b        *testing.B
	requests []*json.Encoder
	replies  []*json.Decoder
}

// startAudience returns once all attendees have joined.
func (load *load) startAudience(spec audienceSpec) *audience {
	group := &audience{b: load.b}
	spec.DeploymentPath = filepath.Join(load.meeting.directory, config.DeploymentFileName)
	for remainingCount := spec.Count; remainingCount > 0; remainingCount -= maxProcessAttendeeCount {
		spec.FirstNumber, spec.Tokens = load.attendeeCount, nil
		if spec.HasLAN {
			spec.FirstNumber += firstLANNumber
		}
		for range min(remainingCount, maxProcessAttendeeCount) {
			spec.Tokens = append(spec.Tokens, load.issueAttendeeToken())
		}
		command := exec.CommandContext(load.b.Context(), os.Args[0], "-test.run=^TestAudienceProcess$", "-test.timeout=0")
		command.Env = append(os.Environ(), audienceVariable+"=1", "GOMAXPROCS=1")
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Linux divides processor time among sessions first.
		input, err := command.StdinPipe()
		testutil.CheckNoError(load.b, err)
		output, err := command.StdoutPipe()
		testutil.CheckNoError(load.b, err)
		testutil.CheckNoError(load.b, command.Start())
		load.b.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
		group.requests, group.replies = append(group.requests, json.NewEncoder(input)), append(group.replies, json.NewDecoder(output))
		testutil.CheckNoError(load.b, group.requests[len(group.requests)-1].Encode(spec))
	}
	group.readReplies()
	testutil.WaitUntil(load.b, "every attendee has joined", func() bool { return group.getTotals().JoinedCount == int64(spec.Count) })
	return group
}

func (group *audience) getTotals() audienceTotals {
	for _, request := range group.requests {
		testutil.CheckNoError(group.b, request.Encode(struct{}{}))
	}
	return group.readReplies()
}

func (group *audience) readReplies() (sum audienceTotals) {
	for _, reply := range group.replies {
		var totals audienceTotals
		testutil.CheckNoError(group.b, reply.Decode(&totals))
		sum = audienceTotals{
			sum.JoinedCount + totals.JoinedCount, sum.PayloadBytes + totals.PayloadBytes,
			sum.AudioFrames + totals.AudioFrames, sum.SkippedAudioChunks + totals.SkippedAudioChunks, append(sum.NewText, totals.NewText...),
		}
	}
	return sum
}

// TestAudienceProcess reads a spec and opens its sockets. It answers that and each later request with its
// totals. The first request starts the attendees.
func TestAudienceProcess(t *testing.T) {
	if os.Getenv(audienceVariable) == "" {
		t.Skip("only the benchmarks run this process")
	}
	requests, replies := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var spec audienceSpec
	testutil.CheckNoError(t, requests.Decode(&spec))
	loaded, err := config.LoadDeployment(spec.DeploymentPath)
	testutil.CheckNoError(t, err)
	for index := 0; spec.IsUDPBlocked && index < len(loaded.Regions[0].Servers); index++ {
		// The cell's UDP address becomes that of a socket that nobody reads.
		unread, err := native.ListenSocket(netip.MustParseAddrPort("127.0.0.1:0"))
		testutil.CheckNoError(t, err)
		t.Cleanup(func() { _ = unread.Close() })
		loaded.Regions[0].Servers[index].CellAddresses[0] = unread.GetAddress()
	}
	hosts := make([]*native.Host, len(spec.Tokens))
	for index := range hosts {
		var dialer net.Dialer
		if spec.HasLAN {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(getAttendeeAddress(spec.FirstNumber + index))
		}
		hosts[index], err = native.OpenHost(native.HostConfig{
			ListenAddress: getAttendeeAddress(spec.FirstNumber + index), HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}},
			GetStreamURL: func(address netip.AddrPort) (string, bool) {
				return streamwire.GetStreamURL(&loaded.Deployment, address)
			},
		})
		testutil.CheckNoError(t, err)
		hosts[index].GetLocalAddress() // The first call lists the interfaces, which would delay the joins.
	}
	var totals playoutTotals
	startAttendees := sync.OnceFunc(func() {
		go joinMeeting(hosts, &spec, loaded, &totals)
	})
	getTotals := func() audienceTotals {
		return audienceTotals{totals.joinedCount.Load(), totals.payloadBytes.Load(), totals.audioFrames.Load(), totals.skippedAudioChunks.Load(), totals.takeArrivals()}
	}
	for replies.Encode(getTotals()) == nil && requests.Decode(&struct{}{}) == nil {
		startAttendees()
	}
}

// getAttendeeAddress returns a loopback address of its own for each number, with any free port.
func getAttendeeAddress(number int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + number>>8), byte(number), 1}), 0)
}

func formatLANMap() []byte {
	rows := []byte("subnet,site\n")
	for index := range lanCount {
		rows = fmt.Appendf(rows, "%v,office-%d\n", netip.PrefixFrom(getAttendeeAddress(firstLANNumber+index<<8).Addr(), 16).Masked(), index)
	}
	return rows
}

func joinMeeting(hosts []*native.Host, spec *audienceSpec, loaded *config.Deployment, totals *playoutTotals) {
	startTime := time.Now()
	for index, host := range hosts {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * spec.JoinDuration / time.Duration(len(hosts)))))
		environment := host.GetEnvironment()
		environment.Suite = unverifiedSuite{}
		host.Start(attendee.New(native.ReadClock(), environment, attendee.Config{
			Deployment: &loaded.Deployment, Token: spec.Tokens[index], Settings: loaded.Settings, Player: &totalingPlayer{playoutTotals: totals}, UploadLimit: spec.UploadLimit,
		}))
	}
}

// unverifiedSuite spares the load's attendees the signature checks, which are most of their CPU time.
type unverifiedSuite struct{ suite.Standard }

func (unverifiedSuite) VerifySignature(ed25519.PublicKey, []byte, []byte) bool { return true }

// playoutTotals is shared by the attendees of a process.
type playoutTotals struct {
	textRecorder
	joinedCount, payloadBytes, audioFrames, skippedAudioChunks atomic.Int64
	// missingAudioChunks counts the skipped chunks that had not arrived earlyArrivalMargin before. The others
	// were skipped because the load itself ran late.
	missingAudioChunks atomic.Int64
}

// totalingPlayer is the media.Player of one attendee.
type totalingPlayer struct {
	*playoutTotals
	hasPlayedAudio bool
	// arrivals is indexed by the counter of the only audio stream.
	arrivals [128]audioArrival
}

type audioArrival struct {
	counter uint32
	time    clock.Instant
}

func (player *totalingPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	player.countSkip(now, frame.Skip)
	if frame.Stream.Kind == media.Audio {
		player.audioFrames.Add(1)
		if !player.hasPlayedAudio {
			player.hasPlayedAudio = true
			player.joinedCount.Add(1)
		}
	}
	byteCount := 0
	for _, payload := range frame.Payloads {
		byteCount += len(payload)
	}
	player.payloadBytes.Add(int64(byteCount))
}

func (player *totalingPlayer) countSkip(now clock.Instant, skip media.Skip) {
	for counter := skip.FirstCounter; skip.Stream.Kind == media.Audio && counter < skip.EndCounter; counter++ {
		player.skippedAudioChunks.Add(1)
		if arrival := player.arrivals[counter%uint32(len(player.arrivals))]; arrival.counter != counter || now.Sub(arrival.time) < earlyArrivalMargin {
			player.missingAudioChunks.Add(1)
		}
	}
}

func (player *totalingPlayer) NoteAudioArrival(now clock.Instant, _ media.StreamID, counter uint32) {
	player.arrivals[counter%uint32(len(player.arrivals))] = audioArrival{counter: counter, time: now}
}

func (*totalingPlayer) SetReducedQuality(clock.Instant, bool) {}
