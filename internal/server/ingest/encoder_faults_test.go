package ingest_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

// encoderTrack is a track of a whipEncoder. Every frame is a key frame, so none depends on a withheld one.
type encoderTrack struct {
	header     rtp.Header
	payloads   [][]byte
	interval   time.Duration
	frameTicks uint32
	// startTime is the media time of the first frame.
	startTime time.Duration
	// captureTimes and published are indexed by frame number. sentCount frames have left the encoder.
	captureTimes []time.Duration
	published    []*sentFrame
	sentCount    int
}

// whipEncoder is the source of speaker 1. Its RTP packets pass a queue and the gateway's receiver.
type whipEncoder struct {
	cluster  *cluster
	receiver *rtpinput.Receiver
	tracks   [2]encoderTrack
	// The encoder has captured up to mediaTime, and has sent up to sentTime at speedPercent of real time.
	mediaTime, sentTime, speedPercent           time.Duration
	isClockStopped, isConnected, isPage, isFile bool
}

const encoderLevelExtensionID = 1

func newWHIPEncoder(cluster *cluster) *whipEncoder {
	encoder, publisher := &whipEncoder{cluster: cluster}, cluster.speakers[1]
	clipFrames := clip.LoadFrames(0)
	picture := clipFrames[slices.IndexFunc(clipFrames, func(frame clip.Frame) bool { return frame.Kind == media.ThumbnailVideo })].Payload
	encoder.tracks[media.Audio] = encoderTrack{header: rtp.Header{SSRC: 1}, payloads: [][]byte{{0xf8, 1, 2}}, interval: 20 * time.Millisecond, frameTicks: 960}
	encoder.tracks[media.MainVideo] = encoderTrack{header: rtp.Header{SSRC: 2}, payloads: new(codecs.H264Payloader).Payload(200, picture), interval: 40 * time.Millisecond, frameTicks: 3600}
	testutil.CheckNoError(cluster.t, encoder.tracks[media.Audio].header.SetExtension(encoderLevelExtensionID, []byte{20}))
	publisher.filterFrame = func(*media.Frame) bool { return false }
	encoder.receiver = rtpinput.NewReceiver(rtpinput.Config{
		StartTime: publisher.process.readClock(), SendFeedback: func(rtcp.Packet) {},
		GetOnAirStart: func() clock.Instant { return publisher.getStatus().OnAirStart },
		PublishFrame: func(frame media.Frame) {
			_ = publisher.machine.PublishFrame(publisher.process.readClock(), frame) // A frame above the rate limit is still recorded.
			if frame.Kind != media.ThumbnailVideo && frame.Repeat == media.Original {
				track := &encoder.tracks[frame.Kind]
				track.published = append(track.published, cluster.frames[len(cluster.frames)-1])
			}
		},
	})
	return encoder
}

func (encoder *whipEncoder) connect() {
	encoder.isConnected = true
	encoder.receiver.StartSession(encoder.cluster.speakers[1].process.readClock(), rtpinput.Publisher{IsPage: encoder.isPage, IsFile: encoder.isFile})
	encoder.receiver.AddAudioTrack(encoder.tracks[media.Audio].header.SSRC, encoderLevelExtensionID)
	testutil.CheckNoError(encoder.cluster.t, encoder.receiver.AddVideoTrack(encoder.tracks[media.MainVideo].header.SSRC))
}

func (encoder *whipEncoder) runFor(duration time.Duration) {
	for range duration / rtpinput.TimeoutInterval {
		if encoder.cluster.RunFor(rtpinput.TimeoutInterval); !encoder.isClockStopped {
			encoder.mediaTime += rtpinput.TimeoutInterval
		}
		encoder.sentTime = min(encoder.sentTime+rtpinput.TimeoutInterval*encoder.speedPercent/100, encoder.mediaTime)
		encoder.cluster.speakers[1].process.runTask(func(now clock.Instant) {
			for kind := range encoder.tracks {
				encoder.advanceTrack(now, &encoder.tracks[kind])
			}
			testutil.CheckNoError(encoder.cluster.t, encoder.receiver.HandleTimeout(now))
		})
	}
}

func (encoder *whipEncoder) advanceTrack(now clock.Instant, track *encoderTrack) {
	getMediaTime := func(index int) time.Duration { return track.startTime + time.Duration(index)*track.interval }
	if getMediaTime(len(track.captureTimes)) < encoder.mediaTime {
		track.captureTimes = append(track.captureTimes, encoder.cluster.Now)
	}
	for ; encoder.isConnected && getMediaTime(track.sentCount) < encoder.sentTime; track.sentCount++ {
		for index, payload := range track.payloads {
			track.header.Marker = index == len(track.payloads)-1
			testutil.CheckNoError(encoder.cluster.t, encoder.receiver.HandlePacket(now, &rtp.Packet{Header: track.header, Payload: payload}))
			track.header.SequenceNumber++
		}
		track.header.Timestamp += track.frameTicks
	}
}

// checkTrack expects no off-air frame of kind to be announced or exported, and each on-air one to be exported or named.
func (encoder *whipEncoder) checkTrack(result *exported, kind media.Kind, commands []issuedCommand) (exportedCount int) {
	// An export omits up to maxErrorBound of late media without a report, beside the time in which a command reaches the speaker.
	const maxDatingError = 80 * time.Millisecond
	var unreportedDuration time.Duration
	t, track := encoder.cluster.t, &encoder.tracks[kind]
	if kind != media.Audio {
		commands = slices.DeleteFunc(slices.Clone(commands), func(command issuedCommand) bool {
			return command.kind == control.MuteSpeaker || command.kind == control.UnmuteSpeaker
		})
	}
	if len(track.published) != len(track.captureTimes) {
		t.Fatalf("%d %v frames are published, expected %d", len(track.published), kind, len(track.captureTimes))
	}
	for index, frame := range track.published {
		captureTime := track.captureTimes[index]
		isNearCommand := slices.ContainsFunc(commands, func(command issuedCommand) bool { return (command.time - captureTime).Abs() < maxDatingError })
		header, _, _ := media.ParseBody(frame.bodies[0])
		sourceSeconds := (time.Duration(header.GetSourceTimestamp()) * media.TimestampUnit).Seconds()
		isNamed := slices.ContainsFunc(result.Withheld, func(part export.WithheldMedia) bool {
			return sourceSeconds >= part.StartSeconds && sourceSeconds <= part.EndSeconds
		})
		isAnnounced := slices.ContainsFunc(encoder.cluster.servers, func(server *testServer) bool { return server.cells.frames[frame] != nil })
		_, isExported := result.speakers[frame]
		switch isOnAir := isAudioOnAir(commands, captureTime); {
		case !isOnAir && (isExported || isAnnounced) && !isNearCommand:
			t.Fatalf("%v frame %d from %v is exported %t and announced %t, expected neither off air; the commands are %v", kind, index, captureTime, isExported, isAnnounced, commands)
		case isOnAir && !isExported && !isNamed && !isNearCommand:
			if unreportedDuration += track.interval; unreportedDuration > maxErrorBound+track.interval {
				t.Errorf("%v of %v up to frame %d from %v are missing, expected them in the export or in %+v; the commands are %v",
					unreportedDuration, kind, index, captureTime, result.Withheld, commands)
				unreportedDuration = 0
			}
		case isExported:
			exportedCount, unreportedDuration = exportedCount+1, 0
		}
	}
	return exportedCount
}

// runEncoderFaults draws a queue before the connection, a late track, stalls, backlogs and clock stops across mutes and moves.
func runEncoderFaults(t *testing.T, seed uint64) {
	random, cluster := rand.New(rand.NewPCG(seed, 3)), startMeeting(t, getSingleRegionConfig(1).setSeed(seed))
	encoder := newWHIPEncoder(cluster)
	getDuration := func(maxSeconds int) time.Duration {
		return time.Duration(1+random.IntN(10*maxSeconds)) * time.Second / 10
	}
	var commands []issuedCommand
	giveCommand := func(kind control.ActionKind) {
		commands = append(commands, issuedCommand{kind: kind, time: cluster.command(0, control.Action{Kind: kind, Speaker: 1}, 0)})
	}
	restrictions := [][2]control.ActionKind{{control.MuteSpeaker, control.UnmuteSpeaker}, {control.MoveBackstage, control.MoveOnStage}}
	encoder.tracks[random.IntN(2)].startTime = time.Duration(random.IntN(3)) * 2 * time.Second
	// The encoder connects with a queue from before a command, in half of the seeds.
	giveCommand(control.MoveBackstage)
	cluster.RunFor(time.Second)
	encoder.runFor(time.Duration(seed%2) * getDuration(4))
	giveCommand(control.MoveOnStage)
	encoder.connect()
	encoder.speedPercent = []time.Duration{200, 400, 100_000}[random.IntN(3)]
	encoder.runFor(6 * time.Second)
	for range 4 {
		for _, kind := range restrictions[random.IntN(2)] {
			encoder.isClockStopped, encoder.speedPercent = seed%4 < 2 && random.IntN(4) == 0, []time.Duration{0, 0, 50, 100, 110, 200, 100_000}[random.IntN(7)]
			encoder.runFor(getDuration(2))
			giveCommand(kind)
			encoder.runFor(getDuration(1))
			encoder.isClockStopped, encoder.speedPercent = false, []time.Duration{100, 200, 100_000}[random.IntN(3)]
			encoder.runFor(getDuration(2))
		}
	}
	encoder.speedPercent = 100_000
	encoder.runFor(5 * time.Second)
	encoder.isClockStopped = true
	encoder.runFor(resendTime)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	for _, kind := range []media.Kind{media.Audio, media.MainVideo} {
		if count := encoder.checkTrack(result, kind, commands); count == 0 {
			t.Errorf("no %v frame is exported, expected some", kind)
		}
	}
}

func TestNumberedFramesOfAWHIPEncoderAreExportedOrNamedOnlyIfOnAir(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, "faults", 16, runEncoderFaults)
}

func TestVideoWhoseBacklogEndsJustAfterTheAudiosIsExported(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{43, 374, 478, 495} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runEncoderFaults(t, seed) })
	}
}

func TestLateVideoBesideTimelyAudioIsExportedOrNamed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{123, 435} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runEncoderFaults(t, seed) })
	}
}
