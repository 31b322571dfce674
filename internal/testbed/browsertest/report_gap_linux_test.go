package browsertest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestKilledServerLeavesAGapAndARemovedPersonGetsNothing(t *testing.T) {
	t.Parallel()
	// The Audience plot has one subpath for each uninterrupted series, and its lowest grid line is at 0.
	const audiencePlot = `((path, zeroY) => ({subpathCount: path.split("M").length - 1, hasZero: path.includes(" " + zeroY)}))(
		document.querySelector("#charts path.line-0").getAttribute("d"), Number(document.querySelector("#charts line").getAttribute("y1")).toFixed(1))`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3}), startBrowser(t)
	startClipSpeaker(t, cluster)
	agent, _, err := cluster.StartAttendee(t.Context(), "ann@example.com", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	client := newProducerClient(t, cluster)
	var serverName string
	waitUntil(t, func() error {
		matches, err := client.FindParticipants(t.Context(), "ann@example.com")
		if err != nil || len(matches) == 0 || len(matches[0].Devices) == 0 {
			return fmt.Errorf("the matches are %v with error %w, expected one device", matches, err)
		}
		serverName = matches[0].Devices[0].Server
		return nil
	})
	servers := cluster.Deployment.Regions[0].Servers
	killedIndex := slices.IndexFunc(cluster.Servers, func(server config.ClusterServer) bool { return server.Name == serverName })
	client.ServerURL = servers[(killedIndex+1)%len(servers)].URL
	// The others copy a server's figures every 10 s, and have none for the time from then to the kill.
	time.Sleep(18 * time.Second)
	cluster.Processes[killedIndex].Kill()
	killTime := time.Now()
	var figures statistics.Report
	waitUntil(t, func() error {
		figures = statistics.Report{}
		if err := client.Call(t.Context(), http.MethodGet, "console/report?meeting=all-hands", nil, &figures); err != nil {
			return err
		}
		if points := figures.Timeline; len(points) < 2 || points[len(points)-2].Time < float64(killTime.Unix()+2) || points[len(points)-2].AttendeeCount == 0 {
			return fmt.Errorf("the timeline is %v, expected two points with the attendee after the kill", points)
		}
		return nil
	})
	// On a loaded machine the kill can directly follow a copy.
	expectsGap := figures.End.Sub(figures.Start) > time.Duration(figures.Attendees[0].Seconds+2)*time.Second
	consoleLink := strings.Replace(convertToConsoleLink(issueLink(t, cluster, producerClaims)), servers[0].URL, client.ServerURL, 1)
	report := browser.openPage(strings.Replace(consoleLink, "/console", "/report", 1))
	report.waitForTrue(`document.querySelector("#charts path.line-0")`)
	report.checkLayouts("report-gap")
	if plot := getValue[struct {
		SubpathCount int
		HasZero      bool
	}](report, audiencePlot); expectsGap && plot.SubpathCount < 2 || plot.HasZero {
		t.Errorf("the audience's plot is %+v, expected no point at 0, and a gap: %t", plot, expectsGap)
	}

	producer := browser.openPage(consoleLink)
	producer.waitForText("#speakers", "Speaker A")
	producer.submitText("search-text", "ann@example.com")
	producer.waitForText("#participants", "Gets")
	submitAction(t, client, control.Action{Kind: control.RevokeSubject, Text: "ann@example.com"})
	producer.waitForText("#participants", "Removed")
	producer.checkTrue(`!document.querySelector("#participants").innerText.includes("Gets")`)
}
