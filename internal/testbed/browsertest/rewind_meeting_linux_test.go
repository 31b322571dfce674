package browsertest

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

//go:embed testdata/rewind.js
var rewindScript string

var (
	// The earlier speaker alternates between the clips 0 and 1, and the later one between 2 and 3.
	earlierPicture = picture{name: "Earlier", width: clipMainWidth, color: clipColors[0]}
	laterPicture   = picture{name: "Later", width: clipMainWidth, color: clipColors[2]}
)

// rewindMeeting has one speaker after another, so that a picture tells which part of the meeting plays.
type rewindMeeting struct {
	t        *testing.T
	cluster  *localcluster.Cluster
	producer console.Client
	// startTime precedes the first frame, and handoverTime follows the earlier speaker's last.
	startTime, handoverTime time.Time
	earlierSubject          string
}

func startRewindMeeting(t *testing.T) *rewindMeeting {
	t.Helper()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2, EditCluster: func(files *config.Cluster) {
		files.Deployment.Settings.Rewind.Enabled = true
	}})
	meeting := &rewindMeeting{t: t, cluster: cluster, producer: newProducerClient(t, cluster), startTime: time.Now()}
	claims := cluster.AddSpeaker(earlierPicture.name, 0)
	meeting.earlierSubject = claims.Subject
	meeting.startRewindSpeaker(claims, 0)
	return meeting
}

// startRewindSpeaker publishes the picture and the sound of the clip at clipIndex for a second, and then for a second the next clip's picture alone.
func (meeting *rewindMeeting) startRewindSpeaker(claims auth.Claims, clipIndex int) {
	t := meeting.t
	agent, _, err := meeting.cluster.StartPublisher(t.Context(), claims, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	frames := slices.Concat(
		slices.DeleteFunc(clip.LoadFrames(clipIndex), func(frame clip.Frame) bool { return frame.Offset/time.Second%2 == 1 }),
		slices.DeleteFunc(clip.LoadFrames(clipIndex+1), func(frame clip.Frame) bool { return frame.Offset/time.Second%2 == 0 || frame.Kind == media.Audio }))
	slices.SortStableFunc(frames, func(left, right clip.Frame) int { return int(left.Offset - right.Offset) })
	go clip.PlayFrames(t.Context(), frames, native.ReadClock, func(frame media.Frame) { _ = agent.PublishFrame(frame) })
}

func (meeting *rewindMeeting) submitCommand(action control.Action) {
	meeting.t.Helper()
	_, err := meeting.producer.SubmitCommand(meeting.t.Context(), action)
	testutil.CheckNoError(meeting.t, err)
}

func (meeting *rewindMeeting) postCaption(text string, duration time.Duration) {
	meeting.t.Helper()
	caption := eventtext.CaptionRequest{Language: "en", Text: text, DurationMs: duration.Milliseconds()}
	testutil.CheckNoError(meeting.t, meeting.producer.Call(meeting.t.Context(), http.MethodPost, "captions", caption, &eventtext.Receipt{}))
}

// handOver replaces the earlier speaker by the later one, once minDuration has passed since the start.
func (meeting *rewindMeeting) handOver(minDuration time.Duration) {
	meeting.t.Helper()
	time.Sleep(time.Until(meeting.startTime.Add(minDuration)))
	meeting.submitCommand(control.Action{Kind: control.MoveBackstage, Subject: meeting.earlierSubject})
	meeting.handoverTime = time.Now()
	meeting.startRewindSpeaker(meeting.cluster.AddSpeaker(laterPicture.name, 0), 2)
}

func getRewindScript() string {
	colors, _ := json.Marshal(clipColors) // Numbers always encode.
	return fmt.Sprintf("const clipColors = %s;\n%s", colors, rewindScript)
}

// joinPage returns a page that shows the rewind controls. sharing may be empty.
func (meeting *rewindMeeting) joinPage(browser *browser, subject, sharing string) *page {
	meeting.t.Helper()
	viewer := browser.openPage(issueLink(meeting.t, meeting.cluster, auth.Claims{Subject: subject, Role: auth.Attendee}), getRewindScript())
	if sharing != "" {
		viewer.selectSharing(sharing)
	}
	viewer.click("#join")
	viewer.waitForText("#rewind", "Live")
	viewer.execute("rewind.watchPictures()")
	return viewer
}

// pressSeekKey presses key on the seek bar.
func (page *page) pressSeekKey(key string) {
	page.t.Helper()
	page.execute(`document.querySelector("#rewind-position").focus()`)
	page.run(chromedp.KeyEvent(key))
}

// checkSoundAndPicture checks the medians of the next five sounds: that their pictures are shown with them, and that they follow each other at rate.
func (page *page) checkSoundAndPicture(rate float64) {
	page.t.Helper()
	// The probe hears a note 40 ms after its start, and 40 ms before the loudspeaker plays it.
	const onsetCount, maxSkewMs, maxPeriodErrorMs = 5, 100, 60
	page.execute("window.onsetTime = probe.getTime()")
	page.waitForTrue(fmt.Sprint("rewind.listOnsets(onsetTime).length >= ", onsetCount))
	var skews, periods delays
	for _, onset := range getValue[[]map[string]float64](page, "rewind.listOnsets(onsetTime)") {
		skews, periods = append(skews, onset["skewMs"]), append(periods, onset["periodMs"])
	}
	slices.Sort(skews)
	slices.Sort(periods)
	page.t.Logf("at the rate %v, the pictures are %.0f ms behind their sounds, which have periods of %.0f ms", rate, []float64(skews), []float64(periods))
	if math.Abs(skews.getQuantile(0.5)) > maxSkewMs || math.Abs(periods.getQuantile(0.5)-2000/rate) > maxPeriodErrorMs {
		page.t.Errorf("expected at most %d ms, and periods of %.0f ms within %d ms", maxSkewMs, 2000/rate, maxPeriodErrorMs)
	}
}
