package systemtest_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

// executable is the meshrelay program that TestMain builds.
var executable string

func TestMain(m *testing.M) {
	if encodedSpec := os.Getenv(captionerVariable); encodedSpec != "" {
		runCaptioner(encodedSpec)
		return
	}
	if os.Getenv(audienceVariable) != "" {
		m.Run()
		return
	}
	directory, err := os.MkdirTemp("", "meshrelay-systemtest-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory) //nolint:errcheck // A leftover in the temporary directory is harmless.
	executable = filepath.Join(directory, "meshrelay")
	if output, err := exec.Command("go", "build", "-o", executable, "example.com/meshrelay/cmd/meshrelay").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build meshrelay: %v\n%s", err, output))
	}
	m.Run()
}

// runCommand returns the standard output of a command that must succeed.
func runCommand(tb testing.TB, input string, arguments ...string) string {
	tb.Helper()
	var errorOutput bytes.Buffer
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		tb.Fatalf("%q failed with %v, expected success:\n%s", arguments, err, &errorOutput)
	}
	return string(output)
}

// issueLink runs `meshrelay token` for the deployment in directory.
func issueLink(tb testing.TB, directory, role, subject string, flags ...string) string {
	tb.Helper()
	arguments := append([]string{executable, "token", directory, "--role", role, "--subject", subject}, flags...)
	return regexp.MustCompile(`http\S+`).FindString(runCommand(tb, "", arguments...))
}

// process is a running meshrelay command with a debug log in JSON.
type process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// startProcess runs meshrelay with arguments, after the words of prefix. The test's end kills it.
func startProcess(tb testing.TB, prefix []string, arguments ...string) *process {
	tb.Helper()
	words := slices.Concat(prefix, []string{executable, "--log-format=json", "--log-level=debug"}, arguments)
	started := &process{command: exec.Command(words[0], words[1:]...), logPath: filepath.Join(tb.TempDir(), "log"), exited: make(chan struct{})}
	logFile, err := os.Create(started.logPath)
	testutil.CheckNoError(tb, err)
	defer logFile.Close()
	started.command.Stdout, started.command.Stderr = logFile, logFile
	started.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.CheckNoError(tb, started.command.Start())
	go func() {
		_ = started.command.Wait() // expectExit reports the status.
		close(started.exited)
	}()
	tb.Cleanup(func() {
		_ = started.command.Process.Kill() // It fails only if the process has ended.
		<-started.exited
		if log := started.readLog(tb); tb.Failed() {
			tb.Logf("log of %s ends with:\n%s", arguments[0], log[max(0, len(log)-1000):])
		}
	})
	return started
}

func (running *process) readLog(tb testing.TB) string {
	tb.Helper()
	log, err := os.ReadFile(running.logPath)
	testutil.CheckNoError(tb, err)
	return string(log)
}

func (running *process) waitForLog(tb testing.TB, fragment string) {
	tb.Helper()
	testutil.WaitUntil(tb, "the log contains "+fragment, func() bool { return strings.Contains(running.readLog(tb), fragment) })
}

func (running *process) sendTermination(tb testing.TB) {
	tb.Helper()
	testutil.CheckNoError(tb, running.command.Process.Signal(syscall.SIGTERM))
}

// expectExit waits for the process to end with expectedCode, and with fragment in its log.
func (running *process) expectExit(tb testing.TB, expectedCode int, fragment string) {
	tb.Helper()
	testutil.Receive(tb, "the process to exit", running.exited)
	if code := running.command.ProcessState.ExitCode(); code != expectedCode || !strings.Contains(running.readLog(tb), fragment) {
		tb.Errorf("exit code of %q is %d, expected %d and a log that contains %q", running.command.Args[1:], code, expectedCode, fragment)
	}
}

// attendeeStatus is the status in an attendee's log records.
type attendeeStatus struct {
	State              string `json:"state"`
	UsesFallback       bool   `json:"uses_fallback"`
	ConsumerCount      int    `json:"consumer_count"`
	PeerBytes          int64  `json:"peer_bytes"`
	ServerBytes        int64  `json:"server_bytes"`
	UploadedBytes      int64  `json:"uploaded_bytes"`
	AudioFrames        int64  `json:"audio_frames"`
	SkippedAudioChunks int64  `json:"skipped_audio_chunks"`
	StalledAudioChunks int64  `json:"stalled_audio_chunks"`
	MainFrames         int64  `json:"main_frames"`
}

// readStatus returns the last status that an attendee has logged.
func (running *process) readStatus(tb testing.TB) attendeeStatus {
	tb.Helper()
	for _, line := range slices.Backward(strings.Split(running.readLog(tb), "\n")) {
		var record struct {
			Status *attendeeStatus `json:"status"`
		}
		if json.Unmarshal([]byte(line), &record) == nil && record.Status != nil {
			return *record.Status
		}
	}
	return attendeeStatus{}
}

// waitForPlayout waits until an attendee has played a further two seconds of audio and main video.
func (running *process) waitForPlayout(tb testing.TB) {
	tb.Helper()
	before := running.readStatus(tb)
	testutil.WaitUntil(tb, "the attendee plays audio and main video", func() bool {
		status := running.readStatus(tb)
		return status.AudioFrames >= before.AudioFrames+100 && status.MainFrames >= before.MainFrames+60
	})
}

// checkNoAudioLoss expects that an attendee has skipped no audio chunk, except those that had arrived in time and expired while it
// was descheduled. If hasStalled reports a stall of the machine, which also delays the senders, only an outage is an error.
func (running *process) checkNoAudioLoss(tb testing.TB, hasStalled func() bool) {
	tb.Helper()
	status, maxLostCount := running.readStatus(tb), int64(0)
	if hasStalled() {
		maxLostCount = 150 // The loss of all servers costs at least 250 chunks.
	}
	if lostCount := status.SkippedAudioChunks - status.StalledAudioChunks; lostCount > maxLostCount {
		tb.Errorf("the attendee lost %d audio chunks, expected at most %d; its status is %+v", lostCount, maxLostCount, status)
	} else if status.SkippedAudioChunks > 0 {
		tb.Logf("the attendee skipped %d audio chunks while it was descheduled, and lost %d", status.StalledAudioChunks, lostCount)
	}
}

// sumMetric adds the samples in a Prometheus exposition whose name and labels start with a match of pattern.
func sumMetric(tb testing.TB, exposition, pattern string) (sum float64) {
	tb.Helper()
	matches := regexp.MustCompile(`(?m)^`+pattern+`\S* (\S+)$`).FindAllStringSubmatch(exposition, -1)
	if len(matches) == 0 {
		tb.Fatalf("no metric matches %q", pattern)
	}
	for _, match := range matches {
		value, err := strconv.ParseFloat(match[1], 64)
		testutil.CheckNoError(tb, err)
		sum += value
	}
	return sum
}
