package export

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

// MixedFileName is the MP4 with the programme's picture and all voices.
const MixedFileName = "programme.mp4"

// These arguments of ffmpeg read mixedAudioName as the second input, and copy it. With the time base of ADTS, a chapter of over
// 76 s would overflow.
var (
	mixedAudioInput  = []string{"-itsoffset", fmt.Sprintf("%.6f", -float64(aacFrameSampleCount)/sampleRate), "-i", workDirectory + "/" + mixedAudioName}
	mixedAudioOutput = []string{"-map", "1:a", "-c:a", "copy", "-time_base:a", fmt.Sprint("1:", sampleRate)}
)

// getMixArguments returns ffmpeg's arguments, with paths relative to the output directory. The picture is
// copied if it has one size and no insets. Many MP4 players expect that, so any other is transcoded unless
// isTranscodingDisabled. ffmpeg takes the title and the chapters from the programme.
func getMixArguments(programme *MediaFile, voices []*MediaFile, insets []inset, isTranscodingDisabled bool) []string {
	arguments, firstInsetIndex := []string{"-progress", "pipe:1", "-i", programme.Path}, 1
	if len(voices) > 0 {
		arguments = append(arguments, mixedAudioInput...)
		firstInsetIndex++
	}
	for _, camera := range insets {
		arguments = append(arguments, "-i", camera.path)
	}
	var names []string
	for _, voice := range voices {
		if voice.SpeakerName != "" && !slices.Contains(names, voice.SpeakerName) {
			names = append(names, voice.SpeakerName)
		}
	}
	arguments = append(arguments, "-metadata", "artist="+strings.Join(names, ", "))
	if len(voices) > 0 {
		arguments = append(arguments, mixedAudioOutput...)
	}
	switch video := programme.video; {
	case video.frameCount == 0:
	case video.isUniform && len(insets) == 0:
		arguments = append(arguments, "-map", "0:v", "-c:v", "copy")
	case video.hasOneSize && len(insets) == 0 || isTranscodingDisabled:
		arguments = append(arguments, "-map", "0:v", "-c:v", "copy", "-tag:v", "avc3") // Parameter sets are in the samples.
	default:
		filter := buildPictureFilter((video.largest.Width+1)&^1, (video.largest.Height+1)&^1, insets, firstInsetIndex)
		arguments = append(arguments, "-filter_complex", filter, "-map", "[picture]", "-fps_mode", "vfr", "-enc_time_base:v", "1:1000",
			"-c:v", "libx264", "-preset", "veryfast", "-pix_fmt", "yuv420p", "-force_key_frames", "source")
	}
	return append(arguments, "-movflags", "+faststart", workDirectory+"/"+MixedFileName)
}

// writeMixedFile writes MixedFileName. The sound and the final ffmpeg each count as half of MixingStage.
func (job *exportJob) writeMixedFile(programme *MediaFile, voices []*MediaFile, insets []inset) (err error) {
	if len(voices) > 0 {
		err = job.writeMixedAudio(voices, nil)
	}
	if err == nil {
		err = job.muxMixedFile(getMixArguments(programme, voices, insets, job.options.IsTranscodingDisabled))
	}
	if err == nil {
		err = checkWholeMP4(job.getWorkPath(MixedFileName))
	}
	if err != nil {
		return fmt.Errorf("write %s with %s (the other files are complete): %w", MixedFileName, job.options.FFmpegPath, err)
	}
	return job.publishFile(MixedFileName)
}

func (job *exportJob) muxMixedFile(arguments []string) error {
	progress, output := io.Pipe()
	go func() { output.CloseWithError(job.runFFmpeg(job.ctx, arguments, output)) }()
	lines, duration := bufio.NewScanner(progress), job.selection.Duration
	for lines.Scan() {
		value, _ := strings.CutPrefix(lines.Text(), "out_time_us=")
		if microseconds, err := strconv.ParseInt(value, 10, 64); err == nil {
			job.reportProgress(MixingStage, int64(duration+time.Duration(microseconds)*time.Microsecond), 2*int64(duration))
		}
	}
	return lines.Err()
}

// runFFmpeg runs ffmpeg in the output directory.
func (job *exportJob) runFFmpeg(ctx context.Context, arguments []string, output io.Writer) error {
	command := exec.CommandContext(ctx, job.options.FFmpegPath, append([]string{"-nostdin", "-loglevel", "error"}, arguments...)...)
	var errorOutput bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = job.options.OutputDirectory, output, &errorOutput
	if err := command.Run(); err != nil {
		const maxMessageBytes = 1000
		message := bytes.TrimSpace(errorOutput.Bytes())
		// A wrapped exec.ExitError would become this program's exit status.
		return fmt.Errorf("%s: %s", err.Error(), message[max(len(message)-maxMessageBytes, 0):])
	}
	return nil
}
