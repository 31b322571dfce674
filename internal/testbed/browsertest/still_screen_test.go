package browsertest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
	pionmedia "github.com/pion/webrtc/v4/pkg/media"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// postOffer sends an SDP offer, and returns the response and its body.
func postOffer(t *testing.T, url, token, offer string) (status int, header http.Header, answer string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(offer))
	testutil.CheckNoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/sdp"}}
	response, err := http.DefaultClient.Do(request)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.CheckNoError(t, err)
	return response.StatusCode, response.Header, string(body)
}

// startSlidePublisher publishes continuous sound to the speaker agent behind link. It ignores PLI, and
// sends a picture only when sendSlide is called.
func startSlidePublisher(t *testing.T, link string) (sendSlide func(clipIndex, paddingBytes int)) {
	client := newPeerConnection(t)
	addTrack := func(mimeType string) *webrtc.TrackLocalStaticSample {
		track, err := webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: mimeType}, mimeType[:5], "slides")
		testutil.CheckNoError(t, err)
		sender, err := client.AddTrack(track)
		testutil.CheckNoError(t, err)
		go func() { // Reading RTCP makes pion answer NACK messages.
			for err := error(nil); err == nil; {
				_, _, err = sender.ReadRTCP()
			}
		}()
		return track
	}
	audio, video := addTrack(webrtc.MimeTypeOpus), addTrack(webrtc.MimeTypeH264)
	offer, err := client.CreateOffer(nil)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, client.SetLocalDescription(offer))
	agent, err := config.ParseLink(link)
	testutil.CheckNoError(t, err)
	_, _, answer := postOffer(t, agent.ServerURL+"/whip", agent.Token, offer.SDP)
	testutil.CheckNoError(t, client.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	testutil.WaitUntil(t, "the publisher is connected", func() bool { return client.ConnectionState() == webrtc.PeerConnectionStateConnected })
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) {
		if frame.Kind == media.Audio {
			_ = audio.WriteSample(pionmedia.Sample{Data: frame.Payload, Duration: 20 * time.Millisecond})
		}
	})
	return func(clipIndex, paddingBytes int) {
		frames := clip.LoadFrames(clipIndex)
		keyFrame := frames[slices.IndexFunc(frames, func(frame clip.Frame) bool { return frame.Kind == media.MainVideo })].Payload
		// A decoder ignores NAL units of the reserved type 17, and the relay carries them.
		padding := append([]byte{0, 0, 0, 1, 17}, bytes.Repeat([]byte{0x55}, 1+paddingBytes)...)
		testutil.CheckNoError(t, video.WriteSample(pionmedia.Sample{Data: slices.Concat(keyFrame, padding), Duration: stillDuration}))
	}
}

const stillDuration = 10 * time.Second

func TestStillScreenAndALargeFrameCrossTheMesh(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	attendeeCount := 0
	startAttendee := func() (*daemon.AttendeeAgent, string) {
		attendeeCount++
		agent, link, err := cluster.StartAttendee(t.Context(), fmt.Sprint(attendeeCount), 0, daemon.AttendeeOptions{}, quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		return agent, link
	}
	startAttendee()
	startAttendee()
	viewerAgent, viewerLink := startAttendee()
	viewerAgent.SetUploadLimit(-1)
	speakerAgent, speakerLink, err := cluster.StartSpeaker(t.Context(), "Slides", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(speakerAgent.Stop)
	browser := startBrowser(t)
	viewer := browser.openPage(viewerLink)
	getSlide := func(index int) picture {
		return picture{name: "Slides", width: clipMainWidth, color: clipColors[index], isStill: true}
	}

	sendSlide := startSlidePublisher(t, speakerLink)
	sendSlide(0, 0)
	time.Sleep(stillDuration)
	viewer.waitForPicture("#stage", getSlide(0))
	before := viewerAgent.GetStatus()
	sendSlide(1, 300_000)
	viewer.waitForPicture("#stage", getSlide(1))

	joinTime, hasStalled := time.Now(), testutil.WatchForStall(t)
	joinerAgent, joinerLink := startAttendee()
	testutil.WaitUntil(t, "the joiner's agent has a picture", func() bool { return joinerAgent.GetStatus().PlayedFrameCounts[media.MainVideo] > 0 })
	joinDelay := time.Since(joinTime)
	if joinDelay > 3*time.Second && !hasStalled() {
		t.Errorf("the joiner had a picture after %v, expected at most 3s", joinDelay)
	}
	browser.openPage(joinerLink).waitForPicture("#stage", getSlide(1))
	viewer.waitUntilFedByPeers(func() {
		time.Sleep(3 * time.Second)
		viewer.waitForSound()
	})
	skippedCount := viewerAgent.GetStatus().SkippedChunkCounts[media.Audio] - before.SkippedChunkCounts[media.Audio]
	t.Logf("the joiner had a picture after %v, and the viewer skipped %d audio frames", joinDelay, skippedCount)
	// The campaign's test of large frames asserts this on a virtual clock.
	if *measureDuration > 0 && skippedCount > 0 {
		t.Error("expected no skipped audio")
	}
}
