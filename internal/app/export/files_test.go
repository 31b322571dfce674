package export_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// version1Directory has what the first released program stored of a meeting with a mute and a move backstage.
const version1Directory = "../../testbed/systemtest/testdata/version1"

func listFiles(t *testing.T, directory string) (paths []string) {
	testutil.CheckNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestDefaultExportHasOnlyFilesToPublish(t *testing.T) {
	t.Parallel()
	writer, _ := writePanel(t, 20*time.Second)
	directory, _ := writer.exportFiles(export.Options{})
	expected := []string{export.SummaryFileName, "programme.mkv", "speakers/speaker-1.mkv", "speakers/speaker-2.mkv"}
	if actual := listFiles(t, directory); !slices.Equal(actual, expected) {
		t.Errorf("the export has %q, expected %q", actual, expected)
	}
}

// A killed export leaves its chunk files, which can have media that only the control log shows to be off air.
func TestUnfinishedChunkFilesHaveNoReadableMedia(t *testing.T) {
	t.Parallel()
	writer, _ := writePanel(t, 20*time.Second)
	for _, hasRawChunks := range []bool{false, true} {
		var contents []byte
		options := export.Options{OutputDirectory: filepath.Join(t.TempDir(), "export"), HasRawChunks: hasRawChunks}
		options.ReportProgress = func(export.Stage, int) {
			paths, _ := filepath.Glob(filepath.Join(options.OutputDirectory, "unfinished", export.ChunksDirectory, "*.seg"))
			for _, path := range paths {
				data, _ := os.ReadFile(path) // The export may have removed it.
				contents = append(contents, data...)
			}
		}
		_, err := export.WriteFiles(t.Context(), writer.openArchive(), options)
		testutil.CheckNoError(t, err)
		if isReadable := bytes.Contains(contents, []byte("x264 - core")); len(contents) == 0 || isReadable != hasRawChunks {
			t.Errorf("with raw chunks %t, %d bytes of chunk files have readable video: %t", hasRawChunks, len(contents), isReadable)
		}
	}
}

func TestDecoderConfigurationEqualsFFmpegs(t *testing.T) {
	t.Parallel()
	for profile, pixelFormat := range map[string]string{"baseline": "yuv420p", "main": "yuv420p", "high": "yuv420p", "high422": "yuv422p10le"} {
		pictures := encodePackets(t, "testsrc=size=320x240:rate=10",
			"-c:v", "libx264", "-pix_fmt", pixelFormat, "-profile:v", profile, "-bf", "0", "-x264-params", "repeat-headers=1")
		writer := newDirectoryWriter(t, observer{end: time.Hour})
		live := history.LiveChunk{Stream: media.StreamID{Speaker: 1, Kind: media.MainVideo}, IsOnAir: true}
		writer.addFrame(0, live, media.Frame{Kind: media.MainVideo, Codec: media.H264, IsKey: true, Payload: pictures[0]})
		directory, _ := writer.exportFiles(export.Options{})
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, "frame.h264"), pictures[0], 0o600))
		runProgram(t, directory, "ffmpeg", "-i", "frame.h264", "-c", "copy", "reference.mp4")
		var records []string
		for _, name := range []string{"programme.mkv", "reference.mp4"} {
			records = append(records, string(runProgram(t, directory, "ffprobe", "-show_data", "-show_entries", "stream=extradata", "-of", "csv=p=0", name)))
		}
		if records[0] != records[1] || len(records[0]) < 20 {
			t.Errorf("the avcC of profile %s is %s, expected %s", profile, records[0], records[1])
		}
	}
}

func TestEveryEpochOfAnIDIsInAFileOfItsOwnPerson(t *testing.T) {
	t.Parallel()
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	pictures, voice := encodeVideo(t, "testsrc=size=64x48:rate=10"), encodePackets(t, "sine=400:sample_rate=48000", "-c:a", "libopus")[:50]
	// Ann's second program runs during her first one. Ben has the same ID afterwards.
	for second := range time.Duration(8) {
		for epoch, span := range [][2]time.Duration{{0, 5500}, {1500, 2500}, {6000, 8000}} {
			for kind, payloads := range [][][]byte{media.Audio: voice, media.MainVideo: pictures} {
				for position, payload := range payloads {
					own := second*time.Second + time.Duration(position)*time.Second/time.Duration(len(payloads))
					stream := media.StreamID{Speaker: 1, Epoch: media.Epoch(epoch), Kind: media.Kind(kind)}
					frame := media.Frame{Kind: stream.Kind, Codec: []media.Codec{media.Opus, media.H264}[kind], IsKey: position == 0, Payload: payload}
					if trueTime := span[0]*time.Millisecond + own; trueTime < span[1]*time.Millisecond {
						writer.addFrame(trueTime, history.LiveChunk{Stream: stream, Timestamp: uint32(own / media.TimestampUnit), IsOnAir: true}, frame)
					}
				}
			}
		}
		writer.flushNotes(second * time.Second)
	}
	log := control.EncodeFile(control.File{Meeting: meetingName, StartsLive: true, Entries: []control.Entry{
		{Action: control.Action{Kind: control.NameSpeaker, Speaker: 1, Subject: "ann", Text: "Ann"}},
		{Action: control.Action{Kind: control.NameSpeaker, Speaker: 1, Subject: "ben", Text: "Ben", Epoch: 2}},
	}})
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(writer.directory, control.GetFileName(meetingName)), log, 0o600))
	directory, summary := writer.exportFiles(export.Options{})
	var actual []string
	for _, file := range summary.Files[1:] {
		runProgram(t, directory, "ffmpeg", "-i", file.Path, "-f", "null", "-")
		actual = append(actual, fmt.Sprint(file.Path, " ", file.SpeakerName, " ", file.VideoFrameCount))
	}
	// The first program's picture resumes at its key frame at 3 s, and the overlap starts at the one at 1 s.
	expected := []string{"speakers/Ann.mkv Ann 50", "speakers/Ann-overlap-1.mkv Ann 20", "speakers/Ben.mkv Ben 20"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the speakers' files are %q, expected %q", actual, expected)
	}
}

// listPackets returns the checksum of each packet of the tracks that mapping selects.
func listPackets(t *testing.T, directory, name, mapping string) (checksums []string) {
	for line := range strings.Lines(string(runProgram(t, directory, "ffmpeg", "-i", name, "-map", mapping, "-c", "copy", "-f", "framemd5", "-"))) {
		if fields := strings.Split(line, ","); !strings.HasPrefix(line, "#") {
			checksums = append(checksums, fields[5])
		}
	}
	return checksums
}

func TestVersion1RecordingExportsWhatItsOwnProgramDid(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(version1Directory + "/deployment/servers/*/data")
	testutil.CheckNoError(t, err)
	var sources []archive.Source
	for _, path := range paths {
		sources = append(sources, archive.DirectorySource{Name: path, Files: os.DirFS(path)})
	}
	recording, err := archive.Open(t.Context(), meetingName, sources)
	testutil.CheckNoError(t, err)
	directory := t.TempDir()
	summary, err := export.WriteFiles(t.Context(), recording, export.Options{OutputDirectory: directory})
	if err != nil || summary.Status != archive.Unverified {
		t.Fatalf("the export has the problems %q and error %v, expected only the lack of a seal", summary.Problems, err)
	}
	for name, oldName := range map[string]string{"programme.mkv": "programme.mkv", "speakers/Test_speaker.mkv": "speakers/speaker-1.mkv"} {
		for _, mapping := range []string{"0:a", "0:v"} {
			// The new export goes on after the servers' last notes, where the old one ended.
			actual, expected := listPackets(t, directory, name, mapping), listPackets(t, version1Directory+"/export", oldName, mapping)
			if len(actual) < len(expected) || !slices.Equal(actual[:len(expected)-1], expected[:len(expected)-1]) {
				t.Errorf("track %s of %s has the packets %q, expected them to start with %q", mapping, name, actual, expected)
			}
		}
	}
}

// selectVersion1Frames selects from the version 1 servers' files, after they have received the speaker's spool.
// extraEntries follow the entries of their control log.
func selectVersion1Frames(t *testing.T, extraEntries []byte) *export.Selection {
	spoolPaths, err := filepath.Glob(version1Directory + "/spool/*/*.seg")
	testutil.CheckNoError(t, err)
	var sources []archive.Source
	for _, server := range []string{"europe-1", "europe-2", "europe-3"} {
		directory, files := version1Directory+"/deployment/servers/"+server+"/data/", fstest.MapFS{}
		addFile := func(name, path string) {
			data, err := os.ReadFile(path)
			testutil.CheckNoError(t, err)
			files[name] = &fstest.MapFile{Data: data}
		}
		for _, name := range listFiles(t, directory) {
			addFile(name, directory+name)
		}
		for index, path := range spoolPaths {
			addFile(segment.FileName{Meeting: segment.GetMeetingID(meetingName), Sequence: uint32(index + 1), Type: segment.SegmentFile}.String(), path)
		}
		log := files[control.GetFileName(meetingName)]
		log.Data = append(log.Data, extraEntries...)
		sources = append(sources, archive.DirectorySource{Name: server, Files: files})
	}
	recording, err := archive.Open(t.Context(), meetingName, sources)
	testutil.CheckNoError(t, err)
	selection, err := export.SelectFrames(t.Context(), recording, export.SelectionOptions{}, nil)
	testutil.CheckNoError(t, err)
	return selection
}

// encodeVersion1Entry returns a counter, a random ID, commandTime, kind, speaker, and an empty text and actor.
func encodeVersion1Entry(commandTime time.Time, kind control.ActionKind, speaker byte) []byte {
	milliseconds := commandTime.UnixMilli()
	entry := binary.AppendVarint(binary.BigEndian.AppendUint64(binary.AppendUvarint(nil, uint64(milliseconds)), 1), milliseconds)
	return append(entry, byte(kind), 0, speaker, 0, 0)
}

func TestVersion1SpoolIsExportedUnlessACommandCanHaveTouchedIt(t *testing.T) {
	t.Parallel()
	// The version 1 export ended at observedDuration, and the spool has over 2 s more.
	const observedDuration = 8248 * time.Millisecond
	whole := selectVersion1Frames(t, nil)
	if whole.Status != archive.Unverified || whole.Duration < observedDuration+2*time.Second {
		t.Fatalf("the programme lasts %v with the problems %q, expected 2s more than %v", whole.Duration, whole.Problems, observedDuration)
	}
	cut := selectVersion1Frames(t, encodeVersion1Entry(whole.StartTime.Add(observedDuration+time.Second), control.MoveBackstage, 1))
	if cut.Duration != observedDuration || len(cut.Withheld) != 1 {
		t.Errorf("with a move backstage, the programme lasts %v and withholds %+v, expected %v and the rest", cut.Duration, cut.Withheld, observedDuration)
	}
}

func TestVersion1FramesThatWereAiredDespiteACommandAreWithheld(t *testing.T) {
	t.Parallel()
	// The servers aired the speaker until after 8 s, as they would behind a partition from the server that took the command.
	const commandOffset = 4 * time.Second
	commandTime := selectVersion1Frames(t, nil).StartTime.Add(commandOffset)
	cut := selectVersion1Frames(t, encodeVersion1Entry(commandTime, control.EndMeeting, 0))
	if cut.Duration > commandOffset || cut.Status != archive.Incomplete || len(cut.Withheld) == 0 {
		t.Errorf("the programme lasts %v and withholds %+v, expected at most %v and an incomplete export that names the rest",
			cut.Duration, cut.Withheld, commandOffset)
	}
}
