package browsertest

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
)

const (
	collectInterval = 2 * time.Second
	// flightDuration is longer than media takes from capture into a page's records.
	flightDuration = 1200 * time.Millisecond
	// faultWindow is the time after a fault whose losses are reported as its cost.
	faultWindow = 8 * time.Second
	// absenceDuration is how long a page sleeps, or its main thread is blocked.
	absenceDuration = 5 * time.Second
	// In warmupDuration the last page gets its suppliers and a key frame.
	warmupDuration = 6 * time.Second
	// The servers, the speaker and three pages take nearly three cores.
	minTimingCoreCount = 4
)

// The size of TestMeetingOfPages.
var (
	pageCount     = flag.Int("pages", min(max(runtime.NumCPU()/2, 3), 8), "number of pages")
	panelistCount = flag.Int("panelists", 0, "number of silent speakers, each with a thumbnail")
	noiseDotCount = flag.Int("noise", 0, "number of random dots in the main picture; 400 take the encoder's whole rate")
)

// audienceLimits are the least shares and the greatest times in milliseconds with which a meeting passes.
type audienceLimits struct {
	audioShare, videoShare float64
	// quantile is the share of the samples that keeps soundDelay and skew.
	quantile, soundDelay, skew float64
	hopCount                   int
}

// meetingFault is something that happens to the page with the most consumers.
type meetingFault struct {
	name string
	// inject returns when the page plays again.
	inject func(meeting *pageMeeting, relay *pageAttendee)
}

var (
	killRelay = meetingFault{"a relay is killed", func(_ *pageMeeting, relay *pageAttendee) {
		relay.browser.signalProcesses(syscall.SIGKILL)
		relay.isKilled = true
	}}
	reloadRelay = meetingFault{"a relay reloads", func(_ *pageMeeting, relay *pageAttendee) {
		relay.run(reloadDocument())
		// The autoplay policy may require a new click.
		relay.waitForTrue(`probe.soundBlockCount > 0 || !document.querySelector("#start-sound").hidden`)
		if getValue[bool](relay.page, "probe.soundBlockCount === 0") {
			relay.click("#start-sound")
		}
		relay.startRecording()
	}}
	suspendRelay = meetingFault{"a relay sleeps", func(_ *pageMeeting, relay *pageAttendee) {
		relay.browser.signalProcesses(syscall.SIGSTOP)
		time.Sleep(absenceDuration)
		relay.browser.signalProcesses(syscall.SIGCONT)
	}}
	blockRelay = meetingFault{"a relay's main thread is busy", func(_ *pageMeeting, relay *pageAttendee) {
		relay.execute(fmt.Sprintf("for (const end = performance.now() + %d; performance.now() < end;);", absenceDuration.Milliseconds()))
	}}
	moveRelay = meetingFault{"a relay changes its network", func(meeting *pageMeeting, relay *pageAttendee) {
		next := meeting.network.addRouter(routerSpec{delay: 10 * time.Millisecond, uplinkMbps: 10})
		relay.laptop.runProgram(meeting.t, "", "ip", "link", "delete", "wifi")
		next.connectLaptop(relay.laptop)
	}}
)

// withoutDisplay is a script with which a page decodes only the main video, and composites none. That halves its processor time.
const withoutDisplay = `
	const {postMessage} = Worker.prototype;
	Worker.prototype.postMessage = function (message, transfer) {
		message.videoTargets?.splice(1);
		postMessage.call(this, message, transfer);
	};
	document.adoptedStyleSheets = [new CSSStyleSheet()];
	document.adoptedStyleSheets[0].replaceSync("video { display: none !important; }");`

// addAudience joins count pages: an eighth in each of two offices, and the rest in homes. Every fourth is hidden, and
// every fourth shows all video.
func (meeting *pageMeeting) addAudience(count int) {
	homes := []struct {
		routerSpec
		sharing string
	}{
		{routerSpec{delay: 6 * time.Millisecond, uplinkMbps: 10}, "unlimited"},
		{routerSpec{delay: 12 * time.Millisecond, uplinkMbps: 5}, "unlimited"},
		{routerSpec{delay: 9 * time.Millisecond, uplinkMbps: 20}, "5Mbps"},
		{routerSpec{delay: 15 * time.Millisecond, uplinkMbps: 5}, "off"},
		{routerSpec{delay: 8 * time.Millisecond, uplinkMbps: 10}, "unlimited"},
		{routerSpec{delay: 10 * time.Millisecond, uplinkMbps: 3}, "2Mbps"},
		{routerSpec{delay: 5 * time.Millisecond, uplinkMbps: 10}, "5Mbps"},
		{routerSpec{delay: 14 * time.Millisecond, uplinkMbps: 5}, "unlimited"},
		{routerSpec{delay: 7 * time.Millisecond, uplinkMbps: 10}, "2Mbps"},
		{routerSpec{delay: 11 * time.Millisecond, uplinkMbps: 10, isSymmetricNAT: true}, "unlimited"},
	}
	addAttendee := func(name string, site *router, sharing string) {
		index, scripts := len(meeting.attendees), []string{withoutDisplay}
		if index%4 == 2 {
			scripts = nil
		}
		added := meeting.addAttendee(name, site, sharing, scripts...)
		added.isHidden, added.showsVideo = index%4 == 0, scripts == nil
	}
	officeSizes := []int{max(count/8, 2), count / 8}
	for index := range count - officeSizes[0] - officeSizes[1] {
		home := homes[index%len(homes)]
		addAttendee(fmt.Sprint("home-", index), meeting.network.addRouter(home.routerSpec), home.sharing)
	}
	for office, size := range officeSizes {
		site := meeting.network.addRouter(routerSpec{delay: 4 * time.Millisecond, uplinkMbps: 10})
		for index := range size {
			addAttendee(fmt.Sprintf("office-%d-%d", office, index), site, "unlimited")
		}
	}
	for _, attendee := range meeting.attendees {
		attendee.startRecording()
		if attendee.isHidden {
			// A hidden page decodes video only for picture-in-picture, and the figures are read from decoded frames.
			attendee.execute(`Object.defineProperty(document, "pictureInPictureElement", {value: document.querySelector("#stage video")})`)
			attendee.minimizeWindow()
		}
	}
}

// injectFault applies fault to the page with the most consumers, which is not judged until it plays sound again.
func (meeting *pageMeeting) injectFault(fault meetingFault) (description string) {
	meeting.collectRecords()
	relay := slices.MaxFunc(meeting.listRunning(), func(left, right *pageAttendee) int {
		return cmp.Compare(left.status.ConsumerCount, right.status.ConsumerCount)
	})
	if relay.status.ConsumerCount == 0 {
		meeting.t.Fatal("no page has a consumer, expected a relay")
	}
	relay.spans[len(relay.spans)-1].end = getUnixMilliseconds(time.Now().Add(-flightDuration))
	description = fmt.Sprintf("%s (%s, %d consumers)", fault.name, relay.name, relay.status.ConsumerCount)
	if fault.inject(meeting, relay); relay.isKilled {
		return description
	}
	returnTime := time.Now()
	relay.waitForRecord("soundRuns.at(-1)?.[2]", returnTime)
	relay.spans = append(relay.spans, interval{getUnixMilliseconds(time.Now()), math.Inf(1)})
	return fmt.Sprintf("%s, which played again within %.1f s", description, time.Since(returnTime).Seconds())
}

// waitForRecord waits until lastTime, an expression on a member of timecode, shows media that was captured after startTime.
func (attendee *pageAttendee) waitForRecord(lastTime string, startTime time.Time) {
	attendee.t.Helper()
	attendee.waitForTrue(fmt.Sprintf("timecode.%s > %f", lastTime, getUnixMilliseconds(startTime.Add(flightDuration))))
}

// getDownloadRate returns the bit/s between the page's last statuses.
func (attendee *pageAttendee) getDownloadRate() float64 {
	earlier, last := attendee.statuses[max(len(attendee.statuses)-5, 0)], attendee.status
	return 8000 * (last.PeerBytes + last.ServerBytes - earlier.PeerBytes - earlier.ServerBytes) / (last.Time - earlier.Time)
}

// runUntil collects the pages' records until endTime.
func (meeting *pageMeeting) runUntil(endTime time.Time) {
	for time.Now().Before(endTime) {
		time.Sleep(min(time.Until(endTime), collectInterval))
		meeting.collectRecords()
	}
}

// TestMeetingOfPages holds a meeting of real pages behind real NATs while relays and a server fail.
func TestMeetingOfPages(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	duration, faults := 24*time.Second, []meetingFault{killRelay}
	// In the short form the faults weigh 50 times as much, and the machine may be busy.
	limits := audienceLimits{audioShare: 0.9, videoShare: 0.7, quantile: 0.5, soundDelay: 560, skew: 50, hopCount: 1}
	if *measureDuration > 0 {
		duration, faults = *measureDuration, []meetingFault{killRelay, reloadRelay, killRelay, suspendRelay, blockRelay, killRelay, moveRelay, killRelay}
		limits = audienceLimits{audioShare: 0.999, videoShare: 0.995, quantile: 0.99, soundDelay: 560, skew: 50, hopCount: 3}
	}
	meeting := startPageMeeting(t, *panelistCount, *noiseDotCount)
	defer meeting.saveRecords()
	meeting.addAudience(*pageCount)
	time.Sleep(warmupDuration)

	startTime := time.Now()
	whole := interval{getUnixMilliseconds(startTime), getUnixMilliseconds(startTime.Add(duration))}
	cpuSeconds := map[*pageAttendee]float64{}
	for _, attendee := range meeting.attendees {
		attendee.spans, cpuSeconds[attendee] = []interval{whole}, attendee.browser.readCPUSeconds()
	}
	eventInterval := duration / time.Duration(len(faults)+2)
	for index := range len(faults) + 1 {
		meeting.runUntil(startTime.Add(time.Duration(index+1) * eventInterval))
		faultTime, description := time.Now(), "a server is killed"
		if index < len(faults) {
			description = meeting.injectFault(faults[index])
		} else {
			meeting.cluster.Processes[0].Kill()
		}
		meeting.runUntil(faultTime.Add(min(faultWindow, eventInterval-flightDuration) + flightDuration))
		window := interval{getUnixMilliseconds(faultTime.Add(-flightDuration)), getUnixMilliseconds(time.Now().Add(-flightDuration))}
		cost := meeting.getFigures(window, meeting.attendees...)
		t.Logf("at %.0f s %s: all others lost %.0f ms of sound and %d frames", faultTime.Sub(startTime).Seconds(), description,
			cost.capturedSoundMilliseconds-cost.intactSoundMilliseconds, cost.sentFrameCount-cost.onTimeFrameCount)
		t.Logf("so far: %v", meeting.getFigures(interval{whole.start, window.end}, meeting.attendees...))
	}
	meeting.runUntil(startTime.Add(duration + flightDuration))

	for _, attendee := range meeting.attendees {
		status, cores := attendee.status, math.NaN()
		if !attendee.isKilled {
			cores = (attendee.browser.readCPUSeconds() - cpuSeconds[attendee]) / time.Since(startTime).Seconds()
		}
		t.Logf("%s: hidden %t, shows video %t, up to %d relays away, %.0f%% from peers, uploaded %.2f times its download, %.0f kbit/s, %.2f cores; %v", attendee.name, attendee.isHidden, attendee.showsVideo, attendee.maxHopCount,
			100*status.PeerBytes/(status.PeerBytes+status.ServerBytes), status.UploadedBytes/(status.PeerBytes+status.ServerBytes),
			attendee.getDownloadRate()/1000, cores, meeting.getFigures(whole, attendee))
	}
	if runtime.NumCPU() < minTimingCoreCount {
		t.Logf("with fewer than %d cores these figures are not judged: %v", minTimingCoreCount, meeting.getFigures(whole, meeting.attendees...))
	} else {
		meeting.checkFigures(whole, limits)
	}
	for _, attendee := range meeting.listRunning() {
		attendee.waitForRecord("soundRuns.at(-1)?.[2]", startTime.Add(duration))
		attendee.waitForRecord("frames.at(-1)?.[1]", startTime.Add(duration))
	}
}

func (meeting *pageMeeting) checkFigures(span interval, limits audienceLimits) {
	t := meeting.t
	t.Helper()
	figures := meeting.getFigures(span, meeting.attendees...)
	t.Logf("all %d pages: %v", len(meeting.attendees), figures)
	if !(figures.getAudioShare() >= limits.audioShare && figures.getVideoShare() >= limits.videoShare) || len(figures.skews) == 0 {
		t.Errorf("expected at least %v%% of the audio and %v%% of the main video, and displayed frames", 100*limits.audioShare, 100*limits.videoShare)
	}
	if len(figures.skews) == 0 {
		return
	}
	if delay := figures.soundDelays.getQuantile(limits.quantile); delay > limits.soundDelay {
		t.Errorf("quantile %v of capture to sound is %.0f ms, expected at most %v ms", limits.quantile, delay, limits.soundDelay)
	}
	magnitudes := slices.Clone(figures.skews)
	for index, skew := range magnitudes {
		magnitudes[index] = math.Abs(skew)
	}
	if slices.Sort(magnitudes); magnitudes.getQuantile(limits.quantile) > limits.skew {
		t.Errorf("quantile %v of the distance of picture and sound is %.0f ms, expected at most %v ms", limits.quantile, magnitudes.getQuantile(limits.quantile), limits.skew)
	}
	if !slices.ContainsFunc(meeting.attendees, func(attendee *pageAttendee) bool {
		return attendee.showsVideo && attendee.maxHopCount >= limits.hopCount
	}) {
		t.Errorf("no page that shows video was %d relays away from a server, expected one", limits.hopCount)
	}
}
