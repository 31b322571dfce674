package browsertest

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOpenPagesFollowTheEndAndTheReplay(t *testing.T) {
	runInParallel(t)
	// The page polls after 10 to 20 s, which this shortens.
	const fastPollScript = `const setTimer = setTimeout;
		window.setTimeout = (run, delayMs, ...rest) => setTimer(run, delayMs > 10_000 && delayMs < 20_000 && !Number.isInteger(delayMs) ? 500 : delayMs, ...rest)`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3}), startBrowser(t)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims), fastPollScript)
	viewer.waitForText("#join", "Join the meeting")
	// A report needs an audience.
	attendee, agentLink, err := cluster.StartAttendee(t.Context(), "stayer", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(attendee.Stop)
	agentViewer := browser.openPage(agentLink, fastPollScript)
	agentViewer.waitForText("#phase", "Live")
	agent, _, err := cluster.StartSpeaker(t.Context(), "Speaker A", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "the speaker is on air", func() bool { return agent.GetStatus().IsLive })
	waitForAttendee(t, attendee, "has joined", func(status daemon.AttendeeStatus) bool { return status.View.Phase == control.Live })
	clip.PlayAudioDuration(t.Context(), 0, 2*time.Second, native.ReadClock, agent.PublishFrame)
	agent.Stop()
	client := newProducerClient(t, cluster)
	submitAction(t, client, control.Action{Kind: control.EndMeeting})
	acceptLoss(t, cluster, departureWarning)
	viewer.waitForText("#slate-title", "The meeting has ended")
	viewer.checkTrue(`!document.querySelector("#join").checkVisibility() && !document.querySelector("#replay-link").checkVisibility()`)

	testutil.CheckNoError(t, client.Call(t.Context(), http.MethodPost, "console/replays/all-hands", console.ReplayRequest{}, &struct{}{}))
	for _, opened := range []*page{viewer, agentViewer} {
		opened.click("#replay-link")
		opened.waitForTrue("window.video?.readyState >= 2")
		opened.closePage()
	}

	producer := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	producer.waitForText("#replay-details", "Stored on 3 of 3 servers")
	testutil.CheckNoError(t, cluster.Processes[2].SendSignal(syscall.SIGSTOP))
	producer.submitText("replay-subject", "vic@example.com")
	producer.confirmDialog()
	producer.waitForText("#replay-outcome", "Not yet confirmed by europe-3")
	testutil.CheckNoError(t, cluster.Processes[2].SendSignal(syscall.SIGCONT))
	producer.waitForText("#replay-outcome", "No link that was issued to exactly vic@example.com")
	producer.pressButton("#withdraw-replay")
	producer.confirmDialog()
	const hasAllActions = `/withdrew the replay.*removed a viewer from the replay.*asked to publish the replay.*ended the meeting/s.test(document.querySelector("#log")?.innerText)`
	producer.waitForTrue(hasAllActions)
	producer.pressButton("#reports")
	producer.waitForTrue(`location.pathname === "/report" && ` + hasAllActions)
}
