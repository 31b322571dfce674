package browsertest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pion/opus"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// This file has the fixtures of the tests of `meshrelay caption`.

const (
	voiceSampleRate, voiceFrameDuration = 48_000, 20 * time.Millisecond
	voiceFrameSampleCount               = voiceSampleRate / int(time.Second/voiceFrameDuration)
	toneDuration, phrasePause           = 340 * time.Millisecond, 700 * time.Millisecond
)

// voice is a speaker with the first clip's video, who is silent except during sayAudio.
type voice struct {
	t      *testing.T
	frames chan []float32
}

func startVoice(t *testing.T, cluster *localcluster.Cluster, name string, region int) *voice {
	t.Helper()
	agent, _, err := cluster.StartSpeaker(t.Context(), name, region, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	encoder, err := opus.NewEncoder(opus.WithSampleRate(voiceSampleRate), opus.WithChannels(1), opus.WithBitrate(48_000))
	testutil.CheckNoError(t, err)
	speaker := &voice{t: t, frames: make(chan []float32)}
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) {
		if frame.Kind == media.Audio {
			samples, packet := make([]float32, voiceFrameSampleCount), make([]byte, media.MaxAudioPayloadBytes)
			select {
			case spoken := <-speaker.frames:
				copy(samples, spoken)
			default:
			}
			byteCount, _ := encoder.EncodeFloat32(samples, packet) // samples is one frame.
			frame.Payload = packet[:byteCount]
		}
		_ = agent.PublishFrame(frame)
	})
	return speaker
}

// sayAudio returns once the speaker has sent samples and a pause.
func (speaker *voice) sayAudio(samples []float32, pause time.Duration) {
	for frame := range slices.Chunk(append(samples, make([]float32, int(pause.Seconds()*voiceSampleRate))...), voiceFrameSampleCount) {
		select {
		case speaker.frames <- frame:
		case <-speaker.t.Context().Done():
			return
		}
	}
}

// generateTones returns the words firstNumber to lastNumber of testdata/tone_recognizer.py.
func generateTones(firstNumber, lastNumber int) (samples []float32) {
	for number := firstNumber; number <= lastNumber; number++ {
		for index := range int(toneDuration.Seconds() * voiceSampleRate) {
			samples = append(samples, float32(0.2*math.Sin(2*math.Pi*float64((300+10*number)*index)/voiceSampleRate)))
		}
	}
	return samples
}

func (speaker *voice) sayTones(firstNumber, lastNumber int) {
	speaker.sayAudio(generateTones(firstNumber, lastNumber), phrasePause)
}

func listWords(firstNumber, lastNumber int) (words []string) {
	for number := firstNumber; number <= lastNumber; number++ {
		words = append(words, fmt.Sprint("w", number))
	}
	return words
}

// captionProgram is a running `meshrelay caption`.
type captionProgram struct {
	t         *testing.T
	directory string
	command   *exec.Cmd
	exit      chan error
}

// startCaptionProgram uses testdata/tone_recognizer.py unless arguments has --recognizer. It returns once the servers list the instance.
func startCaptionProgram(t *testing.T, cluster *localcluster.Cluster, name string, arguments ...string) *captionProgram {
	t.Helper()
	return startCaptionProgramInRegion(t, cluster, 0, name, arguments...)
}

func startCaptionProgramInRegion(t *testing.T, cluster *localcluster.Cluster, region int, name string, arguments ...string) *captionProgram {
	t.Helper()
	program := &captionProgram{t: t, directory: t.TempDir(), exit: make(chan error, 1)}
	if !slices.Contains(arguments, "--recognizer") {
		arguments = append(arguments, "--recognizer", "/usr/bin/python3 testdata/tone_recognizer.py "+program.directory)
	}
	link := issueLink(t, cluster, auth.Claims{Subject: name, Role: auth.Captioner, Region: cluster.Deployment.Regions[region].Name})
	var log bytes.Buffer
	program.command = exec.CommandContext(t.Context(), getProgram(t), append([]string{"caption", link, "--name", name, "--log-level", "debug"}, arguments...)...)
	program.command.Stderr, program.command.WaitDelay = &log, 5*time.Second
	program.command.Cancel = func() error { return program.command.Process.Signal(syscall.SIGTERM) }
	testutil.CheckNoError(t, program.command.Start())
	var waiter sync.WaitGroup
	waiter.Go(func() { program.exit <- program.command.Wait() })
	t.Cleanup(func() {
		if waiter.Wait(); t.Failed() {
			t.Logf("the log of %s is:\n%s", name, &log)
		}
	})
	waitForSource(t, newProducerClient(t, cluster), name, func(board.SourceStatus) bool { return true })
	return program
}

func (program *captionProgram) plantFault(name string) {
	program.t.Helper()
	testutil.CheckNoError(program.t, os.WriteFile(filepath.Join(program.directory, name), nil, 0o600))
}

// readOutputTimes returns the Unix milliseconds at which the recognizer last added each word to an utterance.
func (program *captionProgram) readOutputTimes() map[string]int64 {
	data, _ := os.ReadFile(filepath.Join(program.directory, "words")) // It does not exist before the first word.
	times := map[string]int64{}
	for line := range strings.SplitSeq(string(data), "\n") {
		if word, timeText, isWhole := strings.Cut(line, " "); isWhole {
			times[word], _ = strconv.ParseInt(timeText, 10, 64)
		}
	}
	return times
}

func waitForSource(t *testing.T, producer console.Client, name string, isExpected func(source board.SourceStatus) bool) {
	t.Helper()
	waitUntil(t, func() error {
		var overview eventtext.Overview
		err := producer.Call(t.Context(), http.MethodGet, "console/audience", nil, &overview)
		if err == nil && !slices.ContainsFunc(overview.CaptionSources, func(source board.SourceStatus) bool { return source.Name == name && isExpected(source) }) {
			return fmt.Errorf("the sources are %+v, expected another state of %s", overview.CaptionSources, name)
		}
		return err
	})
}

// captionListener is an attendee that keeps the last text of each caption.
type captionListener struct {
	t     *testing.T
	agent *daemon.AttendeeAgent
	mutex sync.Mutex
	items []livetext.Item
	// texts has every revision.
	texts []string
}

func startCaptionListener(t *testing.T, cluster *localcluster.Cluster, region int) *captionListener {
	t.Helper()
	listener := &captionListener{t: t}
	var err error
	listener.agent, _, err = cluster.StartAttendee(t.Context(), fmt.Sprint("listener-", region), region, daemon.AttendeeOptions{Player: listener}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(listener.agent.Stop)
	testutil.WaitUntil(t, "the listener plays audio", func() bool { return listener.agent.GetStatus().PlayedFrameCounts[media.Audio] > 0 })
	return listener
}

func (*captionListener) PlayFrame(clock.Instant, *media.PlayedFrame)            {}
func (*captionListener) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}
func (*captionListener) SetReducedQuality(clock.Instant, bool)                  {}

func (listener *captionListener) PlayText(item livetext.Item) {
	listener.mutex.Lock()
	defer listener.mutex.Unlock()
	listener.texts = append(listener.texts, parseCaption(item).Text)
	if index := slices.IndexFunc(listener.items, func(old livetext.Item) bool { return old.Key == item.Key }); index >= 0 {
		listener.items[index] = item
	} else if strings.HasPrefix(item.Key, board.CaptionKeyPrefix) {
		// Pages no longer show an interrupted line that has expired, so another instance can show it whole.
		listener.items = append(slices.DeleteFunc(listener.items, func(old livetext.Item) bool {
			earlier, later := parseCaption(old), parseCaption(item)
			hasExpired := native.ReadClock() > old.Time.Add(time.Duration(earlier.DurationMs)*time.Millisecond)
			return hasExpired && earlier.Language == later.Language && strings.HasPrefix(later.Text, earlier.Text+" ")
		}), item)
	}
}

func parseCaption(item livetext.Item) (caption eventtext.CaptionRequest) {
	var fields struct {
		eventtext.CaptionRequest
		Speaker media.SpeakerID `json:"speaker"`
	}
	_ = json.Unmarshal([]byte(item.Value), &fields) // A released item has no text.
	return fields.CaptionRequest
}

func (listener *captionListener) listReceivedWords(language string) (words []string) {
	listener.mutex.Lock()
	defer listener.mutex.Unlock()
	for _, item := range listener.items {
		if caption := parseCaption(item); caption.Language == language {
			words = append(words, strings.Fields(caption.Text)...)
		}
	}
	return words
}

func (listener *captionListener) hasText(isMatch func(text string) bool) bool {
	listener.mutex.Lock()
	defer listener.mutex.Unlock()
	return slices.ContainsFunc(listener.texts, isMatch)
}

func (listener *captionListener) hasEverReceived(word string) bool {
	return listener.hasText(func(text string) bool { return slices.Contains(strings.Fields(text), word) })
}

func (listener *captionListener) hasLineWithPrefix(prefix string) bool {
	return listener.hasText(func(text string) bool { return strings.HasPrefix(text+" ", prefix+" ") })
}

func (listener *captionListener) waitForWord(language, word string) {
	listener.t.Helper()
	waitUntil(listener.t, func() error {
		if words := listener.listReceivedWords(language); !slices.Contains(words, word) {
			return fmt.Errorf("the listener has received %q in %s, expected %s", words, language, word)
		}
		return nil
	})
}

var cueTextPattern = regexp.MustCompile(`(?m) --> .*\n(?:<v [^>]*>)?(.*)$`)

// listExportedWords returns the words of all cues of a WebVTT file.
func listExportedWords(file string) (words []string) {
	for _, match := range cueTextPattern.FindAllStringSubmatch(file, -1) {
		words = append(words, strings.Fields(match[1])...)
	}
	return words
}
