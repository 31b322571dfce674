package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/audit"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	farRegion, viewerRegion = 0, 1
	maxExportDuration       = 2 * time.Minute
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
	t           *testing.T
	cluster     *localcluster.Cluster
	audit       *audit.Audit
	panelists   []*panelist
	uplinks     uplinkEmulator
	viewerAgent *daemon.AttendeeAgent
	viewer      *page
	// captured is what the talking speaker's devices produced during the measurement.
	captured onsets
}

func startWholeMeeting(t *testing.T) *wholeMeeting {
	meeting := &wholeMeeting{t: t, audit: audit.New(), cluster: startCluster(t, localcluster.Config{
		RegionNames: []string{"india", "america"}, ServersPerRegion: 3, BackboneDelay: 169 * time.Millisecond, BackboneLoss: lossShare,
		// A fan-out of 2 makes a few attendees as deep as a mesh of thousands.
		EditCluster: func(cluster *config.Cluster) {
			cluster.Deployment.Settings.Mesh.MaxFanOut = 2
		},
	})}
	var viewerLink string
	attendeeCount := 4
	if *measureDuration > 0 {
		attendeeCount = 10 // Three peer hops or more.
	}
	for index := range attendeeCount {
		name := fmt.Sprintf("attendee-%d", index)
		options := daemon.AttendeeOptions{Player: meeting.audit.NewAttendee(name), WrapNetwork: meeting.uplinks.wrapNetwork}
		agent, link, err := meeting.cluster.StartAttendee(t.Context(), name, viewerRegion, options, quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		meeting.viewerAgent, viewerLink = agent, link
		testutil.WaitUntil(t, name+" has joined", func() bool { return agent.GetStatus().State == attendee.Joined })
	}
	meeting.viewerAgent.SetUploadLimit(-1) // So it is never a seed.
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

// selectTalker makes only talker talk, and waits until the viewer and the other speakers follow.
func (meeting *wholeMeeting) selectTalker(talker *panelist) {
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
	if count := getValue[int](talker.page, fmt.Sprintf("probe.toneBlockCounts[%d]", talker.frequency)); count > 0 {
		meeting.t.Errorf("%s heard %d blocks of their own voice, expected 0", talker.name, count)
	}
}

func TestWholeMeeting(t *testing.T) {
	runInParallel(t)
	meeting := startWholeMeeting(t)
	chair, finance, product, viewer := meeting.panelists[0], meeting.panelists[1], meeting.panelists[2], meeting.viewer
	viewer.waitUntilFedByPeers(func() { meeting.selectTalker(chair) })
	finance.page.waitForPicture("#monitor-stage", chair.picture)
	finance.page.saveScreenshot("meeting-speaker")
	if *measureDuration > 0 {
		meeting.measureDelays(chair)
	}

	meeting.selectTalker(finance)
	finance.page.click("#share")
	viewer.waitForPicture("#stage", picture{name: finance.name, width: screenWidth, color: screenColor, isStill: true})
	viewer.saveScreenshot("meeting-screen-share")
	finance.page.click("#share")

	// The server that feeds the attendees is killed, and the meeting and its recording go on.
	meeting.cluster.Processes[meeting.uplinks.findBusiestServer(meeting.cluster)].Kill()
	meeting.selectTalker(product)

	// A reload restarts the encoder. The viewer goes on, and the recording holds both parts.
	chair.page.run(reloadDocument())
	chair.page.countTone(chair.frequency)
	chair.page.waitForText("#join", "Leave")
	meeting.selectTalker(chair)
	for _, speaker := range meeting.panelists {
		speaker.page.click("#join")
		speaker.page.waitForText("#phase", "Not joined")
		testutil.WaitUntil(t, "all chunks of "+speaker.name+" are saved", func() bool { return speaker.agent.GetStatus().Recording.UnsavedBytes == 0 })
	}
	meeting.checkExport(chair.color, finance.color, screenColor, product.color, chair.color)
}

func (meeting *wholeMeeting) measureDelays(talker *panelist) {
	hopCounts := map[int]int{}
	ctx, cancel := context.WithCancel(meeting.t.Context())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			hopCounts[meeting.viewerAgent.GetStatus().HopCount]++
		}
	})
	before := meeting.viewerAgent.GetStatus()
	captured, played := recordOnsets(talker.page, meeting.viewer)
	cancel()
	sampler.Wait()
	after := meeting.viewerAgent.GetStatus()
	meeting.captured = captured
	checkDelays(meeting.t, captured, played)
	for _, listener := range meeting.panelists {
		if listener != talker {
			meeting.t.Logf("capture to sound at a speaker in region %d: %v", listener.region, matchOnsets(captured.Sound, getValue[[]float64](listener.page, "probe.soundOnsets"), 0))
		}
	}
	meeting.t.Logf("seconds by the viewer's number of peer hops: %v; %d bytes from peers and %d from servers; %d audio frames played and %d skipped",
		hopCounts, after.BytesFromPeers-before.BytesFromPeers, after.BytesFromServers-before.BytesFromServers,
		after.PlayedFrameCounts[media.Audio]-before.PlayedFrameCounts[media.Audio], after.SkippedChunkCounts[media.Audio]-before.SkippedChunkCounts[media.Audio])
	if seconds := hopCounts[0] + hopCounts[1] + hopCounts[2]; seconds > int(measureDuration.Seconds()/10) {
		meeting.t.Errorf("the viewer was fewer than 3 peer hops from a server for %d s, expected at most a tenth of %v", seconds, *measureDuration)
	}
}

// exportRecording runs the export command with flags, and returns its output directory and duration.
func (meeting *wholeMeeting) exportRecording(flags ...string) (directory string, duration time.Duration) {
	t, startTime := meeting.t, time.Now()
	directory, err := os.MkdirTemp(t.ArtifactDir(), "export-")
	testutil.CheckNoError(t, err)
	link := issueLink(t, meeting.cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	output, err := exec.CommandContext(t.Context(), getProgram(t), append([]string{"recording", "export", link, "--out", directory}, flags...)...).CombinedOutput()
	checkLiveExport(t, output, err)
	t.Logf("the export with flags %q took %v", flags, time.Since(startTime))
	return directory, time.Since(startTime)
}

func (meeting *wholeMeeting) checkExportedSync() {
	t := meeting.t
	directory, _ := meeting.exportRecording()
	encoded, err := os.ReadFile(filepath.Join(directory, export.SummaryFileName))
	testutil.CheckNoError(t, err)
	var summary export.Summary
	testutil.CheckNoError(t, json.Unmarshal(encoded, &summary))
	for _, name := range []string{"speakers/Chair.mkv", "programme.mkv", export.MixedFileName} {
		checkSync(t, name, meeting.captured, decodeOnsets(t, filepath.Join(directory, name), summary.StartTime), nearestOnsetDelay)
	}
}

// checkExport checks that the programme shows expectedColors in order, and that no promise was broken.
func (meeting *wholeMeeting) checkExport(expectedColors ...color) {
	t := meeting.t
	directory, duration := meeting.exportRecording("--no-mp4")
	if duration > maxExportDuration {
		t.Errorf("expected the export to take at most %v", maxExportDuration)
	}
	if *measureDuration > 0 {
		meeting.checkExportedSync()
	}
	pixels := decodeWithFFmpeg(t, filepath.Join(directory, "programme.mkv"), "-vf scale=1:1:flags=area -fps_mode passthrough -pix_fmt rgb24 -f rawvideo")
	for pixel := range slices.Chunk(pixels, len(color{})) {
		if len(expectedColors) > 0 && (color{float64(pixel[0]), float64(pixel[1]), float64(pixel[2])}).isNear(expectedColors[0]) {
			expectedColors = expectedColors[1:]
		}
	}
	if len(expectedColors) > 0 {
		t.Errorf("the programme's %d frames end before the pictures %v", len(pixels)/len(color{}), expectedColors)
	}
	meeting.cluster.Stop()
	testutil.CheckNoError(t, meeting.audit.CheckRecording(t.Context(), meeting.cluster.Deployment.Meeting, meeting.cluster.GetDataDirectories()))
	if report := meeting.audit.GetReport(); len(report.Violations) > 0 || report.SavedChunkCount != report.SentChunkCount {
		t.Errorf("the audit found %v %q, and %d of %d chunks saved; expected no violation and all saved", report.Violations, report.Examples, report.SavedChunkCount, report.SentChunkCount)
	}
}
