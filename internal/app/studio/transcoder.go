package studio

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
)

// maxLogBytes is the part of ffmpeg's error output that a refusal quotes.
const maxLogBytes = 300

// FindTranscoder returns the path of an ffmpeg that has the encoders of getTranscoderArguments.
func FindTranscoder(ctx context.Context) (string, error) {
	return FindTranscoderFor(ctx, "RTMP and SRT input need")
}

// FindTranscoderFor is FindTranscoder with an error that starts with purpose.
func FindTranscoderFor(ctx context.Context, purpose string) (string, error) {
	requirement := purpose + " ffmpeg with libx264 and libopus on PATH"
	command := exec.CommandContext(ctx, "ffmpeg", "-encoders")
	encoders, err := command.Output()
	if err != nil {
		// A wrapped exec.ExitError would become this program's exit status.
		return "", fmt.Errorf("%s: %s", requirement, err.Error())
	}
	for _, name := range []string{"libx264", "libopus"} {
		if !bytes.Contains(encoders, []byte(" "+name+" ")) {
			return "", fmt.Errorf("%s: %s lacks %s", requirement, command.Path, name)
		}
	}
	return command.Path, nil
}

// The PIDs of the transcoders' output are also the SSRCs of the receiver's tracks.
const audioPID, mainPID, thumbnailPID = 0x100, 0x101, 0x102

// flushPID is that of a tiny copy of each picture with a later timestamp, which is discarded. ffmpeg's muxer holds its latest
// packet until it has a later one of any stream, so a layer's last picture would wait for the end of a pause.
const flushPID = 0x103

const (
	thumbnailFrameRate = 15
	// keyFrameInterval is the time after a layer's key frame from which its next picture is one.
	keyFrameInterval = 1990 * time.Millisecond
	// maxHeldVideo exceeds the pictures after its last output that a transcoder drops. Each layer drops those within 0.8 of its frame interval.
	maxHeldVideo = 2 * time.Second / thumbnailFrameRate
)

// GetScaleFilter returns ffmpeg's filter that reduces a picture to at most width and height, with square pixels.
func GetScaleFilter(width, height int) string {
	return fmt.Sprintf("scale='2*max(1,round(min(min(iw*sar,%[1]d),%[2]d*dar)/2))':'2*max(1,round(min(min(ih,%[2]d),%[1]d/dar)/2))',setsar=1", width, height)
}

// getTranscoderArguments converts the track of first, on the standard input, to MPEG-TS with the same timestamps. That has either
// Opus, or main video and a thumbnail.
func getTranscoderArguments(first inputPacket, mainBitsPerSecond int) []string {
	var startFilter string
	if first.outputStart != 0 { // Variable 0 stays 1 from the first selected picture on.
		startFilter = fmt.Sprintf("select='st(0,ld(0)+not(ld(0))*gte(mod(t,%f),%f))',", wrapPeriod.Seconds(), (first.outputStart % wrapPeriod).Seconds())
	}
	getLayerOptions := func(index, pid, width, height, frameRate, bitsPerSecond int) string {
		// The fps filter would hold each frame until the next. The factor 0.8 allows for the jitter of timestamps.
		// A cut is always selected, since the video can pause after it. Its score is twice the recent peak in variable 0, so motion is none.
		filter := startFilter + fmt.Sprintf("select='st(1,gt(scene,max(0.02,2*ld(0))));st(0,max(scene,0.97*ld(0)));ld(1)+not(between(t-prev_selected_t,0,0.8/%d))',", frameRate) +
			GetScaleFilter(width, height)
		if first.format.isInterlaced {
			filter = "yadif=deint=interlaced," + filter // It holds each frame until the next.
		}
		return fmt.Sprintf("-map 0:v:0 -streamid %[1]d:%[6]d -filter:v:%[1]d %[2]s -x264-params:v:%[1]d fps=%[3]d -b:v:%[1]d %[4]d -maxrate:v:%[1]d %[4]d -bufsize:v:%[1]d %[5]d ",
			index, filter, frameRate, bitsPerSecond, bitsPerSecond/3, pid)
	}
	outputOptions := fmt.Sprintf("-map 0:a:0 -streamid 0:%d -c:a libopus -ar 48000 -ac 2 -b:a %d ", audioPID, rtpinput.StereoBitsPerSecond)
	if first.kind == videoTrack {
		outputOptions = getLayerOptions(0, mainPID, 1280, 720, 30, mainBitsPerSecond) + getLayerOptions(1, thumbnailPID, 320, 180, thumbnailFrameRate, rtpinput.ThumbnailBitsPerSecond) +
			fmt.Sprintf("-map 0:v:0 -streamid 2:%d -filter:v:2 %scrop=2:2,scale=16:16,setpts=PTS+0.005/TB ", flushPID, startFilter) +
			"-c:v libx264 -profile:v baseline -pix_fmt yuv420p -preset veryfast -tune zerolatency -threads 4 " +
			fmt.Sprintf("-fps_mode vfr -enc_time_base:v 1:1000 -force_key_frames expr:not(lt(t-prev_forced_t,%g)) -forced-idr 1 ", keyFrameInterval.Seconds())
	}
	// Frame threads, the analysis of the frame rate and the muxer's interleaving would each delay frames.
	return strings.Fields("-loglevel error -copyts -thread_type slice -fpsprobesize 0 " + first.container.getInputOptions() + " -i pipe:0 " + outputOptions +
		"-f mpegts -mpegts_copyts 1 -max_interleave_delta 1 -muxdelay 0 -pes_payload_size 0 -omit_video_pes_length 0 -flush_packets 1 pipe:1")
}

// logHead keeps the first maxLogBytes that are written to it.
type logHead []byte

func (head *logHead) Write(data []byte) (int, error) {
	*head = append(*head, data[:min(len(data), maxLogBytes-len(*head))]...)
	return len(data), nil
}

// outputFrame is an Opus packet or an Annex B picture.
type outputFrame struct {
	pid       uint16
	mediaTime time.Duration
	payload   []byte
}

// transcoder is an ffmpeg process that converts one track in one picture format.
type transcoder struct {
	input       io.Closer
	writePacket func(packet inputPacket) error
	// result receives the outcome once the process has exited and its output is handled.
	result chan error
}

// startTranscoder starts a process for packets like first. getMediaTime returns a time within hours of the frames for handleFrame.
func (server *Server) startTranscoder(ctx context.Context, first inputPacket, getMediaTime func() time.Duration, handleFrame func(frame outputFrame)) (*transcoder, error) {
	command := exec.CommandContext(ctx, server.ffmpegPath, getTranscoderArguments(first, server.MainBitsPerSecond)...)
	var log logHead
	command.Stderr, command.SysProcAttr = &log, getProcessAttributes()
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	started := &transcoder{input: input, writePacket: first.container.newWriter(input), result: make(chan error, 1)}
	go func() {
		readError := readTransportStream(ctx, output, slices.Clone, func(packet pesPacket) error {
			mediaTime := convertToDuration(unwrapTicks(packet.presentationTicks, convertToTicks(getMediaTime())))
			return splitFrames(outputFrame{packet.stream.ElementaryPID, mediaTime, packet.payload}, handleFrame)
		})
		_ = output.Close() // After readError, that ends the process.
		if err := cmp.Or(command.Wait(), readError); err != nil {
			started.result <- fmt.Errorf("set it to H.264 and AAC (ffmpeg: %s)", strings.Join(strings.Fields(string(log)+" "+err.Error()), " "))
		}
		close(started.result)
	}()
	return started, nil
}

// splitFrames passes each frame in the payload of a PES packet to handleFrame.
func splitFrames(packet outputFrame, handleFrame func(frame outputFrame)) error {
	if packet.pid == mainPID || packet.pid == thumbnailPID {
		handleFrame(packet)
	}
	for packet.pid == audioPID && len(packet.payload) > 0 {
		var unit substructs.OpusAccessUnit
		sizeBytes, err := unit.Unmarshal(packet.payload)
		if err != nil {
			return err
		}
		handleFrame(outputFrame{audioPID, packet.mediaTime, unit.Packet})
		packet.mediaTime += time.Duration(opus.PacketDuration2(unit.Packet)) * time.Second / audioTicksPerSecond
		packet.payload = packet.payload[sizeBytes:]
	}
	return nil
}

// finishInput waits until the process has converted all packets and has exited.
func (process *transcoder) finishInput() error {
	_ = process.input.Close() // It fails only if ffmpeg has exited.
	return <-process.result
}
