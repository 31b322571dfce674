package browsertest

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	// fullRateNoiseDotCount makes the chair's encoder use its whole rate.
	fullRateNoiseDotCount = 400
	// responseDuration is the time for which the first machine stays after the last exchange, to deliver its responses.
	responseDuration = 3 * time.Second

	recordFromFirstSound = `
		const timer = setInterval(() => {
			if (probe.soundBlockCount === 0) return;
			clearInterval(timer);
			timecode.watchPage();
		}, 100);`
	// withoutOutput stops the audio thread and the compositor of a page that only counts frames.
	withoutOutput = `
		AudioContext.prototype.resume = async () => {};
		await probe.audioContext?.suspend();
		document.body.style.display = "none"`
)

var scenarioPath = flag.String("scenario", "", "scenario file of TestMeetingOnMachines")

// machineMeeting is one machine's part of a planned meeting.
type machineMeeting struct {
	*pageMeeting
	group *machineGroup
	plan  *plan.Plan
	// pages is in the order of joining.
	pages []*plannedPage
	// startTime is the start of the warmup on the first machine's clock, which is clockOffset ahead of this machine's.
	startTime   time.Time
	clockOffset time.Duration
	// egressBytes has, on the first machine, the total that the servers had sent at each second of the plan.
	egressBytes []int64
}

// plannedPage is the attendee at index of the plan. Its records are on the first machine's clock.
type plannedPage struct {
	*pageAttendee
	index    int
	received []frameEvent
	// owed holds the capture times that the page is expected to play.
	owed interval
}

// TestMeetingOnMachines holds the meeting of -scenario with real pages, each behind its own NAT or its office's. Every machine of
// -machines runs it. The first has the servers and speakers, has pages only if it is alone, and judges the meeting.
func TestMeetingOnMachines(t *testing.T) {
	if *scenarioPath == "" {
		t.Skip("this measurement needs -scenario")
	}
	source, err := scenario.Load(*scenarioPath)
	testutil.CheckNoError(t, err)
	checkScenarioSupport(t, source)
	group := joinMachineGroup(t)
	if group == nil {
		return
	}
	*measureDuration = source.Duration // The chair's camera gets its full frame rate.
	meeting := &machineMeeting{pageMeeting: &pageMeeting{t: t, network: group.network}, group: group, plan: plan.New(source)}
	var links []string
	if group.index == 0 {
		meeting.startServers(source.Regions[0].ServerCount, settings.DefaultBitrate, source.Backbone[0][1].Delay, source.Backbone[0][1].Loss)
		meeting.startSpeakers(source.Regions[1].SpeakerCount-1, fullRateNoiseDotCount)
		for index := range meeting.plan.Attendees {
			links = append(links, meeting.issueAttendeeLink(fmt.Sprint("page-", index)))
		}
	}
	meeting.keyHash = exchangeValues(group, meeting.keyHash)[0]
	meeting.openPages(exchangeValues(group, links)[0])
	exchangeValues(group, "the pages are open")
	meeting.clockOffset, _ = group.measureClockOffset()
	meeting.startTime = slices.MaxFunc(exchangeValues(group, time.Now().Add(meeting.clockOffset)), time.Time.Compare)

	meeting.joinPages()
	meeting.collectUntil(source.Warmup)
	describeLoad := watchLoad(t)
	for _, event := range meeting.plan.Events {
		if event.Action == scenario.ActionLeave {
			meeting.killRelays(&event)
		} else if group.index == 0 {
			meeting.killServer(&event)
		}
	}
	meeting.collectUntil(meeting.plan.End + 2*time.Second)
	offset, roundTripTime := group.measureClockOffset()
	meeting.reportResults(fmt.Sprintf("%s, clock drift %v, round trip %v", describeLoad(), offset-meeting.clockOffset, max(roundTripTime-4*serverAccessDelay, 0)))
	exchangeValues(group, "the results have arrived")
	time.Sleep(responseDuration)
}

func checkScenarioSupport(t *testing.T, source *scenario.Scenario) {
	t.Helper()
	if regions := source.Regions; len(regions) != 2 || regions[0].SpeakerCount > 0 || regions[1].AttendeeCount > 0 || source.Churn != (scenario.Churn{}) {
		t.Fatalf("regions are %+v and churn is %+v, expected one region of attendees, one of speakers, and no churn", regions, source.Churn)
	}
	for _, event := range source.Events {
		killsRelays := event.Action == scenario.ActionLeave && event.Select.Order == scenario.OrderTopUploaders && event.IsSilent && event.Over == 0
		killsServer := event.Action == scenario.ActionKillServer && event.Server.Region == 0 && event.Server.Index >= 0 && event.For == 0
		if !killsRelays && !killsServer {
			t.Fatalf("event %s at %v is not supported, expected a silent leave of top_uploaders or a lasting kill_server by index", event.Action, event.At)
		}
	}
}

// openPages opens this machine's pages. Each office, and then each home, goes to the machine with the fewest pages.
func (meeting *machineMeeting) openPages(links []string) {
	sites := slices.Clone(meeting.plan.Sites)
	for index, attendee := range meeting.plan.Attendees {
		if attendee.Site == plan.NoSite {
			sites = append(sites, plan.Site{Class: attendee.Class, Attendees: []int{index}})
		}
	}
	firstMachine := min(1, meeting.group.count-1)
	pageCounts := make([]int, meeting.group.count-firstMachine)
	for _, site := range sites {
		machine := slices.Index(pageCounts, slices.Min(pageCounts))
		if pageCounts[machine] += len(site.Attendees); firstMachine+machine != meeting.group.index {
			continue
		}
		class := meeting.plan.Scenario.AccessClasses[site.Class]
		router := meeting.network.addRouter(routerSpec{
			delay: class.Delay, lossShare: class.Loss, uplinkMbps: int(cmp.Or(class.Site.Uplink, class.Uplink) / 1e6), isSymmetricNAT: class.NAT == scenario.NATSymmetric,
		})
		for _, index := range site.Attendees {
			opened := meeting.openLink(class.Name, links[index], router, receiveFrameEvents)
			meeting.pages = append(meeting.pages, &plannedPage{pageAttendee: opened, index: index})
		}
	}
	slices.SortFunc(meeting.pages, func(left, right *plannedPage) int {
		return cmp.Compare(meeting.plan.Attendees[left.index].Start, meeting.plan.Attendees[right.index].Start)
	})
}

// getElapsed returns the time since the start of the warmup.
func (meeting *machineMeeting) getElapsed() time.Duration {
	return time.Since(meeting.startTime) + meeting.clockOffset
}

// getMeasuredSpan returns the capture times from the end of the warmup until end.
func (meeting *machineMeeting) getMeasuredSpan(end time.Duration) interval {
	return interval{getUnixMilliseconds(meeting.startTime.Add(meeting.plan.Scenario.Warmup)), getUnixMilliseconds(meeting.startTime.Add(end))}
}

// joinPages joins each page at its time. The last, which tends to be the deepest, plays sound and video. The others count frames.
func (meeting *machineMeeting) joinPages() {
	for index, page := range meeting.pages {
		meeting.collectUntil(meeting.plan.Attendees[page.index].Start)
		page.click("#join")
		page.showsVideo = index == len(meeting.pages)-1
		if page.watchFrames(page.showsVideo); page.showsVideo {
			page.execute(recordFromFirstSound)
		} else {
			page.execute(withoutOutput)
		}
		page.owed = meeting.getMeasuredSpan(meeting.plan.End)
	}
}

// collectUntil collects records at each whole second of the plan, and returns at end.
func (meeting *machineMeeting) collectUntil(end time.Duration) {
	for next := time.Duration(len(meeting.egressBytes)) * time.Second; next <= end; next += time.Second {
		time.Sleep(next - meeting.getElapsed())
		meeting.egressBytes = append(meeting.egressBytes, meeting.network.ports[1].Load().sentBytes.Load())
		if meeting.chair != nil {
			meeting.captured.collectFrom(meeting.chair)
		}
		for _, page := range meeting.pages {
			if !page.isKilled {
				page.collectRecords(1000 * meeting.clockOffset.Seconds())
			}
		}
	}
	time.Sleep(end - meeting.getElapsed())
}

func (page *plannedPage) collectRecords(offsetMilliseconds float64) {
	taken := getValue[struct {
		timecodeRecords
		Status   peerStatus
		Received []frameEvent
	}](page.page, "({...timecode.takeRecords(), Status: probe.status, Received: frameEvents.splice(0)})")
	page.status, page.statuses = taken.Status, append(page.statuses, taken.Status)
	for _, run := range taken.SoundRuns {
		page.played.SoundRuns = append(page.played.SoundRuns, soundRun{run[0], run[1], run[2] + offsetMilliseconds})
	}
	for _, event := range taken.Received {
		event.Time += offsetMilliseconds
		event.CaptureTime += offsetMilliseconds
		page.received = append(page.received, event)
	}
}

// killRelays cuts off and kills this machine's part of the pages that uploaded most.
func (meeting *machineMeeting) killRelays(event *plan.Event) {
	meeting.collectUntil(event.Start)
	var uploads []plan.Upload
	for _, page := range meeting.pages {
		if !page.isKilled {
			earlier := page.statuses[max(len(page.statuses)-1-int(plan.TrafficWindow/time.Second), 0)]
			uploads = append(uploads, plan.Upload{Attendee: page.index, SentBytes: int64(page.status.UploadedBytes - earlier.UploadedBytes)})
		}
	}
	targets := meeting.plan.SelectTopUploaders(event, slices.Concat(exchangeValues(meeting.group, uploads)...))
	for _, page := range meeting.pages {
		if slices.ContainsFunc(targets, func(target plan.Target) bool { return target.Attendee == page.index }) {
			page.laptop.runProgram(meeting.t, "", "ip", "link", "set", "wifi", "down")
			page.browser.signalProcesses(syscall.SIGKILL)
			page.isKilled, page.owed = true, meeting.getMeasuredSpan(event.Start-flightDuration)
		}
	}
}

// killServer kills a server as a power loss does: its connections are not closed.
func (meeting *machineMeeting) killServer(event *plan.Event) {
	meeting.collectUntil(event.Start)
	port := meeting.cluster.Deployment.Regions[0].Servers[event.Server.Index].IngestAddress.Port()
	namespace(syscall.Getpid()).runProgram(meeting.t, fmt.Sprintf(`table ip power {
		chain silence { type filter hook output priority filter; tcp sport %d drop; icmp type destination-unreachable drop; }
	}`, port), "nft", "-f", "-")
	meeting.cluster.Processes[event.Server.Index].Kill()
}
