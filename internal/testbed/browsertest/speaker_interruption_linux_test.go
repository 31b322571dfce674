package browsertest

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSpeakerPageWithoutLoopbackTCPKeepsItsSessionWithoutANetwork(t *testing.T) {
	runInParallel(t)
	bug := knownbug.ExpectIntermittentFailure(t, "B25", "expected audio to go on")
	// Chromium acts as a browser that has no encoded transform and ignores TCP candidates.
	checkSessionWithoutNetwork(t, bug, `delete Navigator.prototype.userAgentData; delete window.RTCRtpScriptTransform;
		const {setRemoteDescription} = RTCPeerConnection.prototype;
		RTCPeerConnection.prototype.setRemoteDescription = function ({type, sdp}) {
			return setRemoteDescription.call(this, {type, sdp: sdp.replace(/^a=candidate:\S+ \d+ tcp .*\r\n/gim, "")});
		};`)
}

// Chromium stops sending after about 5 s without an answer.
func TestSpeakerPageKeepsTheStartOfALongStallOfItsProgramAndReportsTheRest(t *testing.T) {
	runInParallel(t)
	const stallDuration, sentDuration = 9 * time.Second, 4 * time.Second
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	process, pageURL := startSpeakerProcess(t, issueLink(t, cluster, annClaims))
	publisher := startBrowser(t).openPage(pageURL, getDeviceScript(screenColor.String(), 1000)+"devices.isTalking = true;")
	publisher.waitForText("#phase", "Not joined")
	publisher.click("#join")
	publisher.waitForText("#phase", "Live")
	waitUntilSaved := func() {
		startTime := time.Now()
		testutil.WaitUntil(t, "the media up to now is saved", func() bool { return readSavedTime(t, pageURL).After(startTime) })
	}
	liveTime := time.Now()
	waitUntilSaved()
	expectedDuration := time.Since(liveTime) + sentDuration
	testutil.CheckNoError(t, process.Signal(syscall.SIGSTOP))
	time.Sleep(stallDuration)
	testutil.CheckNoError(t, process.Signal(syscall.SIGCONT))
	publisher.waitForText("#phase", "Live")
	waitUntilSaved()
	packetTimes := listRecordedAudioTimes(t, filepath.Join(exportMeeting(t, cluster), "speakers", "Ann.mkv"))
	for second := range expectedDuration / time.Second { // The tone sounds for 700 ms of each second.
		if !slices.ContainsFunc(packetTimes, func(packetTime time.Duration) bool { return (packetTime-packetTimes[0])/time.Second == second }) {
			t.Errorf("the speaker's file has no audio in second %d, expected some in each of the first %v", second, expectedDuration)
		}
	}
	publisher.waitForText("#warnings", "the recording lacks")
}

// readSavedTime returns the "saved up to" time of the speaker's program at pageURL, or the zero value if it has no publisher.
func readSavedTime(t *testing.T, pageURL string) time.Time {
	t.Helper()
	origin, token, _ := strings.Cut(pageURL, "/#token=")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, origin+"/api/state", http.NoBody)
	testutil.CheckNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	var state struct {
		IsPublishing bool  `json:"is_publishing"`
		SavedUntil   int64 `json:"saved_until_ms"`
	}
	testutil.CheckNoError(t, json.NewDecoder(response.Body).Decode(&state))
	if !state.IsPublishing {
		return time.Time{}
	}
	return time.UnixMilli(state.SavedUntil)
}

// startSpeakerProcess runs the speaker command with link until the test ends.
func startSpeakerProcess(t *testing.T, link string) (process *os.Process, pageURL string) {
	t.Helper()
	output, err := os.Create(filepath.Join(t.ArtifactDir(), "speaker.log"))
	testutil.CheckNoError(t, err)
	defer output.Close()
	command := exec.CommandContext(t.Context(), getProgram(t), "speaker", "--listen-http=127.0.0.1:0", "--data-directory", t.TempDir(), link)
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.CheckNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	linkPattern := regexp.MustCompile(`http://\S+#token=\S+`)
	testutil.WaitUntil(t, "the speaker command has printed the link of its page", func() bool {
		text, err := os.ReadFile(output.Name())
		testutil.CheckNoError(t, err)
		pageURL = string(linkPattern.Find(text))
		return pageURL != ""
	})
	return command.Process, pageURL
}
