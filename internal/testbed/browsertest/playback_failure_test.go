package browsertest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Scripts for startWorkerProxy. Invalid data makes the browser's own decoder fail.
const (
	failAllAudio = `const {decode} = AudioDecoder.prototype;
		AudioDecoder.prototype.decode = function (chunk) {
			const isIntact = chunk.byteLength <= self.maxIntactBytes;
			decode.call(this, isIntact ? chunk : new EncodedAudioChunk({type: "key", timestamp: 0, data: Uint8Array.of(0xff, 0xff)}));
		};`
	failSpeakerAudio = "self.maxIntactBytes = 3;" + failAllAudio
	failAllVideo     = `self.VideoDecoder = class extends VideoDecoder { configure() { super.configure({codec: "unknown"}); } };`
)

// startModifyingProxy returns the URL of a proxy for upstreamURL that passes each response to modify.
func startModifyingProxy(t *testing.T, upstreamURL string, modify func(response *http.Response)) string {
	t.Helper()
	upstream, err := url.Parse(upstreamURL)
	testutil.CheckNoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(upstream)
			request.Out.Host = request.In.Host
			request.Out.Header.Del("Accept-Encoding")
		},
		ModifyResponse: func(response *http.Response) error {
			modify(response)
			return nil
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	})
	t.Cleanup(proxy.Close)
	t.Cleanup(proxy.CloseClientConnections)
	return proxy.URL
}

// startWorkerProxy returns the URL of a proxy for upstreamURL whose pages run script first in their decoding workers.
func startWorkerProxy(t *testing.T, upstreamURL, script string) string {
	t.Helper()
	// Every such worker imports playback_clock.js, and these two are bundled with it.
	return startScriptProxy(t, upstreamURL, script, "playback_clock.js", "peer_worker.js", "video_worker.js")
}

// startScriptProxy returns the URL of a proxy for upstreamURL that puts script before each of assetNames.
func startScriptProxy(t *testing.T, upstreamURL, script string, assetNames ...string) string {
	t.Helper()
	return startModifyingProxy(t, upstreamURL, func(response *http.Response) {
		if slices.Contains(assetNames, path.Base(response.Request.URL.Path)) && response.StatusCode == http.StatusOK {
			response.Header.Del("Content-Length")
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(strings.NewReader("{"+script+"}\n"), response.Body), response.Body}
		}
	})
}

// startClusterBehindProxy starts one server, whose public URL is the result of startProxy.
func startClusterBehindProxy(t *testing.T, startProxy func(upstreamURL string) string) *localcluster.Cluster {
	t.Helper()
	return startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		server := &files.Deployment.Regions[0].Servers[0]
		proxyURL := startProxy(server.URL)
		files.Servers[0].Listen.HTTP, server.URL, files.Agent.Servers = strings.TrimPrefix(server.URL, "http://"), proxyURL, []string{proxyURL}
	}})
}

func TestUndecodableMediaIsNamedAndNotReportedAsPlayed(t *testing.T) {
	runInParallel(t)
	startProxy := func(upstreamURL string) string {
		return startWorkerProxy(t, upstreamURL, failSpeakerAudio+failAllVideo)
	}
	cluster := startClusterBehindProxy(t, startProxy)
	agent, link, err := cluster.StartAttendee(t.Context(), "attendee", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	browser := startBrowser(t)
	viewers := []*page{browser.openPage(strings.Replace(link, agent.URL, startProxy(agent.URL), 1)), browser.openPage(issueLink(t, cluster, viewerClaims))}
	viewers[1].click("#join")
	for _, viewer := range viewers {
		viewer.waitForText("#phase", "Live")
	}
	startClipSpeaker(t, cluster)
	for _, viewer := range viewers {
		viewer.waitForText("#notice", "cannot decode a speaker's sound and video")
	}
	client := newProducerClient(t, cluster)
	// The frames before a page's first loss report count as played until later frames make up for them.
	const maxShare = 0.2
	report := waitForReport(t, client, 0)
	report = waitForReport(t, client, report.End.Sub(report.Start)+6*time.Second)
	if audio, video := report.Total.AudioOnTime, report.Total.VideoOnTime; len(report.Attendees) != 2 || audio == nil || video == nil {
		t.Errorf("the report's total is %+v, expected figures of 2 attendees", report.Total)
	} else if max(*audio, *video) > maxShare {
		t.Errorf("the on-time shares are %v for audio and %v for video, expected at most %v", *audio, *video, maxShare)
	}
	for _, viewer := range viewers {
		viewer.checkTrue(`!/WebRTC|Playing from/.test(document.querySelector("#source").textContent)`)
	}
}

func TestPageWithAFailingAudioDecoderPlaysFromAServer(t *testing.T) {
	runInParallel(t)
	cluster := startClusterBehindProxy(t, func(upstreamURL string) string { return startWorkerProxy(t, upstreamURL, failAllAudio) })
	expected := startClipSpeaker(t, cluster)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForText("#source", "audio decoder fails")
	viewer.waitForSound()
	viewer.waitForPicture("#stage", expected)
}

func TestAgentPageThatCannotPlayFramesUsesTheAgentsWHEP(t *testing.T) {
	runInParallel(t)
	relay, browser := startDirectRelay(t), startBrowser(t)
	relay.playClips(t)
	for _, test := range []struct{ workerScript, pageScript, expectedReason string }{
		{workerScript: failAllAudio, expectedReason: "audio decoder fails"},
		{workerScript: "AudioDecoder.prototype.decode = () => {}", expectedReason: "audio decoder fails"},
		{workerScript: `self.WebSocket = class extends WebSocket { constructor(url) { super(url); } }`, expectedReason: "cannot open a WebSocket"},
		{pageScript: withoutWebCodecs, expectedReason: "lacks AudioDecoder"},
	} {
		viewer := browser.openPage(config.FormatLink(startWorkerProxy(t, relay.attendeeURL, test.workerScript), relay.attendeeToken), test.pageScript)
		viewer.waitForText("#source", test.expectedReason)
		viewer.waitForSound()
		viewer.waitForPicture("#stage", picture{name: "Speaker One", width: clipMainWidth, color: clipColors[0]})
		viewer.closePage()
	}
}

// Each page gets one key frame and later one delta frame, and no repetition of them.
func TestStillPictureIsShownDespiteAFaultyVideoDecoder(t *testing.T) {
	runInParallel(t)
	frames := make(chan media.Frame, 2)
	frameCount := 0
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) {
		if frame.Kind == media.MainVideo && (frame.IsKey || frameCount > 0) && frameCount < cap(frames) {
			frameCount++
			frames <- frame
		}
	})
	keyFrame, deltaFrame, browser := <-frames, <-frames, startBrowser(t)
	for name, members := range map[string]string{
		"hardware decoder fails": `configure(config) { super.configure(config.hardwareAcceleration === "prefer-software" ? config : {codec: "unknown"}); }`,
		"hardware decoder hangs": `configure(config) { super.configure((this.config = config)); }
			decode(chunk) { if (this.config.hardwareAcceleration === "prefer-software") super.decode(chunk); }`,
		"decoder holds frames": `chunks = [];
			decode(chunk) { this.chunks.push(chunk); }
			flush() { for (const chunk of this.chunks.splice(0)) super.decode(chunk); return super.flush(); }`,
		"idle decoder is reclaimed": `constructor({output, error}) {
				super({error, output: (frame) => { output(frame); if (!self.isReclaimed) { self.isReclaimed = true; this.close(); error(); } }});
			}`,
	} {
		t.Log(name)
		relay := startDirectRelay(t)
		script := `self.VideoDecoder = class extends VideoDecoder {` + members + `};
			const {write} = WritableStreamDefaultWriter.prototype, channel = new BroadcastChannel("shown");
			WritableStreamDefaultWriter.prototype.write = function (frame) { channel.postMessage(0); return write.call(this, frame); };`
		viewer := browser.openPage(config.FormatLink(startWorkerProxy(t, relay.attendeeURL, script), relay.attendeeToken),
			`window.shownCount = 0; (window.channel = new BroadcastChannel("shown")).onmessage = () => shownCount++`)
		viewer.waitForText("#phase", "Live")
		for index, frame := range []media.Frame{keyFrame, deltaFrame} {
			frame.CaptureTime = native.ReadClock()
			relay.playFrame(1, frame)
			viewer.waitForTrue(fmt.Sprintf("shownCount === %d", index+1))
		}
		viewer.waitForTrue(fmt.Sprintf(`document.querySelector("#stage video").videoWidth === %d && document.querySelector("#notice").hidden`, clipMainWidth))
		viewer.closePage()
	}
}

func TestFailedAudioOutputIsReplacedOrNamed(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t).openPage(relay.getAttendeeLink())
	viewer.waitForSound()
	for _, fault := range []string{
		"await context.close()", `context.dispatchEvent(new Event("error"))`, `Object.defineProperty(context, "currentTime", {value: 0})`,
	} {
		viewer.execute("window.context = probe.audioContext;" + fault)
		viewer.waitForTrue("probe.audioContext !== context")
		viewer.waitForSound()
	}
	viewer.execute("await probe.audioContext.suspend()")
	viewer.waitForSound()

	viewer.execute(`window.WorkingContext = AudioContext; window.AudioContext = undefined; await probe.audioContext.close()`)
	viewer.waitForText("#notice", "audio output has failed")
	countLosses := func() (count int) {
		for relay.fanout.TakeLoss(media.Audio) {
			count++
		}
		return count
	}
	countLosses()
	lostCount := 0
	waitUntil(t, func() error {
		if lostCount += countLosses(); lostCount < int(time.Second/(20*time.Millisecond)) {
			return fmt.Errorf("the page reported %d lost audio frames, expected those of one second", lostCount)
		}
		return nil
	})
	viewer.execute("window.AudioContext = WorkingContext")
	viewer.waitForSound()
	viewer.waitForTrue(`document.querySelector("#notice").hidden`)
}
