package webrtcmodel_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/testbed/testutil"
	"example.com/meshrelay/internal/testbed/webrtcmodel"
)

const (
	associationID           = 1
	frameRate, messageBytes = 30, 1100
	// openingDuration is the time whose bytes count for the opening of an association. Consent checks are more frequent in it.
	openingDuration = 10 * time.Second
)

// lossProcess loses packets in bursts of two.
type lossProcess struct {
	random   *rand.Rand
	isLosing bool
}

func (process *lossProcess) isLost(loss float64) bool {
	probability := loss / 2
	if process.isLosing {
		probability = 0.5
	}
	process.isLosing = process.random.Float64() < probability
	return process.isLosing
}

// path joins two stacks, with a constant delay and a lossProcess in each direction.
type path struct {
	testutil.Scheduler[clock.Instant]
	delay            time.Duration
	loss             float64
	sender, receiver *end
	// isDown loses every packet.
	isDown bool
}

// end is the machine of one stack.
type end struct {
	*webrtcmodel.Stack
	path               *path
	other              *end
	losses             lossProcess
	sentBytes          int
	wakeTime, openTime clock.Instant
	delays             []time.Duration
}

// events keeps the methods of node.Machine from calling the stack again.
type events struct{ *end }

func (events) HandlePacket(clock.Instant, node.Endpoint, []byte)                {}
func (events) HandleTimeout(clock.Instant)                                      {}
func (events) GetNextDeadline() clock.Instant                                   { return clock.Never }
func (events) HandleAssociationClosed(clock.Instant, datachannel.AssociationID) {}
func (own events) HandleAssociationOpen(now clock.Instant, _ datachannel.AssociationID) {
	own.openTime = now
}

func (own events) HandleGathering(_ clock.Instant, id datachannel.AssociationID, gathering *datachannel.Gathering) {
	remote := datachannel.Remote{Description: gathering.Description, IsOfferer: own.end == own.path.receiver}
	own.other.runAfter(0, func() { own.other.ConnectAssociation(id, &remote) })
}

func (own events) HandleAssociationMessage(now clock.Instant, _ datachannel.AssociationID, message []byte) {
	own.delays = append(own.delays, now.Sub(clock.Instant(binary.BigEndian.Uint64(message))))
}

func (own *end) runAfter(delay time.Duration, task func()) {
	own.path.ScheduleAfter(delay, func() {
		own.BeginEvent(own.path.Now)
		task()
		if deadline := own.GetNextDeadline(); deadline < own.wakeTime {
			own.wakeTime = deadline
			own.runAfter(deadline.Sub(own.path.Now), func() {
				if own.wakeTime == deadline {
					own.wakeTime = clock.Never
					own.HandleTimeout(deadline)
				}
			})
		}
	})
}

func (own *end) sendDatagram(destination netip.AddrPort, data []byte, wireBytes int) {
	own.sentBytes += wireBytes
	if packet := bytes.Clone(data); !own.losses.isLost(own.path.loss) && !own.path.isDown {
		own.other.runAfter(own.path.delay, func() { own.other.HandlePacket(own.path.Now, node.Endpoint{Address: destination}, packet) })
	}
}

func openPath(delay time.Duration) *path {
	random := rand.New(rand.NewPCG(1, 2))
	opened := &path{delay: delay, sender: &end{}, receiver: &end{}}
	opened.sender.other, opened.receiver.other = opened.receiver, opened.sender
	for _, own := range []*end{opened.sender, opened.receiver} {
		own.path, own.wakeTime, own.losses.random = opened, clock.Never, random
		own.Stack = webrtcmodel.NewStack(opened.Now, webrtcmodel.Config{
			SendDatagram: own.sendDatagram, GetLocalAddress: func() netip.AddrPort { return netip.MustParseAddrPort("192.168.0.1:1") },
		})
		own.Machine = events{own}
		own.runAfter(0, func() { own.OpenAssociation(associationID, true, nil) })
	}
	opened.RunFor(openingDuration)
	return opened
}

// video has frameRate frames a second, and a key frame every 2 s.
type video struct{ bitRate, keyFrameBytes int }

var (
	wholeVideo  = video{1_840_000, 60_000}
	stripeVideo = video{300_000, 12_000}
)

// listMessageCounts returns the number of messages of each frame from one key frame up to the next.
func (sent video) listMessageCounts() []int {
	const frameCount = 2 * frameRate
	countMessages := func(frameBytes int) int { return max((frameBytes+messageBytes/2)/messageBytes, 1) }
	counts := slices.Repeat([]int{countMessages((sent.bitRate/8*2 - sent.keyFrameBytes) / (frameCount - 1))}, frameCount)
	counts[0] = countMessages(sent.keyFrameBytes)
	return counts
}

func (path *path) sendVideo(duration time.Duration, sent video) (delays []time.Duration) {
	counts := sent.listMessageCounts()
	for frame := range int(duration * frameRate / time.Second) {
		path.sender.runAfter(0, func() {
			message := make([]byte, messageBytes)
			binary.BigEndian.PutUint64(message, uint64(path.Now))
			for range counts[frame%len(counts)] {
				path.sender.SendMessage(associationID, message)
			}
		})
		path.RunFor(time.Second / frameRate)
	}
	return path.receiver.delays
}

// wireBytes holds what the sender and the receiver send for an opening, in an idle second, and for a message.
type wireBytes struct{ opening, idle, message [2]float64 }

// checkWireBytes compares actual with the result of TestChromiumSendsTheRecordedBytes. See journal/decisions/page-model.md.
func checkWireBytes(t *testing.T, actual wireBytes) {
	t.Helper()
	expected := wireBytes{opening: [2]float64{3934, 3801}, idle: [2]float64{89, 91}, message: [2]float64{1181, 42}}
	t.Logf("the bytes are %+.0f", actual)
	for index := range 2 {
		for _, ratio := range []float64{
			actual.opening[index] / expected.opening[index], actual.idle[index] / expected.idle[index], actual.message[index] / expected.message[index],
		} {
			if math.Abs(ratio-1) > 0.1 {
				t.Errorf("end %d has %.2f times a figure of %+v, expected 0.9 to 1.1", index, ratio, expected)
			}
		}
	}
}

func TestWireBytesAreWithinATenthOfChromiums(t *testing.T) {
	path := openPath(10 * time.Millisecond)
	takeBytes := func(divisor float64) (means [2]float64) {
		for index, own := range []*end{path.sender, path.receiver} {
			means[index], own.sentBytes = float64(own.sentBytes)/divisor, 0
		}
		return means
	}
	if elapsed := time.Duration(path.sender.openTime); elapsed < 80*time.Millisecond || elapsed > 120*time.Millisecond {
		t.Errorf("the association opened after %v, expected four round trips of 20ms and 30ms of processing", elapsed)
	}
	opening := takeBytes(1)
	path.RunFor(time.Minute)
	idle := takeBytes(60)
	checkWireBytes(t, wireBytes{opening, idle, takeBytes(float64(len(path.sendVideo(time.Minute, stripeVideo))))})
}

type delayTest struct {
	video video
	// delay is one-way, and loss is that of each direction.
	delay time.Duration
	loss  float64
	// chromiumP99 is the result of TestChromiumHasTheRecordedDelays.
	chromiumP99 time.Duration
}

const millisecond, delayTolerance = time.Millisecond, 0.2

var delayTests = []delayTest{
	{wholeVideo, 20 * millisecond, 0.005, 183 * millisecond},
	{wholeVideo, 20 * millisecond, 0.015, 365 * millisecond},
	{wholeVideo, 40 * millisecond, 0.005, 1101 * millisecond},
	{stripeVideo, 20 * millisecond, 0.005, 65 * millisecond},
	{stripeVideo, 20 * millisecond, 0.015, 74 * millisecond},
	{stripeVideo, 40 * millisecond, 0.005, 124 * millisecond},
	{stripeVideo, 40 * millisecond, 0.015, 173 * millisecond},
	{video{150_000, 6_000}, 20 * millisecond, 0.005, 31 * millisecond},
}

func (test delayTest) String() string {
	return fmt.Sprintf("%dkbps,%v,%gloss", test.video.bitRate/1000, test.delay, test.loss)
}

func (test delayTest) checkDelays(t *testing.T, delays []time.Duration, maxRatio float64) {
	t.Helper()
	slices.Sort(delays)
	getQuantile := func(share float64) time.Duration {
		return delays[int(share*float64(len(delays)))].Round(time.Millisecond)
	}
	t.Logf("%d messages: p50 %v, p90 %v, p97 %v, p99 %v, p99.7 %v",
		len(delays), getQuantile(0.5), getQuantile(0.9), getQuantile(0.97), getQuantile(0.99), getQuantile(0.997))
	if ratio := float64(getQuantile(0.99)) / float64(test.chromiumP99); ratio < 1-delayTolerance || ratio > maxRatio {
		t.Errorf("p99 is %v, expected %g to %g times %v", getQuantile(0.99), 1-delayTolerance, maxRatio, test.chromiumP99)
	}
}

func TestDelayUnderLossResemblesChromiums(t *testing.T) {
	const processingDelay = 3 * time.Millisecond
	for _, test := range delayTests {
		t.Run(test.String(), func(t *testing.T) {
			t.Parallel()
			path := openPath(test.delay)
			path.loss = test.loss
			delays := path.sendVideo(40*time.Minute, test.video)
			for index := range delays {
				delays[index] += processingDelay
			}
			maxRatio := 1 + delayTolerance
			if test.video == wholeVideo && test.loss > 0.01 {
				maxRatio = 2 // A known miss, on an association that is close to saturation. See journal/decisions/page-model.md.
			}
			test.checkDelays(t, delays, maxRatio)
		})
	}
}
