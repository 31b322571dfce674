package export_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

const meetingName = "all-hands"

// runProgram returns the standard output of ffmpeg or ffprobe, and fails if it logs any error.
func runProgram(tb testing.TB, directory, name string, arguments ...string) []byte {
	tb.Helper()
	command := exec.CommandContext(tb.Context(), name, append([]string{"-v", "error", "-threads", "1"}, arguments...)...)
	var errorOutput bytes.Buffer
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	if err != nil || errorOutput.Len() > 0 {
		tb.Fatalf("%s %q: error is %v with output %q, expected none (make test installs ffmpeg)", name, arguments, err, errorOutput.String())
	}
	return output
}

// encodePackets returns the packets of one second of an ffmpeg source.
func encodePackets(tb testing.TB, source string, encoderArguments ...string) (packets [][]byte) {
	tb.Helper()
	directory := tb.TempDir()
	arguments := append([]string{"-f", "lavfi", "-i", source, "-t", "1", "-map", "0"}, encoderArguments...)
	runProgram(tb, directory, "ffmpeg", append(arguments, "-f", "tee", "[f=data]packets|[f=framecrc]sizes")...)
	data, err := os.ReadFile(filepath.Join(directory, "packets"))
	testutil.CheckNoError(tb, err)
	sizes, err := os.ReadFile(filepath.Join(directory, "sizes"))
	testutil.CheckNoError(tb, err)
	for lines := bufio.NewScanner(bytes.NewReader(sizes)); lines.Scan(); {
		if fields := strings.Split(lines.Text(), ","); len(fields) > 4 && !strings.HasPrefix(fields[0], "#") {
			size, err := strconv.Atoi(strings.TrimSpace(fields[4]))
			testutil.CheckNoError(tb, err)
			packets, data = append(packets, data[:size]), data[size:]
		}
	}
	return packets
}

// encodeVideo returns one key frame and the delta frames of the rest of a second.
func encodeVideo(tb testing.TB, source string, extraArguments ...string) [][]byte {
	tb.Helper()
	return encodePackets(tb, source, append(extraArguments, "-c:v", "libx264", "-pix_fmt", "yuv420p", "-profile:v", "baseline", "-x264-params", "repeat-headers=1")...)
}

// observer is one start of a server, which sees the live chunks from start to end on its own clocks.
type observer struct {
	start, end, clockOffset, wallError time.Duration
	recorder                           *history.Recorder
}

// directoryWriter writes one server's data directory, as if its siblings' notes had been replicated to it.
type directoryWriter struct {
	tb           testing.TB
	directory    string
	observers    []observer
	data         []byte
	segmentCount uint32
	counters     map[media.StreamID]uint32
	// delayed is a chunk that is stored later than its successors, as after a resend.
	delayed    []media.Chunk
	chunkCount uint64
	notes      ranges.Set
	// closings has the on-air chunks of each source. openArchive notes them.
	closings recording.ClosingRecords
}

func newDirectoryWriter(tb testing.TB, observers ...observer) *directoryWriter {
	writer := &directoryWriter{tb: tb, directory: tb.TempDir(), observers: observers, counters: make(map[media.StreamID]uint32)}
	for index := range observers {
		observers[index].recorder = history.NewRecorder(0, media.Epoch(index+1))
	}
	identity := segment.Identity{Version: segment.IdentityVersion, Regions: []segment.RegionNames{{Name: "europe", Servers: []string{"europe-1"}}}}
	testutil.CheckNoError(tb, os.WriteFile(filepath.Join(writer.directory, segment.IdentityFileName), segment.EncodeIdentity(identity), 0o600))
	controlFile := control.EncodeFile(control.File{Meeting: meetingName, StartsLive: true})
	testutil.CheckNoError(tb, os.WriteFile(filepath.Join(writer.directory, control.GetFileName(meetingName)), controlFile, 0o600))
	return writer
}

func (writer *directoryWriter) storeChunk(chunk media.Chunk) {
	if len(writer.data) == 0 {
		writer.data = segment.AppendHeader(writer.data, 1)
	}
	if writer.data = segment.AppendRecord(writer.data, 1, chunk); len(writer.data) >= 4<<20 {
		writer.flushSegment()
	}
}

func (writer *directoryWriter) flushSegment() {
	name := segment.FileName{Meeting: segment.GetMeetingID(meetingName), Sequence: writer.segmentCount, Type: segment.SegmentFile}
	testutil.CheckNoError(writer.tb, os.WriteFile(filepath.Join(writer.directory, name.String()), writer.data, 0o600))
	writer.data, writer.segmentCount = writer.data[:0], writer.segmentCount+1
}

// addFrame stores frame, captured at trueTime, and shows it to the observers of that time.
func (writer *directoryWriter) addFrame(trueTime time.Duration, live history.LiveChunk, frame media.Frame) {
	bodies, err := media.SplitFrame(frame, live.Timestamp)
	testutil.CheckNoError(writer.tb, err)
	for _, body := range bodies {
		if !live.IsOnAir {
			media.SetBodyMark(body, media.Backstage)
		}
		chunk := media.Chunk{Stream: live.Stream, Counter: writer.counters[live.Stream], Body: body}
		writer.counters[live.Stream]++
		writer.closings.MergeRecord(recording.ClosingRecord{Speaker: live.Stream.Speaker, Epoch: live.Stream.Epoch, Version: 1, State: recording.AirEnded})
		if index, _ := writer.closings.FindRecord(live.Stream.Speaker, live.Stream.Epoch); live.IsOnAir {
			writer.closings[index].AddChunk(chunk.Stream, chunk.Counter)
		}
		if writer.chunkCount++; writer.chunkCount%499 == 0 {
			writer.delayed = append(writer.delayed, chunk)
		} else {
			writer.storeChunk(chunk)
		}
	}
	for _, server := range writer.observers {
		if trueTime >= server.start && trueTime < server.end {
			live.CaptureTime = clock.Instant(trueTime + server.clockOffset)
			server.recorder.NoteLiveChunk(live)
		}
	}
}

// flushNotes is called about once a second.
func (writer *directoryWriter) flushNotes(trueTime time.Duration) {
	for _, server := range writer.observers {
		server.recorder.FlushNotes(clock.Instant(trueTime+server.clockOffset), time.Unix(1_800_000_000, int64(trueTime+server.wallError)), writer.notes,
			func(note media.Chunk) {
				writer.notes.AddCounter(note.Stream, note.Counter)
				writer.storeChunk(note)
			})
	}
	for _, chunk := range writer.delayed {
		writer.storeChunk(chunk)
	}
	writer.delayed = nil
}

func (writer *directoryWriter) openArchive() *archive.Archive {
	writer.tb.Helper()
	recorder := history.NewRecorder(0, media.Epoch(len(writer.observers)+1))
	for _, record := range writer.closings {
		recorder.NoteClosingRecord(0, record, nil, nil)
	}
	recorder.FlushNotes(0, time.Time{}, nil, writer.storeChunk)
	if len(writer.data) > 0 {
		writer.flushSegment()
	}
	ledger := segment.EncodeLedger(segment.Ledger{Seal: segment.Seal{Signers: []segment.SignerID{segment.GetSignerID("europe")}}})
	ledgerName := segment.FileName{Meeting: segment.GetMeetingID(meetingName), Type: segment.LedgerFile}
	testutil.CheckNoError(writer.tb, os.WriteFile(filepath.Join(writer.directory, ledgerName.String()), ledger, 0o600))
	opened, err := archive.Open(writer.tb.Context(), meetingName, []archive.Source{archive.DirectorySource{Files: os.DirFS(writer.directory)}})
	testutil.CheckNoError(writer.tb, err)
	return opened
}

// exportFiles exports the directory, and returns the output directory.
func (writer *directoryWriter) exportFiles(options export.Options) (string, export.Summary) {
	tb := writer.tb
	tb.Helper()
	options.OutputDirectory = filepath.Join(tb.TempDir(), "export")
	summary, err := export.WriteFiles(tb.Context(), writer.openArchive(), options)
	testutil.CheckNoError(tb, err)
	if !summary.IsComplete || summary.ChunkCount != writer.chunkCount {
		tb.Fatalf("summary is %+v, expected a complete export of %d chunks", summary, writer.chunkCount)
	}
	return options.OutputDirectory, summary
}

const (
	turnDuration = 20 * time.Second
	// goLiveTime ends the backstage time, during which every picture is white and every voice is loud.
	goLiveTime = 5 * time.Second
	// markOffset is the second of its turn in which the active speaker shows white and sounds a tone.
	markOffset = 10 * time.Second
	// backgroundLuma and backgroundStep give each speaker its own grey.
	backgroundLuma, backgroundStep = 60, 50
)

// panelist is a speaker whose clock drifts, and whose program restarts with a new epoch.
type panelist struct {
	driftPPM          float64
	hasDTX            bool
	size              string
	restartTime       time.Duration
	background, white [][]byte
}

// mark is a white second and a tone that start together.
type mark struct {
	speaker int
	// time is the true time since the start of the programme.
	time time.Duration
}

// writePanel records two speakers who take turns. The first sends audio all the time. The second sends none outside its turn, and pauses
// within it, as with DTX. The servers restart during the meeting, the last with a wrong wall clock.
func writePanel(t *testing.T, duration time.Duration) (writer *directoryWriter, marks []mark) {
	writer = newDirectoryWriter(t,
		observer{end: duration / 2, clockOffset: time.Hour},
		observer{start: duration / 4, end: duration * 3 / 4, clockOffset: 7 * time.Second, wallError: 3 * time.Second},
		observer{start: duration * 2 / 3, end: 2 * duration, clockOffset: 50 * time.Hour, wallError: -time.Hour})
	// The encoder predicts a packet's energy from the last one, so the tone is encoded after silence.
	tone := encodePackets(t, "sine=440:sample_rate=48000,adelay=1000", "-t", "2", "-c:a", "libopus")[50:100]
	quiet := encodePackets(t, "anoisesrc=amplitude=0.001", "-c:a", "libopus", "-b:a", "8k")[:50]
	for index, speaker := range []panelist{{driftPPM: 200, size: "96x64", restartTime: 2 * duration}, {driftPPM: -200, hasDTX: true, size: "64x48", restartTime: duration/2 + 1234*time.Millisecond}} {
		luma := backgroundLuma + index*backgroundStep
		speaker.background = encodeVideo(t, fmt.Sprintf("color=0x%02x%02x%02x:size=%s:rate=5", luma, luma, luma, speaker.size))
		speaker.white = encodeVideo(t, "color=white:rate=5:size="+speaker.size)
		source, origin := media.StreamID{Speaker: media.SpeakerID(index + 1), Epoch: 1}, time.Duration(index)*300*time.Millisecond
		getTrueTime := func(own time.Duration) time.Duration {
			return origin + time.Duration(float64(own)/(1+speaker.driftPPM/1e6))
		}
		for second := time.Duration(0); getTrueTime(second) < duration; second += time.Second {
			if getTrueTime(second) >= speaker.restartTime && source.Epoch == 1 {
				source.Epoch, origin, second = 2, getTrueTime(second)+2345*time.Millisecond, 0
			}
			start := getTrueTime(second)
			isOnAir, isActive := start >= goLiveTime, int(start/turnDuration)%2 == index
			pictures, voice, level := speaker.background, quiet, uint8(60)
			if isMark := isActive && (start%turnDuration).Truncate(time.Second) == markOffset; isMark || !isOnAir {
				pictures, voice, level = speaker.white, tone, 20
				if isOnAir {
					marks = append(marks, mark{speaker: index + 1, time: start})
				}
			} else if speaker.hasDTX && (!isActive || second%(3*time.Second) == 0) {
				voice = nil
			}
			addFrames := func(kind media.Kind, payloads [][]byte, frame media.Frame, channels media.ChannelSet) {
				for position, payload := range payloads {
					own := second + time.Duration(position)*time.Second/time.Duration(len(payloads))
					source.Kind, frame.Kind, frame.Payload, frame.IsKey = kind, kind, payload, position == 0 || kind == media.Audio
					writer.addFrame(getTrueTime(own), history.LiveChunk{Stream: source, Timestamp: uint32(own / media.TimestampUnit), IsOnAir: isOnAir, Channels: channels}, frame)
				}
			}
			addFrames(media.Audio, voice, media.Frame{Codec: media.Opus, Level: level}, 0)
			addFrames(media.MainVideo, pictures, media.Frame{Codec: media.H264}, map[bool]media.ChannelSet{true: media.MainChannel}[isActive])
			writer.flushNotes(start + time.Second)
		}
	}
	for index := range marks {
		marks[index].time -= 300*time.Millisecond + goLiveTime // The second speaker's fifth second is the first on air.
	}
	return writer, marks
}
