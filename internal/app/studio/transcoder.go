package studio

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
)

// maxLogBytes is the part of ffmpeg's error output that a refusal quotes.
const maxLogBytes = 300

// FindTranscoder returns the path of an ffmpeg that has the encoders of getTranscoderArguments.
func FindTranscoder(ctx context.Context) (string, error) {
	const requirement = "RTMP and SRT input need ffmpeg with libx264 and libopus on PATH"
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

// getTranscoderArguments converts inputFormat on the standard input to MPEG-TS with Opus, main video and a thumbnail.
func getTranscoderArguments(inputFormat string, mainBitsPerSecond int) []string {
	getLayerOptions := func(index, width, height, frameRate, bitsPerSecond int) string {
		// The fps filter would hold each frame until the next. The factor 0.8 allows for the jitter of timestamps.
		filter := fmt.Sprintf("select='not(between(t-prev_selected_t,0,0.8/%d))',", frameRate) +
			fmt.Sprintf("scale='min(iw,%d)':'min(ih,%d)':force_original_aspect_ratio=decrease:force_divisible_by=2", width, height)
		return fmt.Sprintf("-map 0:v:0? -filter:v:%[1]d %[2]s -x264-params:v:%[1]d fps=%[3]d -b:v:%[1]d %[4]d -maxrate:v:%[1]d %[4]d -bufsize:v:%[1]d %[5]d ",
			index, filter, frameRate, bitsPerSecond, bitsPerSecond/3)
	}
	if inputFormat == "mpegts" {
		inputFormat += " -scan_all_pmts 0" // The analysis then ends once the codecs are known.
	}
	// Frame threads, the analysis of the frame rate and the muxer's interleaving would each delay frames.
	return strings.Fields("-loglevel error -thread_type slice -analyzeduration 1000000 -fpsprobesize 0 -f " + inputFormat + " -i pipe:0 " +
		getLayerOptions(0, 1280, 720, 30, mainBitsPerSecond) + getLayerOptions(1, 320, 180, 15, rtpinput.ThumbnailBitsPerSecond) +
		"-c:v libx264 -profile:v baseline -pix_fmt yuv420p -preset veryfast -tune zerolatency -threads 4 " +
		"-fps_mode vfr -enc_time_base:v 1:1000 -force_key_frames expr:not(lt(t-prev_forced_t,1.99)) -forced-idr 1 " +
		fmt.Sprintf("-map 0:a:0? -c:a libopus -ar 48000 -ac 2 -b:a %d ", rtpinput.StereoBitsPerSecond) +
		"-f mpegts -max_interleave_delta 1 -muxdelay 0 -pes_payload_size 0 -omit_video_pes_length 0 -flush_packets 1 pipe:1")
}

// logHead keeps the first maxLogBytes that are written to it.
type logHead []byte

func (head *logHead) Write(data []byte) (int, error) {
	*head = append(*head, data[:min(len(data), maxLogBytes-len(*head))]...)
	return len(data), nil
}

func closeWhenDone(ctx context.Context, closer io.Closer) {
	context.AfterFunc(ctx, func() { _ = closer.Close() }) // Nothing was written that an error could lose.
}

// publishStream publishes what copyInput writes, until connection ends or another publisher replaces it, and closes connection.
// copyInput returns an error only for an unsupported stream.
func (server *Server) publishStream(ctx context.Context, inputFormat string, connection io.Closer, copyInput func(output io.Writer) error) {
	server.Logger.Info("encoder connected", "format", inputFormat)
	if err := server.runTranscoder(ctx, inputFormat, connection, copyInput); err != nil && ctx.Err() == nil {
		server.Ingest.NoteRefusal(fmt.Errorf("the encoder's stream is unsupported: set it to H.264 and AAC (%w)", err))
	}
	server.Logger.Info("encoder disconnected", "format", inputFormat)
}

func (server *Server) runTranscoder(ctx context.Context, inputFormat string, connection io.Closer, copyInput func(output io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeWhenDone(ctx, connection)
	command := exec.CommandContext(ctx, server.ffmpegPath, getTranscoderArguments(inputFormat, server.MainBitsPerSecond)...)
	var log logHead
	command.Stderr = &log
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	inputErrors := make(chan error, 1)
	go func() {
		inputError := copyInput(input)
		if inputError != nil {
			cancel() // At the end of its input, ffmpeg would flush the supported track, and that would replace the current publisher.
		} else {
			_ = input.Close() // It fails only if ffmpeg has exited.
		}
		inputErrors <- inputError
	}()
	wasReplaced := forwardFrames(output, server.Ingest)
	if !wasReplaced {
		_, _ = io.Copy(io.Discard, output) // Wait reports a failure.
		err = command.Wait()
	}
	cancel()
	_ = command.Wait() // It was either killed or awaited above.
	if inputError := <-inputErrors; inputError != nil || err == nil {
		return inputError
	}
	return fmt.Errorf("ffmpeg: %s", strings.Join(strings.Fields(string(log)+" "+err.Error()), " "))
}
