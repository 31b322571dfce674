package export_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

const queuedFrameCount, queuedFrameInterval = 1000, 20 * time.Millisecond

// selectQueuedFrames records an encoder's audio and video through a gateway and a queue, and returns both tracks of the speaker's file.
func selectQueuedFrames(t *testing.T, getQueueDelay func(mediaTime time.Duration) time.Duration, isOnAir func(index int) bool) (tracks [2][]export.Frame) {
	const startTime = clock.Instant(time.Minute)
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	var publishedCounts [media.RecordedKindCount]int
	receiver := rtpinput.NewReceiver(rtpinput.Config{SendFeedback: func(rtcp.Packet) {}, PublishFrame: func(frame media.Frame) {
		captureTime := time.Duration(frame.CaptureTime)
		if frame.Repeat == media.Original && frame.Kind != media.ThumbnailVideo {
			writer.addFrame(captureTime, history.LiveChunk{
				Stream: media.StreamID{Speaker: 1, Kind: frame.Kind}, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: isOnAir(publishedCounts[frame.Kind]),
			}, frame)
			publishedCounts[frame.Kind]++
		}
	}})
	receiver.StartSession(startTime, rtpinput.Publisher{})
	receiver.AddAudioTrack(1, 1)
	testutil.CheckNoError(t, receiver.AddVideoTrack(2))
	audio, video := rtp.Header{SSRC: 1}, rtp.Header{SSRC: 2}
	testutil.CheckNoError(t, audio.SetExtension(1, []byte{20}))
	var keyFrame [][]byte
	for _, frame := range clip.LoadFrames(0) {
		if frame.Kind == media.MainVideo && keyFrame == nil {
			keyFrame = new(codecs.H264Payloader).Payload(200, frame.Payload)
		}
	}
	var mediaTime time.Duration
	for now := startTime; mediaTime < queuedFrameCount*queuedFrameInterval || receiver.HasHeldFrames(); now = now.Add(rtpinput.TimeoutInterval) {
		for ; mediaTime < queuedFrameCount*queuedFrameInterval && startTime.Add(mediaTime+getQueueDelay(mediaTime)) <= now; mediaTime += queuedFrameInterval {
			testutil.CheckNoError(t, receiver.HandlePacket(now, &rtp.Packet{Header: audio, Payload: []byte{0xf8, 1, 1}}))
			for index, payload := range keyFrame {
				video.Marker = index == len(keyFrame)-1
				testutil.CheckNoError(t, receiver.HandlePacket(now, &rtp.Packet{Header: video, Payload: payload}))
				video.SequenceNumber++
			}
			audio.SequenceNumber, audio.Timestamp, video.Timestamp = audio.SequenceNumber+1, audio.Timestamp+960, video.Timestamp+1800
		}
		testutil.CheckNoError(t, receiver.HandleTimeout(now))
	}
	writer.flushNotes(2 * time.Minute)
	selection, err := export.SelectFrames(t.Context(), writer.openArchive(), export.SelectionOptions{}, nil)
	testutil.CheckNoError(t, err)
	for index, track := range []export.Track{selection.Files[1].Audio, selection.Files[1].Video} {
		for _, part := range track {
			tracks[index] = append(tracks[index], part.Frames...)
		}
	}
	return tracks
}

// checkTrueTimes expects the first onAirCount of every 10 frames.
func checkTrueTimes(t *testing.T, trackIndex int, frames []export.Frame, onAirCount int) {
	t.Helper()
	if expected := queuedFrameCount / 10 * onAirCount; len(frames) != expected {
		t.Fatalf("track %d has %d frames, expected %d", trackIndex, len(frames), expected)
	}
	for index, frame := range frames {
		expected := frames[0].GetTime() + time.Duration(index/onAirCount*10+index%onAirCount)*queuedFrameInterval
		if (frame.GetTime() - expected).Abs() > 25*time.Millisecond {
			t.Fatalf("frame %d of track %d is at %v, expected within 25ms of %v", index, trackIndex, frame.GetTime(), expected)
		}
	}
}

func TestSkippedFramesAreExportedAtTheirTrueTimes(t *testing.T) {
	const queueStart, drainStart = 2 * time.Second, 6 * time.Second
	for _, queueDelay := range []time.Duration{200 * time.Millisecond, 1100 * time.Millisecond} {
		for _, drainDivisor := range []time.Duration{1, 10} {
			t.Run(fmt.Sprintf("%v drained at 1/%d", queueDelay, drainDivisor), func(t *testing.T) {
				t.Parallel()
				getQueueDelay := func(mediaTime time.Duration) time.Duration {
					if mediaTime < queueStart {
						return 0
					}
					return max(queueDelay-max(mediaTime-drainStart, 0)/drainDivisor, 0)
				}
				// The off-air frames recur often enough to lie within each skip.
				for _, onAirCount := range []int{10, 7} {
					for trackIndex, frames := range selectQueuedFrames(t, getQueueDelay, func(index int) bool { return index%10 < onAirCount }) {
						checkTrueTimes(t, trackIndex, frames, onAirCount)
					}
				}
			})
		}
	}
}
