package browsertest

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const hasLinkWorker = `navigator.serviceWorker.ready.then(({active}) => active.state === "activated")`

// reload returns once the next document has loaded.
func (page *page) reload() {
	page.t.Helper()
	page.execute("window.isPrevious = true; setTimeout(() => location.reload())")
	page.waitForTrue(`!window.isPrevious && document.readyState === "complete"`)
}

func TestPageSpeakerAndProducerOutlastTheirRegion(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "hung": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			cluster := startCluster(t, localcluster.Config{
				RegionNames: []string{"west", "east"}, ServersPerRegion: 2, FallbackRegions: []string{"west=east"},
				EditCluster: func(files *config.Cluster) {
					files.Deployment.LinkURL = strings.Replace(files.Deployment.GetServerURLs()[0], "127.0.0.1", "localhost", 1)
				},
			})
			agent, _, err := cluster.StartSpeaker(t.Context(), "Speaker A", 0, nil, quietLogger)
			testutil.CheckNoError(t, err)
			t.Cleanup(agent.Stop)
			go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) { _ = agent.PublishFrame(frame) })
			waitUntilSaved := func() {
				t.Helper()
				startTime := native.ReadClock()
				waitUntil(t, func() error {
					if status := agent.GetStatus().Recording; status.SavedUpTo <= startTime {
						return fmt.Errorf("the speaker's recording is %+v, expected it saved up to %v", status, startTime)
					}
					return nil
				})
			}
			viewerToken, err := cluster.IssueToken(auth.Claims{Subject: "viewer", Role: auth.Attendee, Region: "west"})
			testutil.CheckNoError(t, err)
			producerLink, browser := issueLink(t, cluster, auth.Claims{Subject: "producer", Role: auth.Producer}), startBrowser(t)
			producer := browser.openPage(strings.Replace(producerLink, "/#", "/console#", 1))
			producer.waitForTrue(hasLinkWorker)
			viewer := browser.openPage(config.FormatLink(cluster.Deployment.LinkURL, viewerToken))
			viewer.click("#join")
			viewer.waitForSound()
			viewer.waitForTrue(hasLinkWorker)

			for _, process := range cluster.Processes[:2] {
				testutil.CheckNoError(t, process.SendSignal(signal))
			}
			viewer.execute("window.earlierBytes = probe.status.server_bytes")
			viewer.waitForTrue(`probe.status.state === "joined" && probe.status.server_bytes > earlierBytes + 300_000`)
			viewer.waitForSound()
			waitUntilSaved()
			viewer.reload()
			viewer.waitForTrue(`probe.status?.state === "joined" && probe.status.server_bytes > 100_000`)
			producer.reload()
			producer.waitForText("body", "No server of region west answers")
			producer.waitForText("#alerts", "1 in west use its fallback region")
			client := newProducerClient(t, cluster)
			client.ServerURL = cluster.Deployment.GetServerURLs()[2]
			live, err := client.FetchLiveState(t.Context())
			testutil.CheckNoError(t, err)
			if count := live.Regions[1].AttendeeCount; count != 0 {
				t.Errorf("region east has %v attendees, expected the only one to count in west", count)
			}
			producer.pressButton("#end-meeting")
			producer.pressButton("#confirm")
			viewer.waitForText("#slate", "The meeting has ended")

			// Only with the lost region's seal is the recording known to be complete.
			exportLink := strings.Replace(producerLink, cluster.Deployment.GetServerURLs()[0], cluster.Deployment.GetServerURLs()[2], 1)
			exportRecording := func() error {
				output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", exportLink, "--no-mp4", "--out", t.TempDir()).CombinedOutput()
				if err != nil {
					return fmt.Errorf("export: %w: %s", err, output)
				}
				return nil
			}
			if signal == syscall.SIGKILL {
				if err := exportRecording(); err == nil || !strings.Contains(err.Error(), "west") {
					t.Errorf("the error of the export is %v, expected one that names region west", err)
				}
				return
			}
			for _, process := range cluster.Processes[:2] {
				testutil.CheckNoError(t, process.SendSignal(syscall.SIGCONT))
			}
			waitUntil(t, exportRecording)
		})
	}
}
