package export_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

const maxSyncError = 50 * time.Millisecond

// findToneOnsets decodes the audio and counts samples, as a player does.
func findToneOnsets(t *testing.T, directory, name string) (onsets []time.Duration) {
	const sampleRate, threshold = 4000, 1500
	samples := runProgram(t, directory, "ffmpeg", "-filter_threads", "1", "-i", name, "-vn", "-ac", "1", "-ar", strconv.Itoa(sampleRate), "-af", "asetnsamples=48000", "-f", "s16le", "-")
	lastLoud := -time.Hour
	for index := 0; index+2 <= len(samples); index += 2 {
		if int16(binary.LittleEndian.Uint16(samples[index:])) > threshold {
			sampleTime := time.Duration(index/2) * time.Second / sampleRate
			if sampleTime-lastLoud > 2*time.Second {
				onsets = append(onsets, sampleTime)
			}
			lastLoud = sampleTime
		}
	}
	return onsets
}

// findWhiteOnsets decodes every video frame.
func findWhiteOnsets(t *testing.T, directory, name string) (onsets []time.Duration) {
	lumas := runProgram(t, directory, "ffmpeg", "-filter_threads", "1", "-i", name, "-an", "-fps_mode", "passthrough", "-enc_time_base", "1:1000", "-s", "1x1", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	var times []time.Duration
	for field := range strings.FieldsSeq(string(runProgram(t, directory, "ffprobe", "-select_streams", "v", "-show_entries", "packet=pts_time", "-of", "csv=p=0", name))) {
		frameTime, err := time.ParseDuration(strings.TrimSuffix(field, ",") + "s")
		testutil.CheckNoError(t, err)
		times = append(times, frameTime)
	}
	slices.Sort(times)
	if len(times) != len(lumas) {
		t.Fatalf("%s has %d packets and %d decoded frames, expected equal counts", name, len(times), len(lumas))
	}
	for index, luma := range lumas {
		if luma > 200 && (index == 0 || lumas[index-1] <= 200) {
			onsets = append(onsets, times[index])
		}
	}
	return onsets
}

// checkMarks fails unless the file's white frames and tones are exactly the marks of speaker, or of all
// speakers if that is 0. So it also fails if anything backstage is in the file.
func checkMarks(t *testing.T, directory, name string, marks []mark, speaker int) {
	var expected []time.Duration
	for _, candidate := range marks {
		if speaker == 0 || candidate.speaker == speaker {
			expected = append(expected, candidate.time)
		}
	}
	slices.Sort(expected)
	pictures, tones := findWhiteOnsets(t, directory, name), findToneOnsets(t, directory, name)
	if len(expected) == 0 || len(pictures) != len(expected) || len(tones) != len(expected) {
		t.Fatalf("%s has white at %v and tones at %v, expected both at %v", name, pictures, tones, expected)
	}
	var worst time.Duration
	for index, markTime := range expected {
		worst = max(worst, (pictures[index] - markTime).Abs(), (tones[index] - markTime).Abs(), (pictures[index] - tones[index]).Abs())
	}
	if t.Logf("%s: %d marks, largest error %v", name, len(expected), worst); worst > maxSyncError {
		t.Errorf("%s has white at %v and tones at %v, expected both within %v of %v", name, pictures, tones, maxSyncError, expected)
	}
}

func TestTracksStayInSyncForAnHour(t *testing.T) {
	t.Parallel()
	writer, marks := writePanel(t, time.Hour)
	directory, _ := writer.exportFiles(export.Options{})
	for speaker, name := range map[int]string{0: "programme.mkv", 1: "speakers/speaker-1.mkv"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkMarks(t, directory, name, marks, speaker)
		})
	}
}

func TestProgrammeAndMP4PlayAndSeek(t *testing.T) {
	t.Parallel()
	writer, marks := writePanel(t, 100*time.Second)
	finalPercents := make(map[export.Stage]int)
	directory, _ := writer.exportFiles(export.Options{
		FFmpegPath: testutil.FindProgram(t, "ffmpeg"), ReportProgress: func(stage export.Stage, percent int) { finalPercents[stage] = percent },
	})
	if actual := fmt.Sprint(finalPercents); strings.Count(actual, ":100") != 4 {
		t.Errorf("progress ended at %s, expected four stages at 100", actual)
	}
	for _, name := range []string{"programme.mkv", export.MixedFileName} {
		checkMarks(t, directory, name, marks, 0)
		checkChromiumPlayback(t, directory, name)
	}
}

func TestMP4CanKeepAPictureThatChangesSize(t *testing.T) {
	t.Parallel()
	writer, marks := writePanel(t, 100*time.Second)
	directory, _ := writer.exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg"), IsTranscodingDisabled: true})
	checkMarks(t, directory, export.MixedFileName, marks, 0)
	checkChromiumPlayback(t, directory, export.MixedFileName)
	widths := runProgram(t, directory, "ffprobe", "-select_streams", "v", "-show_entries", "frame=width", "-of", "default=nw=1:nk=1", export.MixedFileName)
	if actual := slices.Compact(slices.Sorted(strings.FieldsSeq(string(widths)))); !slices.Equal(actual, []string{"64", "96"}) {
		t.Errorf("the frames have the widths %q, expected the speakers' own 64 and 96", actual)
	}
}

func TestExportAfterATornWritePlays(t *testing.T) {
	t.Parallel()
	writer, marks := writePanel(t, 100*time.Second)
	torn := segment.AppendRecord(nil, 1, media.Chunk{Stream: media.StreamID{Speaker: 1, Epoch: 1}, Counter: 1 << 20, Body: make([]byte, 500)})
	writer.data = append(writer.data, torn[:len(torn)/2]...)
	directory, _ := writer.exportFiles(export.Options{}) // It expects every other chunk.
	checkMarks(t, directory, "programme.mkv", marks, 0)
	checkChromiumPlayback(t, directory, "programme.mkv")
}

// writeOverlappingVoices records two voices at once, at 400 and 1,000 Hz, and one picture.
func writeOverlappingVoices(t *testing.T, startTimes ...time.Duration) *directoryWriter {
	writer := newDirectoryWriter(t, observer{end: 100 * time.Hour})
	pictures := encodeVideo(t, "testsrc=size=320x240:rate=10", "-qp", "5")
	voices := [][][]byte{
		encodePackets(t, "sine=400:sample_rate=48000", "-c:a", "libopus")[:50], encodePackets(t, "sine=1000:sample_rate=48000", "-c:a", "libopus")[:50],
	}
	for index, start := range startTimes {
		addFrames := func(stream media.StreamID, codec media.Codec, payloads [][]byte) {
			for position, payload := range payloads {
				own := time.Duration(position) * time.Second / time.Duration(len(payloads))
				stream.Epoch = media.Epoch(index)
				live := history.LiveChunk{Stream: stream, Timestamp: uint32(own / media.TimestampUnit), IsOnAir: true, Channels: media.ChannelSet(stream.Kind)}
				writer.addFrame(start+own, live, media.Frame{Kind: stream.Kind, Codec: codec, IsKey: position == 0, Level: 20, Payload: payload})
			}
		}
		addFrames(media.StreamID{Speaker: 1}, media.Opus, voices[0])
		addFrames(media.StreamID{Speaker: 2}, media.Opus, voices[1])
		addFrames(media.StreamID{Speaker: 1, Kind: media.MainVideo}, media.H264, pictures)
		writer.flushNotes(start + time.Second)
	}
	return writer
}

func TestMP4MixesOverlappingVoices(t *testing.T) {
	t.Parallel()
	directory, _ := writeOverlappingVoices(t, 0).exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg")})
	for frequency, isExpected := range map[int]bool{400: true, 1000: true, 3000: false} {
		filter := fmt.Sprintf("bandpass=f=%d:width_type=h:w=20", frequency)
		samples := runProgram(t, directory, "ffmpeg", "-i", export.MixedFileName, "-af", filter, "-ac", "1", "-f", "s8", "-")
		if peak := slices.MaxFunc(samples, func(left, right byte) int { return int(int8(left)) - int(int8(right)) }); (peak >= 8) != isExpected {
			t.Errorf("the peak at %d Hz is %d of 127, expected a tone: %t", frequency, peak, isExpected)
		}
	}
}

func TestLongPauseIsShortenedAndRawChunksAreSorted(t *testing.T) {
	t.Parallel()
	var startTimes []time.Duration
	for index := range 10 {
		startTimes = append(startTimes, time.Duration(index/5)*24*time.Hour+time.Duration(index%5)*time.Second)
	}
	writer := writeOverlappingVoices(t, startTimes...)
	directory, summary := writer.exportFiles(export.Options{HasRawChunks: true})
	if summary.DurationSeconds < 11.5 || summary.DurationSeconds > 12.5 || summary.Files[0].VideoFrameCount != 100 {
		t.Errorf("summary is %+v, expected 100 frames in two parts of 5 s with a pause of 2 s", summary)
	}
	paths, err := filepath.Glob(filepath.Join(directory, export.ChunksDirectory, "*"))
	testutil.CheckNoError(t, err)
	counts := make(map[media.StreamID]uint32)
	for _, path := range paths {
		for chunk, err := range export.ReadChunkFile(path) {
			testutil.CheckNoError(t, err)
			if chunk.Counter != counts[chunk.Stream] {
				t.Fatalf("%s has chunk %d, expected %d", path, chunk.Counter, counts[chunk.Stream])
			}
			counts[chunk.Stream]++
		}
	}
	if fmt.Sprint(counts) != fmt.Sprint(writer.counters) {
		t.Errorf("the raw files have %v, expected %v", counts, writer.counters)
	}
}

func TestExportRefusesToOverwrite(t *testing.T) {
	t.Parallel()
	writer := writeOverlappingVoices(t, 0)
	directory, _ := writer.exportFiles(export.Options{})
	_, err := export.WriteFiles(t.Context(), writer.openArchive(), export.Options{OutputDirectory: directory})
	testutil.CheckError(t, err, "expected a new or empty directory")
}

// BenchmarkExportHour exports an hour of 12 speakers at the reference bit rates, and needs 35 GB of disk.
func BenchmarkExportHour(b *testing.B) {
	writer := newDirectoryWriter(b, observer{end: 2 * time.Hour})
	payloads := [media.RecordedKindCount][][]byte{
		encodePackets(b, "anoisesrc", "-c:a", "libopus", "-b:a", "48k", "-vbr", "off")[:50],
		encodeVideo(b, "testsrc2=size=1280x720:rate=30", "-b:v", "1300k"),
		encodeVideo(b, "testsrc2=size=320x180:rate=15", "-b:v", "160k"),
	}
	codecs, payloadBytes := [media.RecordedKindCount]media.Codec{media.Opus, media.H264, media.H264}, 0
	for second := time.Duration(0); second < time.Hour; second += time.Second {
		for index := range 12 * media.RecordedKindCount {
			stream := media.StreamID{Speaker: media.SpeakerID(index/media.RecordedKindCount + 1), Kind: media.Kind(index % media.RecordedKindCount)}
			for position, payload := range payloads[stream.Kind] {
				own := second + time.Duration(position)*time.Second/time.Duration(len(payloads[stream.Kind]))
				live := history.LiveChunk{Stream: stream, Timestamp: uint32(own / media.TimestampUnit), IsOnAir: true}
				if stream.Kind == media.MainVideo && int(second/turnDuration)%12 == index/media.RecordedKindCount {
					live.Channels = media.MainChannel
				}
				writer.addFrame(own, live, media.Frame{Kind: stream.Kind, Codec: codecs[stream.Kind], IsKey: position == 0, Payload: payload})
				payloadBytes += len(payload)
			}
		}
		writer.flushNotes(second + time.Second)
	}
	b.Run("without-MP4", func(b *testing.B) { benchmarkExport(b, writer, payloadBytes, export.Options{}) })
	b.Run("with-MP4", func(b *testing.B) {
		benchmarkExport(b, writer, payloadBytes, export.Options{FFmpegPath: testutil.FindProgram(b, "ffmpeg")})
	})
}

func benchmarkExport(b *testing.B, writer *directoryWriter, payloadBytes int, options export.Options) {
	b.SetBytes(int64(payloadBytes))
	for b.Loop() {
		directory, _ := writer.exportFiles(options)
		b.StopTimer()
		testutil.CheckNoError(b, os.RemoveAll(directory))
		b.StartTimer()
	}
}
