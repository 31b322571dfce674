package browsertest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/daemon"
	"example.com/meshrelay/internal/demo/audit"
	"example.com/meshrelay/internal/demo/localcluster"
	"example.com/meshrelay/internal/testutil"
)

const (
	farRegion, viewerRegion = 0, 1
	meetingAttendeeCount    = 8
)

// panelist is a speaker with their agent and page.
type panelist struct {
	picture
	region, frequency int
	agent             *daemon.SpeakerAgent
	page              *page
}

// wholeMeeting is two regions 169 ms apart, with three speakers in browsers and a viewer behind peers.
type wholeMeeting struct {
	t         *testing.T
	cluster   *localcluster.Cluster
	audit     *audit.Audit
	panelists []*panelist
	attendees []*daemon.AttendeeAgent
	viewer    *page
}

func startWholeMeeting(t *testing.T) *wholeMeeting {
	meeting := &wholeMeeting{t: t, audit: audit.New(), cluster: startCluster(t, localcluster.Config{
		RegionNames: []string{"india", "america"}, ServersPerRegion: 3, BackboneDelay: 169 * time.Millisecond, BackboneLoss: 0.005,
	})}
	var viewerLink string
	for index := range meetingAttendeeCount {
		name, uploadLimit := fmt.Sprintf("attendee-%d", index), config.UploadLimit(0)
		agent, link, err := meeting.cluster.StartAttendee(t.Context(), name, viewerRegion, uploadLimit, meeting.audit.NewAttendee(name), quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		meeting.attendees, viewerLink = append(meeting.attendees, agent), link
	}
	browser := startBrowser(t)
	meeting.viewer = browser.openPage(viewerLink)
	meeting.panelists = []*panelist{
		{picture: picture{name: "Chair", color: color{200, 40, 160}}, region: farRegion, frequency: 1000},
		{picture: picture{name: "Finance", color: color{30, 170, 200}}, region: viewerRegion, frequency: 1500},
		{picture: picture{name: "Product", color: color{210, 110, 30}}, region: farRegion, frequency: 2000},
	}
	for _, speaker := range meeting.panelists {
		agent, link, err := meeting.cluster.StartSpeaker(t.Context(), speaker.name, speaker.region, meeting.audit.NewSpeaker(speaker.region), quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		speaker.width, speaker.agent, speaker.page = deviceMainWidth, agent, browser.openPage(link, getDeviceScript(speaker.color.String(), speaker.frequency))
		speaker.page.countTone(speaker.frequency)
		speaker.page.click("#join")
		speaker.page.waitForText("#phase", "Live")
	}
	return meeting
}

// giveTurn makes only talker talk, and waits until the viewer and the other speakers follow.
func (meeting *wholeMeeting) giveTurn(talker *panelist) {
	meeting.t.Helper()
	for _, speaker := range meeting.panelists {
		speaker.page.execute(fmt.Sprintf("devices.isTalking = %t", speaker == talker))
	}
	meeting.viewer.waitForTone(talker.frequency)
	meeting.viewer.waitForPicture("#stage", talker.picture)
	for _, speaker := range meeting.panelists {
		if speaker != talker {
			speaker.page.waitForTone(talker.frequency)
			meeting.viewer.waitForPicture("#thumbnails", picture{name: speaker.name, width: deviceThumbnailWidth, color: speaker.color})
		}
	}
}

func TestWholeMeeting(t *testing.T) {
	meeting := startWholeMeeting(t)
	chair, finance, product, viewer := meeting.panelists[0], meeting.panelists[1], meeting.panelists[2], meeting.viewer
	viewer.waitUntilFedByPeers(func() { meeting.giveTurn(chair) })
	finance.page.waitForPicture("#monitor-stage", chair.picture)
	finance.page.saveScreenshot("meeting-speaker")
	if *measureDuration > 0 {
		captured, played := recordOnsets(chair.page, viewer)
		t.Logf("the viewer is %d attendees away from its server", meeting.attendees[meetingAttendeeCount-1].GetStatus().HopCount)
		reportDelays(t, captured, played)
	}

	meeting.giveTurn(finance)
	finance.page.click("#share")
	viewer.waitForPicture("#stage", picture{name: finance.name, width: screenWidth, color: screenColor, isStill: true})
	viewer.saveScreenshot("meeting-screen-share")
	finance.page.click("#share")

	// One server of each region dies, and the meeting and its recording go on.
	for index, server := range meeting.cluster.Servers {
		if server.ID.Index == 1 {
			meeting.cluster.Processes[index].Kill()
		}
	}
	meeting.giveTurn(product)
	for _, speaker := range meeting.panelists {
		if count := getValue[int](speaker.page, fmt.Sprintf("probe.toneBlockCounts[%d]", speaker.frequency)); count > 0 {
			t.Errorf("%s heard %d blocks of their own voice, expected 0", speaker.name, count)
		}
		speaker.page.click("#join")
		speaker.page.waitForText("#phase", "Not joined")
		testutil.WaitUntil(t, "all chunks of "+speaker.name+" are saved", func() bool { return speaker.agent.GetStatus().Recording.UnsavedBytes == 0 })
	}
	meeting.checkExport()
}

func (meeting *wholeMeeting) checkExport() {
	t, directory := meeting.t, meeting.t.TempDir()
	link := issueLink(t, meeting.cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", link, "--out", directory, "--no-mp4").CombinedOutput()
	if err != nil {
		t.Fatalf("export: %v: %s", err, output)
	}
	t.Logf("%s", output)
	_, _ = filepath.Join, strings.Contains
	meeting.cluster.Stop()
	testutil.CheckNoError(t, meeting.audit.CheckRecording(t.Context(), meeting.cluster.Deployment.Meeting, meeting.cluster.GetDataDirectories()))
	if report := meeting.audit.GetReport(); len(report.Violations) > 0 || report.SavedChunkCount != report.SentChunkCount {
		t.Errorf("the audit found %v %q, and %d of %d chunks saved; expected no violation and all saved", report.Violations, report.Examples, report.SavedChunkCount, report.SentChunkCount)
	}
}
