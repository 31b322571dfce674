package browsertest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// recordTwoTurns returns a cluster whose meeting has ended after a turn with each of the first two clips.
func recordTwoTurns(t *testing.T) *localcluster.Cluster {
	t.Helper()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3})
	captioner := newProducerClient(t, cluster)
	_, captioner.Token, _ = strings.Cut(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner}), "#token=")
	for index, name := range []string{"Speaker A", markupName} {
		agent, _, err := cluster.StartSpeaker(t.Context(), name, 0, nil, quietLogger)
		testutil.CheckNoError(t, err)
		testutil.WaitUntil(t, "the speaker is on air", func() bool { return agent.GetStatus().IsLive })
		var playing sync.WaitGroup
		playing.Go(func() {
			clip.PlayAudioDuration(t.Context(), index, 5*time.Second, native.ReadClock, agent.PublishFrame)
		})
		testutil.WaitUntil(t, "the turn has begun", func() bool { return agent.GetStatus().Recording.SavedChunkCount > 0 })
		caption := eventtext.CaptionRequest{Language: "de", Text: name, DurationMs: 3000}
		waitUntil(t, func() error { return captioner.Call(t.Context(), http.MethodPost, "captions", caption, &struct{}{}) })
		playing.Wait()
		submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.MoveBackstage, Speaker: media.SpeakerID(index + 1)})
		testutil.WaitUntil(t, "the speaker is backstage", func() bool { return !agent.GetStatus().IsOnStage })
		agent.Stop()
	}
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})
	return cluster
}

// waitForReplayPicture waits until the replay shows the clip at clipIndex.
func (page *foreignPage) waitForReplayPicture(clipIndex int) {
	page.t.Helper()
	waitUntil(page.t, func() error {
		actual, err := evaluateForeign[color](page, `((context) => {
			context.drawImage(video, 0, 0, 32, 18);
			const values = [...context.getImageData(0, 0, 32, 18).data];
			return [0, 1, 2].map((channel) => values.reduce((sum, value, index) => sum + (index % 4 === channel ? value / (32 * 18) : 0), 0));
		})(document.createElement("canvas").getContext("2d"))`)
		if err == nil && !actual.isNear(clipColors[clipIndex]) {
			err = fmt.Errorf("the replay's color is %v, expected %v", actual, clipColors[clipIndex])
		}
		return err
	})
}

// checkReplayCaptions selects the language of recordTwoTurns, and waits until the browser shows the last cue at its time, as text.
func (page *foreignPage) checkReplayCaptions() {
	page.t.Helper()
	page.waitForTrue(`Object.assign(captions, {value: "de"}).dispatchEvent(new Event("change")) && video.textTracks[0].cues?.length >= 2`)
	page.waitForTrue(`(video.pause(), video.currentTime = [...video.textTracks[0].cues].at(-1).startTime + 0.1)`)
	page.waitForTrue(fmt.Sprintf(`video.textTracks[0].mode === "showing" && video.textTracks[0].activeCues[0]?.getCueAsHTML().textContent === %q`, markupName))
}

// checkChaptersAndCaptions plays each of the two chapters by its button.
func (page *foreignPage) checkChaptersAndCaptions() {
	page.t.Helper()
	page.waitForTrue(`document.querySelectorAll("#chapters button").length === 2 && video.duration > 9`)
	for _, index := range []int{1, 0} {
		selector := fmt.Sprintf("#chapters li:nth-child(%d) button", index+1)
		page.waitForTrue(fmt.Sprintf("!void document.querySelector(%q).scrollIntoView()", selector))
		page.click(selector)
		page.waitForReplayPicture(index)
		page.waitForTrue(fmt.Sprintf(`document.querySelector(%q).getAttribute("aria-current") === "true"`, selector))
	}
	page.checkReplayCaptions()
}

// killReplayServer pauses the page in the second chapter, kills its server, and checks that it continues there from another.
func (page *foreignPage) killReplayServer(cluster *localcluster.Cluster) {
	page.t.Helper()
	page.waitForTrue(`(video.pause(), video.currentTime = window.pausedTime = video.duration - 2)`)
	page.waitForReplayPicture(1)
	source, err := evaluateForeign[string](page, "video.src")
	testutil.CheckNoError(page.t, err)
	cluster.Processes[slices.IndexFunc(cluster.Deployment.Regions[0].Servers, func(server deployment.Server) bool {
		return strings.HasPrefix(source, server.URL+"/")
	})].Kill()
	startTime := time.Now()
	page.waitForTrue(`video.dispatchEvent(new Event("waiting"))`) // The browser has buffered all of this short file.
	page.waitForTrue(fmt.Sprintf("video.src !== %q && video.readyState >= 2 && video.paused && Math.abs(video.currentTime - pausedTime) < 0.1", source))
	page.t.Logf("the page changed its server in %v", time.Since(startTime))
	page.waitForTrue(`captions.value === "de" && video.textTracks[0].cues?.length >= 2`)
	page.waitForReplayPicture(1)
}

func TestAttendeesLinkPlaysThePublishedReplay(t *testing.T) {
	t.Parallel()
	cluster, chromium := recordTwoTurns(t), startBrowser(t)
	producer := chromium.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	producer.pressButton("#publish-replay")
	producer.confirmDialog()
	producer.waitForText("#replay-details", "Stored on 3 of 3 servers, which have sent 0")
	producer.checkLayouts("console-replay")

	link := issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee})
	viewer := chromium.openPage(link)
	viewer.waitForText("#chapters", markupName)
	player := &foreignPage{t: t, evaluateText: func(expression string) (string, error) { return evaluate[string](viewer, expression) }}
	viewer.pressButton("#chapters li:last-child button")
	player.waitForReplayPicture(1)
	viewer.pressButton("#chapters li:first-child button")
	player.waitForReplayPicture(0)
	viewer.waitForTrue("video.webkitAudioDecodedByteCount > 0")
	player.checkReplayCaptions()
	viewer.checkLayouts("replay")
	player.killReplayServer(cluster)

	producer.waitForText("#replay-details", "Stored on 2 of 3 servers")
	producer.pressButton("#withdraw-replay")
	producer.confirmDialog()
	producer.waitForText("#replay-state", "Not published")
	viewer.execute("video.play().catch(() => {})")
	viewer.waitForText("#notice", "no longer available")
	viewer.checkTrue("video.readyState === 0 && !video.checkVisibility()")
}

func TestFirefoxAndWebKitPlayTheReplay(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	cluster := recordTwoTurns(t)
	client := newProducerClient(t, cluster)
	testutil.CheckNoError(t, client.Call(t.Context(), http.MethodPost, "console/replays/all-hands", console.ReplayRequest{}, &struct{}{}))
	testutil.WaitUntil(t, "all servers have the replay", func() bool {
		var status console.ReplayStatus
		return client.Call(t.Context(), http.MethodGet, "console/replays/all-hands", nil, &status) == nil && status.CopyCount == 3
	})
	link := issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee})
	t.Run("WebKit", func(t *testing.T) { openWebKitPage(t, link).checkChaptersAndCaptions() })
	t.Run("Firefox", func(t *testing.T) {
		firefox := startFirefox(t)(link, "")
		firefox.checkChaptersAndCaptions()
		firefox.killReplayServer(cluster)
	})
}

// A paused page asks rarely, so it would play its buffer long after a withdrawal.
func TestPausedReplayDiscardsItsBufferAndContinuesAtItsPosition(t *testing.T) {
	t.Parallel()
	cluster, chromium := recordTwoTurns(t), startBrowser(t)
	producer := chromium.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	producer.pressButton("#publish-replay")
	producer.confirmDialog()
	producer.waitForText("#replay-details", "Stored on 3 of 3 servers")
	viewer := chromium.openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee}))
	viewer.waitForTrue("window.video?.readyState >= 2")
	viewer.execute("video.pause(); video.currentTime = 4")
	viewer.waitForTrue("!video.seeking && video.readyState >= 2")
	viewer.execute(`window.realFetch = fetch;
		window.fetch = async () => new Response('{"detail": "replays are paused", "is_paused": true}', {status: 503, headers: {"Content-Type": "application/problem+json"}})`)
	viewer.waitForTrue(`video.dispatchEvent(new Event("waiting")) && notice.textContent.includes("paused")`)
	viewer.checkTrue("video.readyState === 0")
	viewer.execute("window.fetch = realFetch")
	viewer.waitForTrue("video.readyState >= 2 && video.checkVisibility() && Math.abs(video.currentTime - 4) < 0.1")
}
