package browsertest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	// Chromium's fake camera and screen show a green test pattern.
	fakeCameraColor = color{8, 140, 3}
	linkPattern     = regexp.MustCompile(`http://\S+#token=\S+`)
)

// writeToneFile writes a WAV file of bursts of frequency. Noise suppression would remove a steady tone.
func writeToneFile(t *testing.T, frequency float64) string {
	const sampleRate = 48_000
	samples := make([]int16, sampleRate)
	for index := range samples {
		seconds := float64(index) / sampleRate
		samples[index] = int16(12_000 * math.Max(math.Sin(2*math.Pi*3*seconds), 0) * math.Sin(2*math.Pi*frequency*seconds))
	}
	var data []byte
	for _, field := range []any{
		[]byte("RIFF"), uint32(36 + 2*len(samples)), []byte("WAVEfmt "), uint32(16), []uint16{1, 1}, []uint32{sampleRate, 2 * sampleRate}, []uint16{2, 16},
		[]byte("data"), uint32(2 * len(samples)), samples,
	} {
		var err error
		data, err = binary.Append(data, binary.LittleEndian, field)
		testutil.CheckNoError(t, err)
	}
	path := filepath.Join(t.TempDir(), "tone.wav")
	testutil.CheckNoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// startDemo runs the demo outside the checkout, and returns once it has printed its links.
func startDemo(t *testing.T, arguments ...string) (command *exec.Cmd, readOutput func() string) {
	t.Helper()
	command = exec.CommandContext(t.Context(), getProgram(t), append([]string{"demo"}, arguments...)...)
	command.Dir = t.TempDir()
	output, err := os.Create(filepath.Join(command.Dir, "output"))
	testutil.CheckNoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr, command.Env = output, output, append(os.Environ(), "TMPDIR="+t.TempDir())
	testutil.CheckNoError(t, command.Start())
	readOutput = func() string {
		text, _ := os.ReadFile(output.Name())
		return string(text)
	}
	waitUntil(t, func() error {
		if !strings.Contains(readOutput(), "Ctrl-C") {
			return fmt.Errorf("the demo printed %q, expected its links and how to end it", readOutput())
		}
		return nil
	})
	return command, readOutput
}

// zeroFile overwrites the contents of path, and keeps its size.
func zeroFile(t *testing.T, path string) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testutil.CheckNoError(t, err)
	info, err := file.Stat()
	testutil.CheckNoError(t, err)
	_, err = file.Write(make([]byte, info.Size()))
	testutil.CheckNoError(t, errors.Join(err, file.Close()))
}

// Destroying two of a region's three recordings loses saved chunks, which the demo must notice.
func TestDemoExitsWithItsVerdict(t *testing.T) {
	runInParallel(t)
	if output, err := exec.CommandContext(t.Context(), getProgram(t), "demo", "--duration", "1s").CombinedOutput(); err != nil || strings.Contains(string(output), "Stopped:") {
		t.Fatalf("the demo ended with %v, expected success:\n%s", err, output)
	}
	directory := filepath.Join(t.TempDir(), "demo")
	command, readOutput := startDemo(t, "--directory", directory)
	for _, server := range []string{"europe-1", "europe-2", "america-1", "america-2"} {
		paths, err := filepath.Glob(filepath.Join(directory, "servers", server, "data", "rec-*.seg"))
		testutil.CheckNoError(t, err)
		for _, path := range paths {
			zeroFile(t, path) // A server would write a removed segment again, from memory.
		}
	}
	testutil.CheckNoError(t, command.Process.Signal(os.Interrupt))
	if err := command.Wait(); err == nil || !strings.Contains(readOutput(), "saved_chunk_lost") || strings.Contains(readOutput(), "Stopped:") {
		t.Errorf("the demo ended with %v, expected it to report saved_chunk_lost:\n%s", err, readOutput())
	}
}

// The speaker page uses Chromium's own capture path.
func TestDemoCarriesCameraAndMicrophoneThroughTheMesh(t *testing.T) {
	runInParallel(t)
	const frequency = 1500 // The clips' notes are below 700 Hz.
	command, readOutput := startDemo(t)
	links := linkPattern.FindAllString(readOutput(), -1)
	browser := startBrowser(t, chromedp.Flag("use-file-for-fake-audio-capture", writeToneFile(t, frequency)))
	viewer := browser.openPage(links[2])
	viewer.waitForSound()
	viewer.waitForPicture("#stage", picture{name: "Speaker B", width: clipMainWidth, color: clipColors[1]})
	viewer.waitForPicture("#thumbnails", picture{name: "Speaker D", width: clipThumbnailWidth, color: clipColors[3]})

	interpreter := browser.openPage(links[5])
	interpreter.click("#take-over")
	viewer.selectOption("#sound-language", "fr")
	viewer.waitForTone(frequency)
	viewer.selectOption("#sound-language", "")
	interpreter.closePage()

	publisher := browser.openPage(links[1])
	publisher.waitForTrue("document.querySelector('#preview')?.videoWidth === 1280")
	publisher.click("#join")
	publisher.waitForText("#phase", "Live")
	viewer.waitUntilFedByPeers(func() {
		viewer.waitForPicture("#stage", picture{name: "Presenter", width: 1280, color: fakeCameraColor})
		viewer.waitForTone(frequency)
	})
	publisher.waitForText("#saved", "Saved up to")
	viewer.saveScreenshot("demo-attendee")
	publisher.saveScreenshot("demo-speaker")

	testutil.CheckNoError(t, command.Process.Signal(os.Interrupt))
	if err := command.Wait(); err != nil || !strings.Contains(readOutput(), "No promise was broken") || strings.Contains(readOutput(), "Stopped:") {
		t.Errorf("the demo ended with %v, expected success:\n%s", err, readOutput())
	}
}
