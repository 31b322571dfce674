package studio

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func demultiplexPackets(t *testing.T, input io.Reader) (packets []inputPacket) {
	t.Helper()
	testutil.CheckNoError(t, readMPEGTSPackets(t.Context(), input, func(packet inputPacket) error {
		packets = append(packets, packet)
		return nil
	}))
	return packets
}

// listPictureStarts returns the offsets of the transport packets that start a picture in what ffmpeg has written.
func listPictureStarts(data []byte) (offsets []int) {
	const startOfVideoPID = 0x4100
	for offset := 0; offset < len(data); offset += transportPacketBytes {
		if binary.BigEndian.Uint16(data[offset+1:]) == startOfVideoPID {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

func TestPicturesAfterALossAreSkippedUntilAKeyFrame(t *testing.T) {
	t.Parallel()
	data := runFFmpeg(t, nil, sourceOptions+"-t 2 -f mpegts pipe:1")
	starts := listPictureStarts(data)
	for name, damaged := range map[string][]byte{
		"continuity counter": slices.Concat(data[:starts[10]], data[starts[10]+transportPacketBytes:]),
		"marker":             slices.Concat(data[:starts[10]], lossMarker[:], data[starts[10]:]),
	} {
		pictures := slices.DeleteFunc(demultiplexPackets(t, bytes.NewReader(damaged)), func(packet inputPacket) bool { return packet.kind != videoTrack })
		if len(pictures) != 35 || (pictures[10].decodingTime-pictures[0].decodingTime).Round(time.Millisecond) != time.Second {
			t.Errorf("with a loss that the %s shows, there are %d pictures, expected 10 and the 25 from the next key frame on", name, len(pictures))
		}
	}
}

func TestChangedProgramTableIsFollowed(t *testing.T) {
	for _, options := range [][2]string{{"-vn", ""}, {"", "-mpegts_start_pid 300 -mpegts_service_id 2"}, {"", "-c:a mp2"}} {
		t.Run(fmt.Sprint(options), func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				var data []byte
				for _, clipOptions := range options {
					data = append(data, runFFmpeg(t, nil, sourceOptions+"-t 1 "+clipOptions+" -f mpegts pipe:1")...)
				}
				connection := test.openConnection()
				connection.sendPackets(demultiplexPackets(t, bytes.NewReader(data)))
				connection.finishStream()
				test.waitForFrames(media.Audio, 90)
				test.waitForFrames(media.MainVideo, 25)
			})
		})
	}
}

func TestPaddedPictureDoesNotWaitForTheNext(t *testing.T) {
	t.Parallel()
	data := runFFmpeg(t, nil, sourceOptions+"-an -t 1 -f mpegts pipe:1")
	input, starts, waitingCount := bytes.NewReader(data), append(listPictureStarts(data), len(data)), 0
	index := 0
	testutil.CheckNoError(t, readMPEGTSPackets(t.Context(), iotest.OneByteReader(input), func(inputPacket) error {
		if index++; len(data)-input.Len() > starts[index] {
			waitingCount++
		}
		return nil
	}))
	if index != 25 || waitingCount > 3 {
		t.Errorf("%d of %d pictures waited for the next, expected at most the 3 of 25 that can end with a full transport packet", waitingCount, index)
	}
}

func TestPauseBetweenClipsLeavesNoUncertainty(t *testing.T) {
	const interval, pause = 40 * time.Millisecond, 6 * time.Second
	line, now := &timeline{}, simulationStart
	for clipIndex := range 2 {
		for index := range time.Duration(100) {
			packet := inputPacket{kind: videoTrack, decodingTime: index * interval}
			if now = now.Add(interval); clipIndex == 0 && index == 99 {
				now, packet.age = now.Add(pause), pause
			}
			line.addPacket(now, 0, &packet)
			if earliest, latest := line.getSourceSpan(packet.decodingTime); latest.Sub(earliest) > maxDatingError {
				t.Fatalf("picture %d of clip %d has a span of %v, expected at most %v", index, clipIndex, latest.Sub(earliest), maxDatingError)
			}
		}
	}
}

func TestCutBeforeAPauseOfTheVideoIsPublished(t *testing.T) {
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		const cutIndex = 33 // Both layers omit this frame of 60 a second.
		options := fmt.Sprintf("-f lavfi -i color=black:s=160x90:r=60,drawbox=c=white:t=fill:enable='gte(n,%d)' -frames:v %d -c:v libx264 -tune zerolatency", cutIndex, cutIndex+1)
		test.openConnection().sendPackets(encodePackets(t, options, "flv"))
		if luma, _ := test.decodeLastPicture(cutIndex/2 + 2); luma[0] < 200 {
			t.Errorf("the last picture has a luma of %d, expected white", luma[0])
		}
	})
}

func TestMotionWithRepeatedPicturesKeepsTheThumbnailsFrameRate(t *testing.T) {
	const source = "-f lavfi -i testsrc2=s=480x270:r=30,scroll=h=0.005,fps=60 -t 2 -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p"
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		connection := test.openConnection()
		connection.sendPackets(encodePackets(t, source, "flv"))
		connection.finishStream()
		frames := test.waitForFrames(media.ThumbnailVideo, 25)
		if duration := frames[24].GetSourceTime().Sub(frames[0].GetSourceTime()); duration < 1400*time.Millisecond {
			t.Errorf("25 thumbnail pictures span %v, expected about 1.6s at 15 a second", duration)
		}
	})
}

func TestPictureInMPEGTSIsPublishedBeforeTheNextArrives(t *testing.T) {
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		const pictureCount = 5
		connection := test.openConnection()
		for index, packet := range encodePackets(t, fmt.Sprintf("%s-an -r 5 -frames:v %d", sourceOptions, pictureCount), "mpegts") {
			connection.sendPackets([]inputPacket{packet})
			test.waitForFrames(media.MainVideo, index+1)
		}
		connection.finishStream()
		frames := test.waitForFrames(media.MainVideo, pictureCount)
		if distance := frames[pictureCount-1].GetSourceTime().Sub(frames[pictureCount-2].GetSourceTime()); distance < 100*time.Millisecond {
			t.Errorf("the last two pictures are %v apart, expected about 200ms", distance)
		}
	})
}
