package browsertest

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/testutil"
)

// Chromium's fake camera shows a green test pattern.
var fakeCameraColor = color{8, 140, 3}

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

// The demo runs outside the checkout, and the speaker page uses Chromium's own capture path.
func TestDemoCarriesCameraAndMicrophoneThroughTheMesh(t *testing.T) {
	const frequency = 1500 // The clips' notes are below 700 Hz.
	command := exec.CommandContext(t.Context(), getProgram(t), "demo")
	command.Dir = t.TempDir()
	output, err := os.Create(filepath.Join(command.Dir, "output"))
	testutil.CheckNoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr, command.Env = output, output, append(os.Environ(), "TMPDIR="+t.TempDir())
	testutil.CheckNoError(t, command.Start())
	readOutput := func() string {
		text, _ := os.ReadFile(output.Name())
		return string(text)
	}
	var links []string
	waitUntil(t, func() error {
		if links = regexp.MustCompile(`http://\S+#token=\S+`).FindAllString(readOutput(), -1); len(links) < 2 {
			return fmt.Errorf("the demo printed %q, expected the links to watch and to speak", readOutput())
		}
		return nil
	})

	browser := startBrowser(t, chromedp.Flag("use-file-for-fake-audio-capture", writeToneFile(t, frequency)))
	viewer := browser.openPage(links[0])
	viewer.waitForSound()
	viewer.waitForPicture("#stage", picture{name: "Speaker B", width: clipMainWidth, color: clipColors[1]})
	viewer.waitForPicture("#thumbnails", picture{name: "Speaker D", width: clipThumbnailWidth, color: clipColors[3]})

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
	if err := command.Wait(); err != nil || !strings.Contains(readOutput(), "No promise was broken") {
		t.Errorf("the demo ended with %v, expected success:\n%s", err, readOutput())
	}
}
