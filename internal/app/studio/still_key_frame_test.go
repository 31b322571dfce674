package studio

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// fadeOptions make pictures whose luma is 20 plus 4 times their index at 60 a second, without those from 0.4 s to 3.4 s.
const fadeOptions = "-f lavfi -i color=s=160x90:r=60,geq=lum=20+4*mod(N\\,50):cb=128:cr=128,select=not(between(n\\,24\\,203)) -f lavfi -i sine=r=48000 " +
	"-fps_mode vfr -t 3.6 -c:v libx264 -preset veryfast -tune zerolatency -qp 5 -g 15 -sc_threshold 0 -c:a aac -max_interleave_delta 0 "

func TestLastPictureOfAPausedVideoBecomesAKeyFrame(t *testing.T) {
	for _, inputFormat := range []string{"flv", "mpegts"} {
		t.Run(inputFormat, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				packets, connection := encodePackets(t, fadeOptions, inputFormat), test.openConnection()
				firstTime := packets[slices.IndexFunc(packets, func(packet inputPacket) bool { return !packet.isConfig })].decodingTime
				resumeIndex := slices.IndexFunc(packets, func(packet inputPacket) bool { return packet.decodingTime > firstTime+3*time.Second })
				connection.sendPackets(packets[:resumeIndex])
				var stillCount int
				for _, kind := range []media.Kind{media.ThumbnailVideo, media.MainVideo} {
					test.waitUntil(fmt.Sprintf("a second key frame of %v", kind), func() bool {
						stillCount = len(test.frames[kind])
						return stillCount > 1 && test.frames[kind][stillCount-1].IsKey
					})
				}
				checkLuma := func(frameCount, expectedIndex int) {
					t.Helper()
					// luma has the full range, and the source that from 16 to 235.
					if luma, _ := test.decodeLastPicture(frameCount); math.Round((float64(luma[0])*219/255+16-20)/4) != float64(expectedIndex) {
						t.Errorf("picture %d has the luma %d, expected that of the source's picture %d", frameCount, luma[0], expectedIndex)
					}
				}
				checkLuma(stillCount, 23)
				connection.sendPackets(packets[resumeIndex:])
				connection.finishStream()
				checkLuma(stillCount+6, 214%50)
			})
		})
	}
}

func TestStillKeyFrameNeedsAPauseAndADecodableGroup(t *testing.T) {
	t.Parallel()
	config, format := inputPacket{isConfig: true}, pictureFormat{width: 2}
	key, delta := inputPacket{decodingTime: time.Minute, isIDR: true}, inputPacket{decodingTime: time.Minute + time.Second}
	keyWithConfig := inputPacket{decodingTime: time.Minute, isIDR: true, format: format}
	for name, test := range map[string]struct {
		packets   []inputPacket
		audioLead time.Duration
		expected  bool
	}{
		"pause":                  {[]inputPacket{config, key, delta}, minAudioLead, true},
		"in-band parameter sets": {[]inputPacket{keyWithConfig, delta}, minAudioLead, true},
		"stall":                  {[]inputPacket{config, key, delta}, minAudioLead / 2, false},
		"first picture":          {[]inputPacket{config, key}, minAudioLead, false},
		"slide":                  {[]inputPacket{config, key, {decodingTime: time.Minute + keyFrameInterval}}, minAudioLead, false},
		"no key frame":           {[]inputPacket{config, delta, delta}, minAudioLead, false},
		"long group":             {append([]inputPacket{config, key}, slices.Repeat([]inputPacket{delta}, maxGroupPacketCount)...), minAudioLead, false},
		"B-frames":               {[]inputPacket{config, key, {decodingTime: delta.decodingTime, presentationOffset: time.Second}}, minAudioLead, false},
		"B-frames of motion":     {[]inputPacket{config, key, {decodingTime: delta.decodingTime, presentationOffset: minSparseInterval / 2}}, minAudioLead, true},
		"interlaced slide":       {[]inputPacket{{decodingTime: time.Minute, isIDR: true, format: pictureFormat{isInterlaced: true}}}, minAudioLead, true},
		"wrap":                   {[]inputPacket{config, {decodingTime: wrapPeriod - time.Second, isIDR: true}, {decodingTime: wrapPeriod}}, minAudioLead, false},
	} {
		var group inputGroup
		for _, packet := range test.packets {
			group.addPacket(packet)
		}
		if actual := group.needsStillKeyFrame(group.lastTime + test.audioLead); actual != test.expected {
			t.Errorf("needsStillKeyFrame is %t in the case %q, expected %t", actual, name, test.expected)
		}
	}
}

// Only the video's continuity counter shows a loss before the encoder's SRT connection.
func TestAudioReportsAPictureThatWasSkippedAfterALoss(t *testing.T) {
	t.Parallel()
	data := runFFmpeg(t, nil, sourceOptions+"-t 1 -f mpegts pipe:1")
	start := listPictureStarts(data)[10]
	packets := demultiplexPackets(t, bytes.NewReader(slices.Concat(data[:start], data[start+transportPacketBytes:])))
	if !slices.ContainsFunc(selectTrack(packets, audioTrack)[1:], func(packet inputPacket) bool { return packet.followsLoss }) {
		t.Error("no audio packet follows a loss, expected that the last decodable picture counts as replaced")
	}
}

// ffmpeg's decoder holds reordered pictures until further ones arrive, and its deinterlacer holds one.
func TestLastReorderedOrInterlacedPictureIsPublishedInItsPause(t *testing.T) {
	for name, options := range map[string]string{"B-frames": "-x264-params bframes=2", "interlaced": "-flags +ildct+ilme -s 160x96"} {
		t.Run(name, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				const pictureCount = 12
				connection := test.openConnection()
				connection.sendPackets(encodePackets(t, fmt.Sprintf("%s%s -vf trim=end_frame=%d -t 3", sourceOptions, options, pictureCount), "flv"))
				test.waitForFrames(media.MainVideo, pictureCount)
				connection.finishStream()
			})
		})
	}
}

func TestVideoContinuesAfterAPauseThatReleasedItsHeldPicture(t *testing.T) {
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		options := strings.NewReplacer("160x90:r=60", "160x96:r=25", ",24", ",10", ",203", ",84").Replace(fadeOptions)
		packets, connection := encodePackets(t, options+"-flags +ildct+ilme", "flv"), test.openConnection()
		resumeIndex := slices.IndexFunc(packets, func(packet inputPacket) bool { return packet.decodingTime > 3*time.Second })
		connection.sendPackets(packets[:resumeIndex])
		const pausedCount, resumedCount = 10, 6 // The last picture before the pause is repeated as a key frame.
		test.waitForFrames(media.MainVideo, pausedCount)
		connection.sendPackets(packets[resumeIndex:])
		connection.finishStream()
		if luma, _ := test.decodeLastPicture(pausedCount + resumedCount); math.Round((float64(luma[0])*219/255+16-20)/4) != 89%50 {
			t.Errorf("the last picture has the luma %d, expected that of the source's picture 89", luma[0])
		}
	})
}

// A live encoder that reorders pictures holds its latest ones, so the last that has arrived can be a slide from backstage.
func TestPictureThatADecoderHeldForReorderingIsNotRepeatedAsCurrent(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		test := newSimulatedStudio(t)
		test.pictures, test.frameIntervals[videoTrack] = test.pictures[:1], time.Hour
		if isHeld {
			test.transcoders[videoTrack].speedPercent = 0
		}
		test.advanceTime(4 * time.Second)
		test.publisher.noteReorderedPause(test.publisher.timeline.getNewestPictureTime())
		test.endFaults()
		test.advanceTime(time.Second)
		test.toggleStage()
		test.receiver.RequestKeyFrame(test.now, media.MainVideo)
		if test.advanceTime(3 * time.Second); test.lastRepetition.CaptureTime == 0 || test.lastRepetition.GetSourceTime() < test.getOnAirStart() != isHeld {
			t.Errorf("with isHeld=%t, the repetition at %d has the source time %d, expected one before %d only for a held picture",
				isHeld, test.lastRepetition.CaptureTime, test.lastRepetition.GetSourceTime(), test.getOnAirStart())
		}
	}
}
