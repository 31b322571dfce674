package browsertest

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"
)

// The narrow link of TestPageOutlastsANarrowDownlink.
var (
	narrowKbps      = flag.Int("narrow-kbps", 600, "rate of the narrow downlink")
	narrowQueueTime = flag.Duration("narrow-queue", 200*time.Millisecond, "queue of the narrow downlink")
)

func (router *router) limitDownlink(kbps int, queueTime time.Duration) {
	router.t.Helper()
	router.namespace.runProgram(router.t, fmt.Sprintf("qdisc replace dev port1 root tbf rate %dkbit burst 3000 latency %dms\n", kbps, queueTime.Milliseconds()), "tc", "-batch", "-")
}

// One page has its media from a neighbor over UDP. Another, whose UDP is blocked, has it from a server over TCP.
func TestPageOutlastsANarrowDownlink(t *testing.T) {
	if *measureDuration == 0 {
		t.Skip("the limits need an idle machine; run with -measure")
	}
	if !enterNamespace(t) {
		return
	}
	const narrowDuration, maxRecoveryTime, judgedDuration, maxLostMilliseconds = 8 * time.Second, 6 * time.Second, 3 * time.Second, 200
	meeting := startPageMeeting(t, 2, 400)
	defer meeting.saveRecords()
	meeting.addAttendee("supplier", meeting.network.addRouter(routerSpec{delay: 5 * time.Millisecond, uplinkMbps: 50}), "unlimited", withoutDisplay).startRecording()
	var routers []*router
	for _, name := range []string{"udp", "tcp"} {
		home := meeting.network.addRouter(routerSpec{delay: 15 * time.Millisecond, uplinkMbps: 5})
		if name == "tcp" {
			home.namespace.runProgram(t, "table ip block { chain forward { type filter hook forward priority filter; meta l4proto udp drop; }; }", "nft", "-f", "-")
		}
		routers = append(routers, home)
		meeting.addAttendee(name, home, "off").startRecording()
	}
	time.Sleep(2 * warmupDuration)
	for endTime := time.Now().Add(*measureDuration); time.Now().Before(endTime); {
		meeting.runUntil(time.Now().Add(700 * time.Millisecond)) // The next cycle meets another phase of the key frames.
		narrowTime := time.Now()
		for _, home := range routers {
			home.limitDownlink(*narrowKbps, *narrowQueueTime)
		}
		meeting.runUntil(narrowTime.Add(narrowDuration))
		wideTime := time.Now()
		for _, home := range routers {
			home.limitDownlink(50_000, *narrowQueueTime)
		}
		judgedEnd := wideTime.Add(maxRecoveryTime + judgedDuration)
		meeting.runUntil(judgedEnd.Add(flightDuration))
		for _, attendee := range meeting.attendees {
			attendee.spans = []interval{{0, math.Inf(1)}}
			getFigures := func(start, end time.Time) playbackFigures {
				return meeting.getFigures(interval{getUnixMilliseconds(start), getUnixMilliseconds(end)}, attendee)
			}
			whole, recoveryTime := getFigures(narrowTime.Add(-time.Second), judgedEnd), time.Duration(0)
			for recoveryTime < maxRecoveryTime+judgedDuration && getFigures(wideTime, wideTime.Add(recoveryTime)).onTimeFrameCount == 0 {
				recoveryTime += 100 * time.Millisecond
			}
			lostMilliseconds := whole.capturedSoundMilliseconds - whole.intactSoundMilliseconds
			narrowShare, wideShare := getFigures(narrowTime, wideTime).getVideoShare(), getFigures(wideTime.Add(maxRecoveryTime), judgedEnd).getVideoShare()
			t.Logf("%s: lost %.0f ms of audio; main video %.2f while narrow, back after %v, then %.2f", attendee.name, lostMilliseconds, narrowShare, recoveryTime, wideShare)
			if attendee.name == "supplier" {
				continue // Its link is wide, so its loss is that of the speaker or the machine.
			}
			if lostMilliseconds >= maxLostMilliseconds || narrowShare > 0.5 || wideShare < 0.9 {
				t.Errorf("%s: expected under %d ms of lost audio, and shares of main video under 0.5 and then over 0.9", attendee.name, maxLostMilliseconds)
			}
			if status := attendee.status; (status.PeerBytes > status.ServerBytes) != (attendee.name == "udp") {
				t.Errorf("%s: the status is %+v, expected most bytes from peers only on UDP", attendee.name, status)
			}
		}
	}
}
