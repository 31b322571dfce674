package studio

import (
	"bytes"
	"fmt"
	"math"
	"slices"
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
