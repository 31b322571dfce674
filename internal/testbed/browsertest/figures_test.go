package browsertest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func newProducerClient(t *testing.T, cluster *localcluster.Cluster) console.Client {
	t.Helper()
	token, err := cluster.IssueToken(producerClaims)
	testutil.CheckNoError(t, err)
	return console.Client{HTTPClient: http.DefaultClient, ServerURL: cluster.Deployment.Regions[0].Servers[0].URL, Token: token}
}

func waitForReport(t *testing.T, client console.Client, minDuration time.Duration) (report *statistics.Report) {
	t.Helper()
	waitUntil(t, func() (err error) {
		report, err = client.FetchReport(t.Context(), statistics.Period{})
		if err == nil && report.End.Sub(report.Start) < minDuration {
			err = fmt.Errorf("the report covers %v, expected at least %v", report.End.Sub(report.Start), minDuration)
		}
		return err
	})
	return report
}

func TestPersonWithoutTheAgentCountsOnceAndWhileWaiting(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	client, chromium := newProducerClient(t, cluster), startBrowser(t)
	link := issueLink(t, cluster, auth.Claims{Subject: "li@example.com", Role: auth.Attendee})
	for _, script := range []string{withoutWebCodecs, withoutWebCodecs, ""} {
		viewer := chromium.openPage(link, script)
		viewer.click("#join")
		viewer.waitForText("#source", "from a server")
	}
	page := chromium.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	page.waitForTrue(`/Audience\s+1\s/.test(document.querySelector("#tiles").innerText)`)
	page.submitText("search-text", "li@")
	page.waitForText("#participants", "europe")
	if _, err := client.StartRehearsal(t.Context(), time.Minute); err == nil || !strings.Contains(err.Error(), "are connected") {
		t.Fatalf("starting a rehearsal returned %v, expected a refusal because of the waiting attendee", err)
	}

	testutil.CheckNoError(t, client.Call(t.Context(), http.MethodPost, "console/actions", control.Action{Kind: control.GoLive}, &struct{}{}))
	report := waitForReport(t, client, 4*time.Second)
	seconds := report.End.Sub(report.Start).Seconds()
	if report.Total.PeakCount != 1 || len(report.Attendees) != 1 || float64(report.Attendees[0].Seconds) > seconds {
		t.Errorf("the peak is %d and the attendees are %+v, expected one person for at most %v s", report.Total.PeakCount, report.Attendees, seconds)
	}
}

func TestWHEPViewersOfAServerAndOfAnAgentCountAsSentAndNotAsPlayed(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	agent, link, err := cluster.StartAttendee(t.Context(), "attendee", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	browser := startBrowser(t)
	browser.openPage(link, withoutWebCodecs).waitForText("#phase", "Live")
	direct := browser.openPage(issueLink(t, cluster, viewerClaims), withoutWebCodecs)
	direct.click("#join")
	direct.waitForText("#phase", "Live")
	startClipSpeaker(t, cluster)
	client := newProducerClient(t, cluster)
	for _, query := range []string{"attendee", viewerClaims.Subject} {
		waitUntil(t, func() error {
			matches, err := client.FindParticipants(t.Context(), query)
			if description := fmt.Sprintf("%+v", matches); err == nil && !strings.Contains(description, "% sent") {
				err = fmt.Errorf("the matches of %q are %s, expected a share that was sent", query, description)
			}
			return err
		})
	}
	browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))).waitForTrue(`/Audio on time\s+–\s+.*% sent/.test(document.querySelector("#tiles").innerText)`)
	if total := waitForReport(t, client, 0).Total; total.AudioOnTime != nil || total.VideoOnTime != nil || total.WHEPAudioSent == nil {
		t.Errorf("the report's total is %+v, expected a sent share and no on-time share", total)
	}
}

func TestFFmpegSpeakersWhoTakeTurnsHaveAllAudioOnTime(t *testing.T) {
	runInParallel(t)
	requireWHIPMuxer(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	for index, comparison := range []string{"lt", "gte"} {
		agent, link, err := cluster.StartSpeaker(t.Context(), fmt.Sprint("Speaker ", index), 0, nil, quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		startEncoder(t, link, fmt.Sprintf("-re -f lavfi -i color=s=160x90:r=10 "+
			"-re -f lavfi -i aevalsrc='0.2*sin(3000*t)*%s(mod(t,6),3)':s=48000 %s", comparison, ffmpegVideoOptions))
	}
	agent, _, err := cluster.StartAttendee(t.Context(), "attendee", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	// Each speaker's silence of 3 s is a skip of 100 chunks, after 1 s of it has been forwarded.
	waitForAttendee(t, agent, "has skipped two silences", func(status daemon.AttendeeStatus) bool {
		return status.SkippedChunkCounts[media.Audio] > 150
	})
	client := newProducerClient(t, cluster)
	report := waitForReport(t, client, 0)
	report = waitForReport(t, client, report.End.Sub(report.Start)+3*time.Second)
	// Counting the silences as misses gives under 0.8. A busy machine may lose a few chunks.
	share := report.Total.AudioOnTime
	if share != nil {
		t.Logf("audio on time is %v", *share)
	}
	if share == nil || *share < 0.95 {
		t.Fatalf("total is %+v, expected at least 0.95 of the audio on time", report.Total)
	}
}

func TestReportPageShowsNoFiguresUnderAnotherReportsName(t *testing.T) {
	runInParallel(t)
	deployment := consoletest.Start(t, consoletest.Spec{RegionNames: []string{"europe"}, ServersPerRegion: 1, SitesPerRegion: 1, AttendeeCount: 30})
	operator := auth.Claims{Subject: "operator", Role: auth.Operator}
	waitForReport(t, deployment.GetClient(0, operator), time.Second)
	deployment.StartNextMeeting("next")
	waitForReport(t, deployment.GetClient(0, operator), time.Second)
	link := config.FormatLink(deployment.Nodes[0].URL, deployment.IssueToken(operator))
	page := startBrowser(t).openPage(strings.Replace(link, "/#", "/report#", 1))
	page.waitForText("#attendee-count", "Showing 30 of 30")
	deployment.Nodes[0].Stop()
	page.execute(`const selector = document.querySelector("#period"); selector.selectedIndex = 1; selector.dispatchEvent(new Event("change"))`)
	page.waitForText("#summary", "could not be loaded")
	page.waitForTrue(`!document.querySelector("#content").checkVisibility() && document.querySelector("#download-sites").disabled`)
}

func TestOperatorSeesProblemsAndOneAttendeesDiagnosis(t *testing.T) {
	runInParallel(t)
	deployment := consoletest.Start(t, consoletest.Spec{RegionNames: []string{"europe"}, ServersPerRegion: 2, SitesPerRegion: 1, AttendeeCount: 4})
	deployment.Nodes[1].Server.SetProblems(monitor.Problem{Kind: monitor.SpeakerUplink, Subject: markupName, Detail: "The uplink of " + markupName + " is slow."})
	link := config.FormatLink(deployment.Nodes[0].URL, deployment.IssueToken(auth.Claims{Subject: "operator", Role: auth.Operator}))
	page := startBrowser(t).openPage(convertToConsoleLink(link))
	page.waitForText("#alerts", "europe-2 reports: The uplink of "+markupName)
	page.submitText("search-text", "@")
	page.waitForText("#participants", "Likely cause: The device's own connection sustains only thumbnails.")
	page.waitForTrue(`!document.querySelector("#participants button").checkVisibility()`)
	page.checkLayouts("console-diagnosis")
}
