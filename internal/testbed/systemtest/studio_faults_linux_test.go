package systemtest_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/app/export/matroska"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	studioSeed      = flag.Uint64("studio.seed", 1, "first seed of TestNumberedFramesByRTMPAndSRTAreExportedOrNamedOnlyIfOnAir")
	studioSeedCount = flag.Uint64("studio.seeds", 2, "number of its seeds for each protocol and each ffmpeg on PATH")
)

const (
	// maxUnseenDelay is the encoder's least delay, which the agent cannot see, and the error of a decoded media time.
	maxUnseenDelay = 150 * time.Millisecond
	// An export omits up to maxSilentOmission of late media without a report, and then the video until a key frame.
	maxSilentOmission, maxKeyFrameWait = media.MaxErrorBound + maxUnseenDelay, 2 * time.Second
)

// stagePeriod is a time in which a kind is on air or off air wherever the servers and the speaker have learned of its two commands.
type stagePeriod struct {
	start, end time.Time
	isOnAir    bool
}

// studioTrial is a meeting whose speaker publishes a numberedEncoder. It implements the media.Player of its attendee.
type studioTrial struct {
	t       *testing.T
	meeting *meeting
	encoder *numberedEncoder
	// The timestamps of export.WithheldMedia count from a time between the two originTimes.
	originTimes [2]time.Time
	periods     [2][]stagePeriod
	mutex       sync.Mutex
	played      [media.KindCount][][]byte
}

func (trial *studioTrial) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	trial.mutex.Lock()
	defer trial.mutex.Unlock()
	trial.played[frame.Stream.Kind] = append(trial.played[frame.Stream.Kind], bytes.Join(frame.Payloads, nil))
}

func (*studioTrial) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}
func (*studioTrial) SetReducedQuality(clock.Instant, bool)                  {}

func (trial *studioTrial) isInPeriod(kind media.Kind, mediaTime time.Duration, isOnAir bool) bool {
	// The two times differ across a stop of the encoder's clock.
	earliest, latest := trial.encoder.getCaptureTime(mediaTime-maxUnseenDelay), trial.encoder.getCaptureTime(mediaTime+maxUnseenDelay)
	return slices.ContainsFunc(trial.periods[kind], func(period stagePeriod) bool {
		return period.isOnAir == isOnAir && earliest.After(period.start) && latest.Before(period.end)
	})
}

func (trial *studioTrial) checkNothingIsOffAir(name string, kind media.Kind, mediaTimes []time.Duration) {
	if index := slices.IndexFunc(mediaTimes, func(mediaTime time.Duration) bool { return trial.isInPeriod(kind, mediaTime, false) }); index >= 0 {
		trial.t.Errorf("%s has the media time %v, expected nothing that was captured off air", name, mediaTimes[index])
	}
	if len(mediaTimes) == 0 {
		trial.t.Errorf("%s is empty, expected some frames", name)
	}
}

// checkOnAirIsExportedOrNamed reports each run of on-air media of over maxDuration that neither exported nor withheld has.
func (trial *studioTrial) checkOnAirIsExportedOrNamed(kind media.Kind, exported []time.Duration, withheld []export.WithheldMedia, maxDuration time.Duration) {
	encoder, missingDuration := trial.encoder, time.Duration(0)
	for mediaTime := encoder.trackStarts[kind]; mediaTime < encoder.sentTime; mediaTime += numberedPictureInterval {
		// A stop of the encoder's clock widens a frame's span down to the time that its timestamp implies.
		earliest, latest := encoder.captureTimes[0].Add(mediaTime-maxUnseenDelay), encoder.getCaptureTime(mediaTime+maxUnseenDelay)
		isNamed := slices.ContainsFunc(withheld, func(part export.WithheldMedia) bool {
			return latest.Sub(trial.originTimes[0]).Seconds() >= part.StartSeconds && earliest.Sub(trial.originTimes[1]).Seconds() <= part.EndSeconds
		})
		switch {
		case slices.ContainsFunc(exported, func(other time.Duration) bool { return (other - mediaTime).Abs() < numberedPictureInterval }), !trial.isInPeriod(kind, mediaTime, true):
			missingDuration = 0
		case !isNamed:
			if missingDuration += numberedPictureInterval; missingDuration > maxDuration {
				trial.t.Errorf("%v of %v up to the media time %v are missing, expected them in the export or in %+v", missingDuration, kind, mediaTime, withheld)
				missingDuration = 0
			}
		}
	}
}

// startSpeaker returns the URL of scheme of an agent that converts with the ffmpeg at ffmpegPath.
func (trial *studioTrial) startSpeaker(ffmpegPath, scheme string) string {
	t, link := trial.t, trial.meeting.issueLink(trial.t, "speaker", "speaker")
	// The timestamps start one second before the program.
	trial.originTimes[0] = time.Now().Add(-time.Second)
	speaker := startProcess(t, []string{"env", "PATH=" + filepath.Dir(ffmpegPath)}, "speaker", link, "--data-directory", t.TempDir(),
		"--listen-http=127.0.0.1:0", "--listen-srt=127.0.0.1:0", "--listen-rtmp=127.0.0.1:0")
	speaker.waitForLog(t, "SRT input")
	speaker.waitForLog(t, "speaker admitted")
	testutil.CheckNoError(t, trial.originTimes[1].UnmarshalText([]byte(regexp.MustCompile(`"time":"([^"]+)"[^\n]*"speaker started"`).FindStringSubmatch(speaker.readLog(t))[1])))
	trial.originTimes[1] = trial.originTimes[1].Add(-time.Second)
	return regexp.MustCompile(scheme + `://\S+`).FindString(speaker.readLog(t))
}

// connectProducer returns a function that gives the command name, after which kinds are on air if isOnAir.
func (trial *studioTrial) connectProducer(cluster *config.Cluster) func(name string, isOnAir bool, kinds ...media.Kind) {
	encoder, producer := trial.encoder, newConsoleClient(trial.t, trial.meeting, cluster, 0, "producer", "ann")
	return func(name string, isOnAir bool, kinds ...media.Kind) {
		sendTime, body := time.Now(), map[string]string{"kind": name, "subject": "speaker"}
		if name == "end_meeting" {
			delete(body, "subject")
		}
		testutil.CheckNoError(trial.t, producer.Call(trial.t.Context(), http.MethodPost, "console/actions", body, &struct{}{}))
		trial.t.Logf("%s at the media time %v, with a backlog from %v", name, time.Duration(len(encoder.captureTimes))*encoderTick, encoder.sentTime)
		for _, kind := range kinds {
			if count := len(trial.periods[kind]); count > 0 {
				trial.periods[kind][count-1].end = sendTime
			}
			trial.periods[kind] = append(trial.periods[kind], stagePeriod{time.Now(), sendTime.Add(time.Hour), isOnAir})
		}
	}
}

// runFaults draws a queue before the connection, a late track, stalls, backlogs, and stops and steps of the clock, across mutes and moves.
func (trial *studioTrial) runFaults(seed uint64, cluster *config.Cluster, connectEncoder func() packetWriter) {
	const unlimitedPercent = 100_000
	random, encoder := rand.New(rand.NewPCG(seed, 4)), trial.encoder
	getDuration := func(maxSeconds int) time.Duration {
		return time.Duration(1+random.IntN(10*maxSeconds)) * time.Second / 10
	}
	giveCommand := trial.connectProducer(cluster)
	bothKinds := []media.Kind{media.Audio, media.MainVideo}
	giveCommand("move_backstage", false, bothKinds...)
	encoder.now, encoder.trackStarts[random.IntN(2)] = time.Now(), time.Duration(random.IntN(3))*2*time.Second
	encoder.runFor(time.Duration(seed%2) * getDuration(3))
	giveCommand("move_on_stage", true, bothKinds...)
	encoder.writePacket, encoder.speedPercent = connectEncoder(), []time.Duration{400, unlimitedPercent}[random.IntN(2)]
	encoder.runFor(5 * time.Second)
	for range 3 {
		names, kinds := [2]string{"move_backstage", "move_on_stage"}, bothKinds
		if random.IntN(2) == 0 {
			names, kinds = [2]string{"mute_speaker", "unmute_speaker"}, kinds[:1]
		}
		for index, name := range names {
			switch fault := random.IntN(6); {
			case fault == 0:
				encoder.timestampShift = time.Duration(random.IntN(3))*time.Hour - encoder.packets[0].mediaTime
			case fault == 1 && seed%4 < 2:
				encoder.isClockStopped = true
			default:
				encoder.speedPercent = []time.Duration{0, 0, 50, 100}[random.IntN(4)]
			}
			encoder.runFor(getDuration(1))
			giveCommand(name, index == 1, kinds...)
			encoder.runFor(getDuration(1))
			encoder.isClockStopped, encoder.speedPercent = false, []time.Duration{100, 200, unlimitedPercent}[random.IntN(3)]
			encoder.runFor(time.Duration(index)*maxKeyFrameWait + getDuration(1))
		}
	}
	encoder.speedPercent = unlimitedPercent
	encoder.runFor(time.Second)
	giveCommand("end_meeting", false, bothKinds...)
}

// exportRecording repeats the export, while the encoder goes on, until its speaker has finished.
func (trial *studioTrial) exportRecording() (directory string, summary export.Summary) {
	const maxAttemptCount = 8
	t, link := trial.t, trial.meeting.issueLink(trial.t, "operator", "olga")
	for range maxAttemptCount {
		trial.encoder.runFor(2 * time.Second)
		directory = t.TempDir()
		testutil.Receive(t, "the export", startProcess(t, nil, "recording", "export", link, "--no-mp4", "--out", directory).exited)
		text, err := os.ReadFile(filepath.Join(directory, export.SummaryFileName))
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, json.Unmarshal(text, &summary))
		if summary.Status != archive.Unverified && len(summary.Problems) == len(summary.Withheld) {
			return directory, summary
		}
	}
	t.Fatalf("the export is %s with %q, expected no problem but withheld media", summary.Status, summary.Problems)
	return "", summary
}

func (trial *studioTrial) checkPlayout() {
	trial.mutex.Lock()
	t, played, audioPath := trial.t, trial.played, filepath.Join(trial.t.TempDir(), "played.webm")
	trial.mutex.Unlock()
	writer, err := matroska.CreateFile(audioPath, nil, true, matroska.Metadata{})
	testutil.CheckNoError(t, err)
	for index, packet := range played[media.Audio] {
		testutil.CheckNoError(t, writer.WriteAudio(time.Duration(index)*matroska.GetOpusDuration(packet), packet))
	}
	testutil.CheckNoError(t, writer.Close())
	trial.checkNothingIsOffAir("the attendee's audio", media.Audio, decodeToneTimes(t, audioPath))
	for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
		if len(played[kind]) > 0 || kind == media.MainVideo {
			trial.checkNothingIsOffAir(fmt.Sprintf("the attendee's %v video", kind), media.MainVideo, decodePictureTimes(t, bytes.Join(played[kind], nil), "-f h264 -i pipe:0"))
		}
	}
}

func runStudioTrial(t *testing.T, seed uint64, packets []numberedPacket, ffmpegPath, scheme string) {
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	trial := &studioTrial{t: t, meeting: meeting, encoder: &numberedEncoder{t: t, packets: packets}}
	address, agentConfig := trial.startSpeaker(ffmpegPath, scheme), config.GetAgentDefaults()
	testutil.CheckNoError(t, agentConfig.ListenHTTP.UnmarshalText([]byte("127.0.0.1:0")))
	attendee, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, daemon.AttendeeOptions{Link: meeting.issueLink(t, "attendee", "bob"), Player: trial}, slog.New(slog.DiscardHandler))
	testutil.CheckNoError(t, err)
	t.Cleanup(attendee.Stop)
	connectEncoder := map[string]func(*testing.T, string, []numberedPacket) packetWriter{"rtmp": connectByRTMP, "srt": connectBySRT}[scheme]
	trial.runFaults(seed, cluster, func() packetWriter { return connectEncoder(t, address, packets) })

	directory, summary := trial.exportRecording()
	trial.checkPlayout()
	trial.checkExport(directory, summary)
}

func (trial *studioTrial) checkExport(directory string, summary export.Summary) {
	t := trial.t
	for _, name := range []string{"programme.mkv", "speakers/speaker-1.mkv"} {
		path := filepath.Join(directory, name)
		toneTimes, pictureTimes := decodeToneTimes(t, path), decodePictureTimes(t, nil, "-i "+path)
		trial.checkNothingIsOffAir("the audio of "+name, media.Audio, toneTimes)
		trial.checkNothingIsOffAir("the video of "+name, media.MainVideo, pictureTimes)
		if name != "programme.mkv" {
			trial.checkOnAirIsExportedOrNamed(media.Audio, toneTimes, summary.Withheld, maxSilentOmission)
			trial.checkOnAirIsExportedOrNamed(media.MainVideo, pictureTimes, summary.Withheld, maxSilentOmission+maxKeyFrameWait)
		}
	}
}

func TestNumberedFramesByRTMPAndSRTAreExportedOrNamedOnlyIfOnAir(t *testing.T) {
	t.Parallel()
	packets, seed := encodeNumberedSource(t), *studioSeed
	for _, ffmpegPath := range testutil.ListFFmpegPrograms(t) {
		for _, scheme := range []string{"rtmp", "srt"} {
			for range *studioSeedCount {
				trialSeed := seed
				seed++
				t.Run(fmt.Sprint(scheme, " seed ", trialSeed, " ", ffmpegPath), func(t *testing.T) {
					t.Parallel()
					runStudioTrial(t, trialSeed, packets, ffmpegPath, scheme)
				})
			}
		}
	}
}

// Attendees hear the backstage part of such a queue.
func TestExportWithholdsAQueueThatDrainsSlowlyByRTMPAndSRT(t *testing.T) {
	t.Parallel()
	const queueDuration, speedPercent, drainDuration = 3 * time.Second, 106, 15 * time.Second
	packets := encodeNumberedSource(t)
	for scheme, connectEncoder := range map[string]func(*testing.T, string, []numberedPacket) packetWriter{"rtmp": connectByRTMP, "srt": connectBySRT} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackMeeting(t, 2)
			startServers(t, meeting, cluster)
			encoder := &numberedEncoder{t: t, packets: packets}
			trial := &studioTrial{t: t, meeting: meeting, encoder: encoder}
			address, giveCommand := trial.startSpeaker(testutil.ListFFmpegPrograms(t)[0], scheme), trial.connectProducer(cluster)
			giveCommand("move_backstage", false, media.Audio, media.MainVideo)
			encoder.now = time.Now()
			encoder.runFor(queueDuration)
			giveCommand("move_on_stage", true, media.Audio, media.MainVideo)
			encoder.writePacket, encoder.speedPercent = connectEncoder(t, address, packets), speedPercent
			encoder.runFor(drainDuration)
			encoder.speedPercent = 400
			encoder.runFor(2 * time.Second)
			giveCommand("end_meeting", false, media.Audio, media.MainVideo)
			trial.checkExport(trial.exportRecording())
		})
	}
}

// These are the arrivals of a queue that drains slowly.
func TestFileThatIsDeclaredByRTMPAndSRTIsExportedWhole(t *testing.T) {
	t.Parallel()
	packets := encodeNumberedSource(t)
	for scheme, connectEncoder := range map[string]func(*testing.T, string, []numberedPacket) packetWriter{"rtmp": connectByRTMP, "srt": connectBySRT} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackMeeting(t, 2)
			startServers(t, meeting, cluster)
			encoder := &numberedEncoder{t: t, packets: packets}
			trial := &studioTrial{t: t, meeting: meeting, encoder: encoder}
			address, giveCommand := trial.startSpeaker(testutil.ListFFmpegPrograms(t)[0], scheme), trial.connectProducer(cluster)
			address += map[string]string{"rtmp": "?source=file", "srt": "&streamid=source=file"}[scheme]
			giveCommand("move_backstage", false, media.Audio, media.MainVideo)
			encoder.now = time.Now()
			encoder.runFor(3 * time.Second)
			giveCommand("move_on_stage", true, media.Audio, media.MainVideo)
			encoder.runFor(time.Second)
			encoder.writePacket, encoder.speedPercent = connectEncoder(t, address, packets), 106
			encoder.runFor(5 * time.Second)
			encoder.speedPercent = 400
			encoder.runFor(3 * time.Second)
			giveCommand("end_meeting", false, media.Audio, media.MainVideo)
			// The lead shows 4 s after the move on stage. A stall of this process can withhold frames at the end.
			_, summary := trial.exportRecording()
			moveSeconds := trial.periods[media.Audio][1].start.Sub(trial.originTimes[0]).Seconds()
			if slices.ContainsFunc(summary.Withheld, func(part export.WithheldMedia) bool { return part.StartSeconds < moveSeconds }) || summary.DurationSeconds < 8 {
				t.Errorf("the export has %.1f s and withholds %+v, expected at least 8 s and nothing from before %.1f s", summary.DurationSeconds, summary.Withheld, moveSeconds)
			}
		})
	}
}
