package browsertest

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const audioFramesPerSecond = 50

// encoderMeeting is a live meeting with one attendee agent, and a speaker agent that waits for an encoder.
type encoderMeeting struct {
	t                         *testing.T
	cluster                   *localcluster.Cluster
	speaker                   *daemon.SpeakerAgent
	attendee                  *daemon.AttendeeAgent
	speakerLink, attendeeLink string
	speakerLogPath            string
}

// startEncoderMeeting puts the speaker into the last of regionNames. Links open the first.
func startEncoderMeeting(t *testing.T, regionNames ...string) *encoderMeeting {
	requireWHIPMuxer(t)
	meeting := &encoderMeeting{t: t, speakerLogPath: filepath.Join(t.ArtifactDir(), "speaker.log")}
	meeting.cluster = startCluster(t, localcluster.Config{RegionNames: regionNames, ServersPerRegion: 2})
	logFile, err := os.Create(meeting.speakerLogPath)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	logger := slog.New(slog.NewTextHandler(logFile, nil))
	meeting.speaker, meeting.speakerLink, err = meeting.cluster.StartSpeaker(t.Context(), "Encoder", len(regionNames)-1, nil, logger)
	testutil.CheckNoError(t, err)
	t.Cleanup(meeting.speaker.Stop)
	meeting.attendee, meeting.attendeeLink, err = meeting.cluster.StartAttendee(t.Context(), "viewer", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(meeting.attendee.Stop)
	testutil.WaitUntil(t, "the speaker is live", func() bool { return meeting.speaker.GetStatus().IsLive })
	return meeting
}

// encodeFile returns the path of a file that ffmpeg writes with options.
func encodeFile(t *testing.T, options string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "talk.mkv")
	arguments := append(strings.Fields("-loglevel error "+options), path)
	if output, err := exec.CommandContext(t.Context(), testutil.FindProgram(t, "ffmpeg"), arguments...).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg %v: %v: %s", arguments, err, output)
	}
	return path
}

// checkWarning waits until the speaker's page and log contain speakerText and the console producerText.
func (meeting *encoderMeeting) checkWarning(studio, console *page, speakerText, producerText string) {
	meeting.t.Helper()
	studio.waitForText("body", speakerText)
	console.waitForText("#speakers", producerText)
	log, err := os.ReadFile(meeting.speakerLogPath)
	if err != nil || !bytes.Contains(log, []byte(speakerText)) {
		meeting.t.Errorf("the speaker's log is %q (error %v), expected it to contain %q", log, err, speakerText)
	}
}

func (meeting *encoderMeeting) openStudioAndConsole() (studio, console *page) {
	browser := startBrowser(meeting.t)
	studio = browser.openPage(meeting.speakerLink, getDeviceScript("#000", 1000))
	return studio, browser.openPage(convertToConsoleLink(issueLink(meeting.t, meeting.cluster, producerClaims)))
}

// exportFiles waits until everything is saved, and returns the speaker's file and the programme.
func (meeting *encoderMeeting) exportFiles() []string {
	t := meeting.t
	testutil.WaitUntil(t, "all frames are saved", func() bool {
		status := meeting.speaker.Ingest.GetStatus()
		return status.SessionID == "" && status.IsDrained && meeting.speaker.GetStatus().Recording.UnsavedBytes == 0
	})
	directory := exportMeeting(t, meeting.cluster)
	return []string{filepath.Join(directory, "speakers", "Encoder.mkv"), filepath.Join(directory, "programme.mkv")}
}

// exportMeeting exports the live meeting of cluster, and returns the output directory.
func exportMeeting(t *testing.T, cluster *localcluster.Cluster) string {
	directory, link := filepath.Join(t.ArtifactDir(), "export"), issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", link, "--no-mp4", "--out", directory).CombinedOutput()
	checkLiveExport(t, output, err)
	return directory
}

// checkLiveExport takes the result of the export of a live meeting, and expects it to lack only the seal.
func checkLiveExport(t *testing.T, output []byte, err error) {
	t.Helper()
	const unverifiedExitCode = 3
	if exit, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exit.ExitCode() != unverifiedExitCode {
		t.Fatalf("export: error is %v, expected exit status %d: %s", err, unverifiedExitCode, output)
	}
}

// listRecordedAudioTimes returns the times of the audio packets that a speaker has sent, in the Matroska file at path.
func listRecordedAudioTimes(t *testing.T, path string) (packetTimes []time.Duration) {
	for line := range strings.Lines(string(decodeWithFFmpeg(t, path, "-vn -c:a copy -f framecrc"))) {
		// The fifth field is the size. The export fills gaps with packets of 3 bytes.
		if fields := strings.Split(line, ","); len(fields) > 4 && line[0] != '#' && strings.TrimSpace(fields[4]) != "3" {
			packetTime, err := time.ParseDuration(strings.TrimSpace(fields[2]) + "ms")
			testutil.CheckNoError(t, err)
			packetTimes = append(packetTimes, packetTime)
		}
	}
	return packetTimes
}

// decodeColors returns the mean color of each frame of the file at path.
func decodeColors(t *testing.T, path string) (colors []color) {
	pixels := decodeWithFFmpeg(t, path, "-an -vf scale=1:1:flags=area -fps_mode passthrough -pix_fmt rgb24 -f rawvideo")
	for pixel := range slices.Chunk(pixels, len(color{})) {
		colors = append(colors, color{float64(pixel[0]), float64(pixel[1]), float64(pixel[2])})
	}
	return colors
}

// checkWholeRecording counts the decoded pictures and the audio packets of a tone that has lasted seconds.
func (meeting *encoderMeeting) checkWholeRecording(frameCount, seconds int) {
	t := meeting.t
	for _, path := range meeting.exportFiles() {
		// The export repeats the first picture at time 0.
		if count := len(decodeColors(t, path)); count < frameCount || count > frameCount+1 {
			t.Errorf("%s has %d pictures, expected %d", filepath.Base(path), count, frameCount)
		}
		toneCount := len(listRecordedAudioTimes(t, path))
		if expected := seconds * audioFramesPerSecond; toneCount < expected {
			t.Errorf("%s has %d audio packets of the tone, expected at least %d", filepath.Base(path), toneCount, expected)
		}
	}
}

func TestEncoderAboveTheRateIsRecordedWholeAndReported(t *testing.T) {
	t.Parallel()
	const seconds, frameRate = 12, 30
	meeting := startEncoderMeeting(t, "europe", "america")
	// These are OBS's defaults. Noise makes a small picture use the whole rate.
	path := encodeFile(t, fmt.Sprintf("-f lavfi -i testsrc2=s=320x180:r=%d:d=%d,noise=alls=40:allf=t %s -c:a flac -pix_fmt yuv420p "+
		"-c:v libx264 -preset veryfast -profile:v high -bf 0 -g 250 -sc_threshold 0 -b:v 2500k -maxrate 2500k -bufsize 2500k",
		frameRate, seconds, getToneInput(seconds)))
	studio, console := meeting.openStudioAndConsole()
	hasStalled := testutil.WatchForStall(t)
	_, wait := startEncoder(t, meeting.speakerLink, "-re -i "+path+" -c:v copy")
	meeting.checkWarning(studio, console, "set its bit rate to 1200 kbit/s", "bit rate is too high")
	meeting.checkWarning(studio, console, "set the key frame interval to 2 s", "Key frames are too rare")
	testutil.CheckNoError(t, wait())
	meeting.checkWholeRecording(seconds*frameRate, seconds)
	status := meeting.attendee.GetStatus()
	t.Logf("the attendee played %v frames and skipped %v chunks", status.PlayedFrameCounts, status.SkippedChunkCounts)
	if count := meeting.speaker.GetStatus().LimitedFrameCount; count > 0 && !hasStalled() {
		t.Errorf("%d frames were not sent live, expected 0 below the meeting's limit", count)
	}
}

func TestAudioInBurstsIsWholeAndReported(t *testing.T) {
	t.Parallel()
	const seconds = 7
	meeting := startEncoderMeeting(t, "europe")
	path := encodeFile(t, fmt.Sprintf("-f lavfi -i testsrc2=s=320x180:r=1:d=%d %s -c:v libx264 -bf 0 -c:a flac", seconds, getToneInput(seconds)))
	studio, console := meeting.openStudioAndConsole()
	hasStalled := testutil.WatchForStall(t)
	// Each further decoder thread would hold back another second.
	_, wait := startEncoder(t, meeting.speakerLink, "-threads 1 -re -i "+path+" -vf fps=30 "+ffmpegVideoOptions)
	meeting.checkWarning(studio, console, "sends its audio in bursts", "sends in bursts")
	testutil.CheckNoError(t, wait())
	meeting.checkWholeRecording(seconds*30, seconds)
	time.Sleep(time.Second) // The playout delay.
	count := meeting.attendee.GetStatus().PlayedFrameCounts[media.Audio]
	t.Logf("the attendee played %d audio frames", count)
	if expected := int64(seconds * audioFramesPerSecond * 9 / 10); count < expected && !hasStalled() {
		t.Errorf("the attendee played %d audio frames, expected at least %d", count, expected)
	}
}

func TestChangedSlideStaysOnScreenAndInTheRecording(t *testing.T) {
	t.Parallel()
	// The encoder runs until the second page has loaded, which can take any time. That page then gets the picture within joinTimeout.
	const seconds, joinTimeout, minStillDuration = 600, 4 * time.Second, 10 * time.Second
	first, second := color{255, 0, 0}, color{0, 0, 255}
	meeting := startEncoderMeeting(t, "europe")
	browser := startBrowser(t)
	viewer := browser.openPage(meeting.attendeeLink)
	viewer.waitForTrue(`document.querySelector("#stage video").srcObject`)
	commandReader, commandWriter, err := os.Pipe()
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _, _ = commandReader.Close(), commandWriter.Close() })
	// The video is a key frame and a delta frame, and then nothing.
	_, wait := startEncoderWithInput(t, meeting.speakerLink, "-re -f lavfi -i color=red:s=640x360:r=1:d=2,drawbox=c=blue:t=fill:enable=n -re "+
		getToneInput(seconds)+" -max_interleave_delta 50000 -sc_threshold 0 "+ffmpegVideoOptions, commandReader)
	expected := picture{name: "Encoder", width: 640, color: second, isStill: true}
	viewer.waitForPicture("#stage", expected)
	stillStartTime := time.Now()
	viewer.execute(`window.changeCount = 0;
		const video = document.querySelector("#stage video");
		const countFrame = () => (changeCount++, video.requestVideoFrameCallback(countFrame));
		setTimeout(() => video.requestVideoFrameCallback(countFrame), 500);
		window.timer = setInterval(() => (changeCount += probe.getTiles("#stage").length === 0), 50)`)
	time.Sleep(5 * time.Second)
	if count := getValue[int](viewer, "changeCount"); count > 0 {
		t.Errorf("the still picture was replaced or hidden %d times, expected 0", count)
	}
	joiner := browser.openPage(meeting.attendeeLink)
	joiner.waitForText("#phase", "Live")
	joinTime, getStallDuration := time.Now(), testutil.MeasureStalls(t)
	joiner.waitForPicture("#stage", expected)
	elapsed := time.Since(joinTime)
	t.Logf("the second page showed the picture %v after it connected", elapsed)
	if stallDuration := getStallDuration(); elapsed > joinTimeout+stallDuration {
		t.Errorf("the picture took %v, expected at most %v plus this process's stalls of %v", elapsed, joinTimeout, stallDuration)
	}
	time.Sleep(minStillDuration - time.Since(stillStartTime)) // The recording must keep the picture for minStillDuration.
	_, err = commandWriter.WriteString("q")
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, wait())
	for _, path := range meeting.exportFiles() {
		if colors := slices.CompactFunc(decodeColors(t, path), color.isNear); !slices.EqualFunc(colors, []color{first, second}, color.isNear) {
			t.Errorf("%s shows %v, expected %v and then %v", filepath.Base(path), colors, first, second)
		}
	}
}
