package studio

import (
	"bufio"
	"io"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
)

// MPEG-TS has the clock rate of video in RTP.
const videoTicksPerSecond, audioTicksPerSecond = 90_000, 48_000

// forwardFrames publishes the transcoder's output until it ends, or until ingest ends the session. The previous publisher
// continues until there is output.
func forwardFrames(output io.Reader, ingest *gateway.Ingest) (wasReplaced bool) {
	reader := &mpegts.Reader{R: bufio.NewReader(output)}
	if reader.Initialize() != nil {
		return false
	}
	publisher := ingest.OpenLocalPublisher()
	defer publisher.Close()
	for _, track := range reader.Tracks() {
		addTrack(publisher, reader, track)
	}
	for !publisher.IsClosed() {
		if reader.Read() != nil {
			return false
		}
	}
	return true
}

func addTrack(publisher gateway.LocalPublisher, reader *mpegts.Reader, track *mpegts.Track) {
	ssrc := uint32(track.PID)
	publishFrame := func(tickCount, ticksPerSecond int64, payload []byte) {
		publisher.CallReceiver(func(now clock.Instant, receiver *rtpinput.Receiver) error {
			// The reports put all tracks on one clock, so that the video's longer transcoding does not shift it against the audio.
			ntpTime := uint64(float64(tickCount) / float64(ticksPerSecond) * (1 << 32))
			err := receiver.HandleFrame(now, ssrc, uint32(tickCount), payload)
			receiver.HandleSenderReport(now, &rtcp.SenderReport{SSRC: ssrc, RTPTime: uint32(tickCount), NTPTime: ntpTime})
			return err
		})
	}
	if _, isAudio := track.Codec.(*codecs.Opus); isAudio {
		publisher.CallReceiver(func(_ clock.Instant, receiver *rtpinput.Receiver) error {
			receiver.AddAudioTrack(ssrc, 0)
			return nil
		})
		reader.OnDataOpus(track, func(timestamp int64, packets [][]byte) error {
			tickCount := timestamp * audioTicksPerSecond / videoTicksPerSecond
			for _, packet := range packets {
				publishFrame(tickCount, audioTicksPerSecond, packet)
				tickCount += opus.PacketDuration2(packet)
			}
			return nil
		})
		return
	}
	publisher.CallReceiver(func(_ clock.Instant, receiver *rtpinput.Receiver) error { return receiver.AddVideoTrack(ssrc) })
	reader.OnDataH264(track, func(timestamp, _ int64, units [][]byte) error {
		picture, err := h264.AnnexB(units).Marshal()
		publishFrame(timestamp, videoTicksPerSecond, picture)
		return err
	})
}
