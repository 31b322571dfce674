package browsertest

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

const screenFrequency = 2500

// tabSoundScript makes the shared screen a browser tab that plays screenFrequency.
const tabSoundScript = `const openScreen = navigator.mediaDevices?.getDisplayMedia;
	if (openScreen) navigator.mediaDevices.getDisplayMedia = async (options) => {
		const [stream, context] = [await openScreen(), new AudioContext()];
		const oscillator = new OscillatorNode(context, {frequency: 2500});
		oscillator.start();
		if (options.audio) stream.addTrack(oscillator.connect(new GainNode(context, {gain: 0.6})).connect(new MediaStreamAudioDestinationNode(context)).stream.getTracks()[0]);
		stream.getVideoTracks()[0].getSettings = () => ({displaySurface: "browser"});
		return stream;
	};`

func TestSharedScreenHoldsTheMainPictureWithItsSoundAndItsPresenter(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	talker := startClipSpeaker(t, cluster)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	presenter := browser.openPage(issueLink(t, cluster, cluster.AddSpeaker("Ann", 0)), getDeviceScript(annCamera.color.String(), 0), tabSoundScript)
	presenter.click("#join")
	presenter.click("#share")
	viewer.waitForPicture("#stage", picture{name: "Ann", width: screenWidth, color: screenColor, isStill: true})
	viewer.waitForPicture("#thumbnails", picture{name: "Ann", width: deviceThumbnailWidth, color: annCamera.color})
	viewer.waitForPicture("#thumbnails", picture{name: talker.name, width: clipThumbnailWidth, color: talker.color})
	viewer.waitForTone(screenFrequency)
	viewer.saveScreenshot("presentation-attendee")
	presenter.saveScreenshot("presentation-speaker")
	presenter.click("#share")
	viewer.waitForPicture("#stage", annCamera) // The screen's sound has taken the turn.

	// Each frame becomes two pixels: one from the top right, and one from the inset's corner.
	const sampleCorners = "-an -vf split[a][b];[a]crop=32:16:iw-64:16,scale=1:1,format=rgb24[top];[b]crop=32:16:iw-64:ih-32,scale=1:1,format=rgb24[bottom];[top][bottom]hstack -f rawvideo"
	directory, link := filepath.Join(t.ArtifactDir(), "export"), issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", link, "--out", directory).CombinedOutput()
	checkLiveExport(t, output, err)
	var screenCount, insetCount int
	for pixels := range slices.Chunk(decodeWithFFmpeg(t, filepath.Join(directory, "programme.mp4"), sampleCorners), 6) {
		isScreen := color{float64(pixels[0]), float64(pixels[1]), float64(pixels[2])}.isNear(screenColor)
		hasInset := color{float64(pixels[3]), float64(pixels[4]), float64(pixels[5])}.isNear(annCamera.color)
		switch {
		case isScreen && hasInset:
			insetCount++
		case isScreen:
			screenCount++
		}
	}
	if insetCount < 30 || screenCount > insetCount/4 {
		t.Errorf("the MP4 shows the screen in %d frames with its presenter and in %d without, expected at least 30 with and few without", insetCount, screenCount)
	}
}

const isLegible = `probe.getTiles("#stage").length && slides.getError(document.querySelector("#stage video")) < 10`

// presentSmallText returns once viewer can read a screen of 1080p that is full of 16 px text, which is 12 pt.
func presentSmallText(t *testing.T) (cluster *localcluster.Cluster, browser *browser, presenter, viewer *page) {
	t.Helper()
	cluster, browser = startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	viewer = browser.openPage(issueLink(t, cluster, viewerClaims), slidesScript)
	viewer.click("#join")
	presenter = browser.openPage(issueLink(t, cluster, annClaims), getDeviceScript(annCamera.color.String(), 0), slidesScript)
	presenter.click("#join")
	presenter.click("#share")
	viewer.execute("slides.scrollTo(0)")
	viewer.waitForTrue(isLegible)
	return cluster, browser, presenter, viewer
}

func TestSmallTextContinuesDuringItsKeyFrames(t *testing.T) {
	runInParallel(t)
	bug := knownbug.ExpectIntermittentFailure(t, "E13", "^the picture paused")
	const maxPauseMs = 1500
	_, _, presenter, viewer := presentSmallText(t)
	hasStalled := testutil.WatchForStall(t)
	presenter.execute(`let count = 0; setInterval(() => Object.assign(slides.context, { fillStyle: count++ % 2 ? "#fff" : "#000" }).fillRect(0, 0, 32, 32), 200)`)
	viewer.execute(`window.frameTimes = [performance.now()];
		new MediaStreamTrackProcessor({track: document.querySelector("#stage video").srcObject.getTracks()[0]}).readable
			.pipeTo(new WritableStream({write: (frame) => frame.close(frameTimes.push(performance.now()))}))`)
	time.Sleep(5 * time.Second) // This includes a key frame.
	pauseMs := getValue[float64](viewer, "Math.max(...frameTimes.map((time, index) => (frameTimes[index + 1] ?? performance.now()) - time))")
	t.Logf("the longest pause is %.0f ms", pauseMs)
	if pauseMs > maxPauseMs && !hasStalled() {
		bug.Errorf("the picture paused for %.0f ms, expected at most %d", pauseMs, maxPauseMs)
	}
}

func TestSmallTextFromASpeakerPageIsLegibleInEveryPlayer(t *testing.T) {
	runInParallel(t)
	cluster, browser, presenter, viewer := presentSmallText(t)
	direct := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "direct", Role: auth.Attendee}), slidesScript, withoutWebCodecs)
	direct.click("#join")
	presenter.execute("slides.scrollTo(50000)")
	for _, attendee := range []*page{viewer, direct} {
		attendee.execute("slides.scrollTo(50000)")
		attendee.waitForTrue(isLegible)
	}
	colors := decodeColors(t, filepath.Join(exportMeeting(t, cluster), "programme.mkv"))
	if expected := (color{230, 230, 230}); !colors[len(colors)-1].isNear(expected) {
		t.Errorf("the export ends in %v, expected the text's %v", colors[len(colors)-1], expected)
	}
}
