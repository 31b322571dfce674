package promisetest_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

// A tag is a serial number in a part of a frame that decoders ignore. It identifies the frame in any container.
const tagFormat = "promise-tag-%04x"

var (
	tagPattern = regexp.MustCompile(`promise-tag-([0-9a-f]{4})`)
	lastTag    atomic.Uint32
)

// addTag returns the payload of frame with a tag: Opus padding (RFC 6716, 3.2.5), or the UUID of an H.264 SEI message.
func addTag(frame media.Frame, tag uint32) []byte {
	text := fmt.Appendf(nil, tagFormat, tag)
	if frame.Kind == media.Audio {
		const arbitraryFrameCountCode, onePaddedFrame = 3, 0x41
		return slices.Concat([]byte{frame.Payload[0] | arbitraryFrameCountCode, onePaddedFrame, byte(len(text))}, frame.Payload[1:], text)
	}
	const seiType, unregisteredUserDataType, trailingBits = 6, 5, 0x80
	return slices.Concat([]byte{0, 0, 0, 1, seiType, unregisteredUserDataType, byte(len(text))}, text, []byte{trailingBits}, frame.Payload)
}

func findTags(data []byte) map[uint32]bool {
	tags := map[uint32]bool{}
	for _, match := range tagPattern.FindAllSubmatch(data, -1) {
		tag, _ := strconv.ParseUint(string(match[1]), 16, 32) // The pattern matches only valid numbers.
		tags[uint32(tag)] = true
	}
	return tags
}

// publishClip publishes tagged H.264 and Opus until ctx ends, and records what the speaker's page shows at each capture.
func (speaker *runningSpeaker) publishClip(ctx context.Context, index int) {
	// onAirTimes has, for each kind, the first reading since which the page has shown it on air.
	onAirTimes := [media.RecordedKindCount]time.Duration{neverTime, neverTime, neverTime}
	clip.Play(ctx, index%clip.Count, native.ReadClock, func(frame media.Frame) {
		// Capture times are regular, as an encoder's timestamps are, also if this goroutine runs late.
		captureTime := readTime() - native.ReadClock().Sub(frame.CaptureTime)
		tag, status := lastTag.Add(1), speaker.agent.GetStatus()
		onAirTimes[frame.Kind] = min(onAirTimes[frame.Kind], readTime())
		if status.Phase != control.Live || !status.IsOnStage || (frame.Kind == media.Audio && status.IsMuted) {
			onAirTimes[frame.Kind] = neverTime
		}
		frame.Payload = addTag(frame, tag)
		captured := capturedFrame{
			time: captureTime, kind: frame.Kind, isKey: frame.IsKey, size: len(frame.Payload), region: speaker.record.region,
			tag: tag, speakerIndex: index, isStateKnown: status.Epoch != 0, isShownOnAir: onAirTimes[frame.Kind] <= captureTime,
		}
		speaker.record.mutex.Lock()
		speaker.record.captured[hashPayloads(frame.Payload)] = captured
		speaker.record.mutex.Unlock()
		_ = speaker.agent.PublishFrame(frame) // A dropped frame is not saved, and so not owed.
	})
}

// exportedFile has the tags of one file of an export.
type exportedFile struct {
	// storedTags are anywhere in the file's bytes, and demuxedTags in the packets that ffmpeg reads.
	storedTags, demuxedTags map[uint32]bool
}

// readExportedFiles returns every file under outputDirectory by its relative path. ffmpeg must decode each playable one
// without an error.
func readExportedFiles(t *testing.T, outputDirectory string) map[string]exportedFile {
	files := map[string]exportedFile{}
	testutil.CheckNoError(t, fs.WalkDir(os.DirFS(outputDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		path := filepath.Join(outputDirectory, name)
		data, err := os.ReadFile(path)
		file := exportedFile{storedTags: findTags(data)}
		if !strings.HasSuffix(name, ".json") {
			runFFmpeg(t, "-i", path, "-fps_mode", "passthrough", "-enc_time_base", "demux", "-f", "null", "-")
			file.demuxedTags = findTags(runFFmpeg(t, "-i", path, "-map", "0", "-c", "copy", "-f", "nut", "-"))
		}
		files[name] = file
		return err
	}))
	return files
}

func runFFmpeg(t *testing.T, arguments ...string) []byte {
	command := exec.CommandContext(t.Context(), testutil.FindProgram(t, "ffmpeg"), append([]string{"-v", "error"}, arguments...)...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil || errorOutput.Len() > 0 {
		t.Errorf("ffmpeg %q: error is %v with output %.300q, expected none", arguments, err, errorOutput.String())
	}
	return output
}
