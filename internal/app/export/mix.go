package export

import (
	"bufio"
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// MixedFileName is the MP4 with the programme's picture and all voices.
const MixedFileName = "programme.mp4"

// getMixArguments returns ffmpeg's arguments, with paths relative to the output directory. The picture is
// copied if it has one size and no insets. Many MP4 players expect that, so any other is transcoded unless
// isTranscodingDisabled. ffmpeg takes the title and the chapters from the programme.
func getMixArguments(programme *MediaFile, voices []*MediaFile, insets []inset, isTranscodingDisabled bool) []string {
	arguments := []string{"-nostdin", "-loglevel", "error", "-progress", "pipe:1", "-i", programme.Path}
	var inputLabels strings.Builder
	var names []string
	for index, voice := range voices {
		arguments = append(arguments, "-i", voice.Path)
		fmt.Fprintf(&inputLabels, "[%d:a]", index+1)
		if voice.SpeakerName != "" && !slices.Contains(names, voice.SpeakerName) {
			names = append(names, voice.SpeakerName)
		}
	}
	for _, camera := range insets {
		arguments = append(arguments, "-i", camera.path)
	}
	arguments = append(arguments, "-metadata", "artist="+strings.Join(names, ", "))
	if len(voices) > 0 {
		mix := fmt.Sprintf("%samix=inputs=%d:normalize=0,alimiter=level=0:latency=1[mix]", inputLabels.String(), len(voices))
		arguments = append(arguments, "-filter_complex", mix, "-map", "[mix]", "-c:a", "aac", "-b:a", "128k")
	}
	switch video := programme.video; {
	case video.frameCount == 0:
	case video.isUniform && len(insets) == 0:
		arguments = append(arguments, "-map", "0:v", "-c:v", "copy")
	case video.hasOneSize && len(insets) == 0 || isTranscodingDisabled:
		arguments = append(arguments, "-map", "0:v", "-c:v", "copy", "-tag:v", "avc3") // Parameter sets are in the samples.
	default:
		filter := buildPictureFilter((video.largest.Width+1)&^1, (video.largest.Height+1)&^1, insets, 1+len(voices))
		arguments = append(arguments, "-filter_complex", filter, "-map", "[picture]", "-fps_mode", "vfr", "-enc_time_base:v", "1:1000",
			"-c:v", "libx264", "-preset", "veryfast", "-pix_fmt", "yuv420p", "-force_key_frames", "source")
	}
	return append(arguments, "-movflags", "+faststart", workDirectory+"/"+MixedFileName)
}

// writeMixedFile runs ffmpeg.
func (job *exportJob) writeMixedFile(programme *MediaFile, voices []*MediaFile, insets []inset) error {
	command := exec.CommandContext(job.ctx, job.options.FFmpegPath, getMixArguments(programme, voices, insets, job.options.IsTranscodingDisabled)...)
	command.Dir = job.options.OutputDirectory
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	progress, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("start ffmpeg: %w", err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		value, _ := strings.CutPrefix(lines.Text(), "out_time_us=")
		if microseconds, err := strconv.ParseInt(value, 10, 64); err == nil {
			job.reportProgress(MixingStage, int64(time.Duration(microseconds)*time.Microsecond), int64(job.selection.Duration))
		}
	}
	if err = command.Wait(); err == nil {
		err = checkWholeMP4(filepath.Join(job.options.OutputDirectory, workDirectory, MixedFileName))
	}
	if err != nil {
		const maxMessageBytes = 1000
		message := bytes.TrimSpace(errorOutput.Bytes())
		// A wrapped exec.ExitError would become this program's exit status.
		return fmt.Errorf("write %s with %s (the other files are complete): %s: %s",
			MixedFileName, job.options.FFmpegPath, err.Error(), message[max(len(message)-maxMessageBytes, 0):])
	}
	return job.publishFile(MixedFileName)
}
