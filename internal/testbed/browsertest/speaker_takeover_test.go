package browsertest

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// openStudio starts a speaker's program with claims, and opens its page.
func openStudio(t *testing.T, cluster *localcluster.Cluster, browser *browser, claims auth.Claims, cameraColor color) *page {
	t.Helper()
	participant, err := daemon.ResolveParticipant(t.Context(), cluster.GetAgentConfig(), issueLink(t, cluster, claims))
	testutil.CheckNoError(t, err)
	agent, err := daemon.StartSpeakerAgent(t.Context(), participant, daemon.SpeakerOptions{DataDirectory: t.TempDir()}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	return browser.openPage(fmt.Sprint(agent.URL, "/#token=", participant.Token), getDeviceScript(cameraColor.String(), 1000))
}

func TestOnlyJoiningTakesASpeakersLinkOverAndLeavingEndsThePicture(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	ann := auth.Claims{Subject: "ann", Name: "Ann", Role: auth.Speaker, Speaker: 1}
	firstPicture := picture{name: "Ann", width: deviceMainWidth, color: color{200, 40, 160}}
	secondPicture := picture{name: "Ann", width: deviceMainWidth, color: color{30, 170, 200}}
	first := openStudio(t, cluster, browser, ann, firstPicture.color)
	first.click("#join")
	viewer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee}))
	viewer.click("#join")
	viewer.waitForPicture("#stage", firstPicture)

	second := openStudio(t, cluster, browser, ann, secondPicture.color)
	second.waitForText("#explanation", "Join to take over")
	first.checkStaysTrue(`document.querySelector("#phase").innerText.includes("Live")`)
	viewer.waitForPicture("#stage", firstPicture)
	second.click("#join")
	viewer.waitForPicture("#stage", secondPicture)
	first.waitForText("#join", "Join the meeting")
	first.click("#join")
	viewer.waitForPicture("#stage", firstPicture)
	second.waitForText("#explanation", "Join to take over")
	second.closePage()

	producer := newProducerClient(t, cluster)
	submitAction := func(kind control.ActionKind) {
		_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: kind, Subject: ann.Subject})
		testutil.CheckNoError(t, err)
	}
	submitAction(control.PinSpeaker)
	submitAction(control.MuteSpeaker)
	first.waitForText("#explanation", "Attendees do not hear you")
	openStudio(t, cluster, browser, auth.Claims{Subject: "bo", Name: "Bo", Role: auth.Speaker, Speaker: 2}, screenColor).click("#join")
	viewer.waitForText("#thumbnails", "Bo")
	first.click("#join")
	viewer.waitForPicture("#stage", picture{name: "Bo", width: deviceMainWidth, color: screenColor})
	browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))).waitForText("#speakers", "Not joined")
}

func TestSpeakerKeepsAWorkingCameraAndLearnsOfARefusedScreen(t *testing.T) {
	runInParallel(t)
	studio := openCapturingPage(t, startDirectRelay(t))
	studio.execute(`window.workingID = document.querySelector("#camera").value;
		const openStream = navigator.mediaDevices.getUserMedia;
		navigator.mediaDevices.getUserMedia = (constraints) => {
			const id = constraints.video.deviceId;
			return (id.exact ?? id) === workingID ? openStream(constraints) : Promise.reject(new DOMException("", "NotReadableError"));
		};
		navigator.mediaDevices.getDisplayMedia = () => Promise.reject(new DOMException("", "NotAllowedError"))`)
	studio.selectLastDevice("camera")
	studio.waitForText("#warnings", "so the previous one stays in use")
	studio.waitForTrue(`getSentKinds() === "audio,video" && document.querySelector("#camera").value === workingID && localStorage.camera === workingID`)
	studio.click("#share")
	studio.waitForText("#warnings", "Your screen is not shared")
}

func TestAttendeePageNamesATalkerWithoutAPicture(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	relay.setView(control.View{Phase: control.Live, SpeakerNames: map[media.SpeakerID]string{1: "Ann", 7: "Caller"}})
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) {
		relay.playFrame(map[bool]media.SpeakerID{true: 7, false: 1}[frame.Kind == media.Audio], frame)
	})
	viewer := startBrowser(t).openPage(relay.getAttendeeLink())
	viewer.waitForPicture("#stage", picture{name: "Ann", width: clipMainWidth, color: clipColors[0]})
	viewer.waitForText("#notice", "Caller is talking")
}
