package rebroadcast

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/app/studio"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
)

const (
	// firstPID plus a media.Kind is the PID of that video layer in ffmpeg's output.
	firstPID       = 0x100
	ticksPerSecond = 90_000
	// timestampOffset keeps the timestamps positive, although the Opus encoder's delay precedes the first sample.
	timestampOffset = time.Second
	packetDuration  = 20 * time.Millisecond
	// keyFrameInterval is the longest wait of an attendee for the picture, since the transcoder takes no requests.
	keyFrameInterval = 2 * time.Second
	// maxLogBytes is the part of ffmpeg's error output that a failure quotes.
	maxLogBytes = 300
)

// convertedFrame is a frame without its CaptureTime, and its time from the position at which the conversion started.
type convertedFrame struct {
	media.Frame
	offset time.Duration
}

// FindTranscoder returns the path of an ffmpeg that can convert a replay.
func FindTranscoder(ctx context.Context) (string, error) {
	return studio.FindTranscoderFor(ctx, "a rebroadcast needs")
}

// getTranscoderArguments converts source from position on to the tracks of its speaker or interpreter, as MPEG-TS. It may lack picture or sound.
func getTranscoderArguments(source source, position time.Duration, speaker settings.Speaker) []string {
	var layers []string
	for _, layer := range []struct {
		kind                                    media.Kind
		width, height, frameRate, bitsPerSecond int
	}{
		{media.MainVideo, 1280, 720, 30, speaker.Bitrate},
		{media.ThumbnailVideo, 320, 180, 15, rtpinput.ThumbnailBitsPerSecond},
		{media.MiddleVideo, 640, 360, 30, speaker.GetMiddleBitrate()},
	} {
		if layer.bitsPerSecond == 0 || source.isLanguage() {
			continue
		}
		// The buffer bounds a key frame, whose burst limits the mesh.
		layers = append(layers, fmt.Sprintf("-map 0:v:0? -streamid %[1]d:%[2]d -filter:v:%[1]d fps=%[3]d:start_time=0,%[4]s -g:v:%[1]d %[5]d -b:v:%[1]d %[6]d -maxrate:v:%[1]d %[6]d -bufsize:v:%[1]d %[7]d ",
			len(layers), firstPID+int(layer.kind), layer.frameRate, studio.GetScaleFilter(layer.width, layer.height),
			layer.frameRate*int(keyFrameInterval/time.Second), layer.bitsPerSecond, layer.bitsPerSecond/3))
	}
	// Without rematrix_maxval, the mono mix of a language would be 3 dB louder.
	channelCount, audioBitsPerSecond := 2, rtpinput.StereoBitsPerSecond
	if source.isLanguage() {
		channelCount, audioBitsPerSecond = 1, rtpinput.AudioBitsPerSecond
	}
	options := strings.Join(layers, "") + fmt.Sprintf("-c:v libx264 -profile:v baseline -pix_fmt yuv420p -preset veryfast -tune zerolatency -sc_threshold 0 -threads 2 "+
		"-map 0:a:0? -streamid %d:%d -filter:a aresample=48000:async=1:first_pts=0:rematrix_maxval=1 -c:a libopus -ac %d -b:a %d -vbr constrained -frame_duration %d ",
		len(layers), firstPID+int(media.Audio), channelCount, audioBitsPerSecond, packetDuration.Milliseconds())
	options += fmt.Sprintf("-f mpegts -mpegts_copyts 1 -output_ts_offset %g -muxdelay 0 -pes_payload_size 0 -omit_video_pes_length 0 -flush_packets 1 pipe:1", timestampOffset.Seconds())
	return append([]string{"-nostdin", "-loglevel", "error", "-ss", fmt.Sprintf("%.3f", position.Seconds()), "-i", "file:" + source.path}, strings.Fields(options)...)
}

// convertFile calls handleFrame with the frames of source from position on, as fast as it accepts them.
func convertFile(ctx context.Context, ffmpegPath string, source source, position time.Duration, speaker settings.Speaker, handleFrame func(convertedFrame) error) error {
	command := exec.CommandContext(ctx, ffmpegPath, getTranscoderArguments(source, position, speaker)...)
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("start ffmpeg: %w", err)
	}
	readError := readFrames(bufio.NewReader(output), handleFrame)
	_ = output.Close() // After readError, that ends the process.
	if err := errors.Join(command.Wait(), readError); err != nil {
		// A wrapped exec.ExitError would become this program's exit status.
		return fmt.Errorf("convert the replay with ffmpeg: %s: %.*s", err.Error(), maxLogBytes, bytes.TrimSpace(log.Bytes()))
	}
	return nil
}

func readFrames(input io.Reader, handleFrame func(convertedFrame) error) error {
	getOffset := func(tickCount int64) time.Duration {
		return time.Duration(tickCount)*time.Second/ticksPerSecond - timestampOffset
	}
	reader := &mpegts.Reader{R: input}
	err := reader.Initialize()
	for _, track := range reader.Tracks() {
		if track.Codec.IsVideo() {
			reader.OnDataH264(track, func(tickCount, _ int64, units [][]byte) error {
				payload, err := h264.AnnexB(units).Marshal()
				if err != nil {
					return err
				}
				frame := media.Frame{Kind: media.Kind(track.PID - firstPID), Codec: media.H264, IsKey: h264.IsRandomAccess(units), Payload: payload}
				return handleFrame(convertedFrame{frame, getOffset(tickCount)})
			})
			continue
		}
		meter := rtpinput.NewLevelMeter()
		reader.OnDataOpus(track, func(tickCount int64, packets [][]byte) error {
			for index, packet := range packets {
				level, err := meter.MeasureLevel(packet)
				if err == nil {
					frame := media.Frame{Kind: media.Audio, Codec: media.Opus, IsKey: true, Level: level, Payload: packet}
					err = handleFrame(convertedFrame{frame, getOffset(tickCount) + time.Duration(index)*packetDuration})
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	for err == nil {
		err = reader.Read()
	}
	if errors.Is(err, astits.ErrNoMorePackets) || errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
