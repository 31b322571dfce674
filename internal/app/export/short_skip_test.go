package export_test

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSkipOfUnderTwoPacketsIsExportedAtTheTrueTimes(t *testing.T) {
	checkShortSkips(t, 150*time.Millisecond, 4*time.Second)
}

func TestStandingDelayOfUnderOnePacketIsNotInTheExport(t *testing.T) {
	checkShortSkips(t, 50*time.Millisecond, 10*time.Second)
}

func checkShortSkips(t *testing.T, minQueueDelay, queueDuration time.Duration) {
	const startTime, packetCount, packetDuration = clock.Instant(time.Minute), 200, 120 * time.Millisecond
	for queueDelay := minQueueDelay; queueDelay <= 250*time.Millisecond; queueDelay += 20 * time.Millisecond {
		writer := newDirectoryWriter(t, observer{end: time.Hour})
		receiver := rtpinput.NewReceiver(rtpinput.Config{SendFeedback: func(rtcp.Packet) {}, PublishFrame: func(frame media.Frame) {
			captureTime := time.Duration(frame.CaptureTime)
			writer.addFrame(captureTime, history.LiveChunk{Stream: media.StreamID{Speaker: 1}, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: true}, frame)
		}})
		receiver.StartSession(startTime, rtpinput.Publisher{})
		receiver.AddAudioTrack(1, 1)
		header := rtp.Header{SSRC: 1}
		testutil.CheckNoError(t, header.SetExtension(1, []byte{20}))
		getArrivalTime := func() clock.Instant {
			offset := time.Duration(header.SequenceNumber) * packetDuration
			if offset >= 8*time.Second && offset < 8*time.Second+queueDuration {
				offset += queueDelay
			}
			return startTime.Add(offset)
		}
		for now := startTime; header.SequenceNumber < packetCount || receiver.HasHeldFrames(); now = now.Add(rtpinput.TimeoutInterval) {
			for header.SequenceNumber < packetCount && getArrivalTime() <= now {
				// The payload has six Opus frames of 20 ms.
				testutil.CheckNoError(t, receiver.HandlePacket(now, &rtp.Packet{Header: header, Payload: []byte{0xfb, 6, 1, 1, 1, 1, 1, 1}}))
				header.SequenceNumber, header.Timestamp = header.SequenceNumber+1, header.Timestamp+5760
			}
			testutil.CheckNoError(t, receiver.HandleTimeout(now))
		}
		writer.flushNotes(2 * time.Minute)
		selection, err := export.SelectFrames(t.Context(), writer.openArchive(), export.SelectionOptions{}, nil)
		testutil.CheckNoError(t, err)
		var frames []export.Frame
		for _, part := range selection.Files[1].Audio {
			frames = append(frames, part.Frames...)
		}
		if len(frames) != packetCount {
			t.Fatalf("after a queue of %v, the file has %d packets, expected %d", queueDelay, len(frames), packetCount)
		}
		for index, frame := range frames {
			if offset := frame.GetTime() - frames[0].GetTime() - time.Duration(index)*packetDuration; offset.Abs() > 25*time.Millisecond {
				t.Fatalf("after a queue of %v, packet %d is %v late, expected within 25ms", queueDelay, index, offset)
			}
		}
	}
}
