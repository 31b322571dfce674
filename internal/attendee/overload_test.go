package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/servertest"
)

// overloadHosts runs for duration, in which hosts run for 1 ms between random pauses of up to maxPause.
func overloadHosts(meeting *servertest.Meeting, hosts []*servertest.Host, duration, maxPause time.Duration) {
	for _, host := range hosts {
		for delay := time.Duration(0); delay < duration; {
			pause := min(time.Duration(meeting.Random.Int64N(int64(maxPause))), duration-delay)
			meeting.ScheduleAfter(delay, func() { host.PauseFor(pause) })
			delay += pause + time.Millisecond
		}
	}
	meeting.RunFor(duration)
}

func sumReceivedBytes(attendees []*servertest.Attendee) (peerBytes, serverBytes int64) {
	for _, player := range attendees {
		status := player.GetStatus()
		peerBytes, serverBytes = peerBytes+status.BytesFromPeers, serverBytes+status.BytesFromServers
	}
	return peerBytes, serverBytes
}

func TestVideoAndSharingReturnAfterAProcessorOverload(t *testing.T) {
	const overloadDuration, recoveryDuration = 70 * time.Second, 10 * time.Second
	for name, includesServers := range map[string]bool{"attendees": false, "attendees and servers": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting, attendees := servertest.StartMesh(t, 2)
			var hosts []*servertest.Host
			for _, player := range attendees {
				hosts = append(hosts, player.Host)
			}
			if includesServers {
				hosts = append(hosts, meeting.Servers[0].CellHost, meeting.Servers[1].CellHost)
			}
			overloadHosts(meeting, hosts, overloadDuration, 300*time.Millisecond)
			meeting.RunFor(recoveryDuration)
			startPeerBytes, startServerBytes := sumReceivedBytes(attendees)
			meeting.CheckPlayout(attendees, func() { meeting.RunFor(5 * time.Second) })
			peerBytes, serverBytes := sumReceivedBytes(attendees)
			if peerBytes, serverBytes = peerBytes-startPeerBytes, serverBytes-startServerBytes; peerBytes < 2*serverBytes {
				t.Errorf("attendees received %d bytes from peers and %d from servers, expected at least two thirds from peers", peerBytes, serverBytes)
			}
		})
	}
}

func TestVideoThatOverloadsTheProcessorIsRetriedWithBackoff(t *testing.T) {
	t.Parallel()
	const warmupDuration, measuredDuration, maxOverloadedSeconds = 2 * time.Minute, 4 * time.Minute, 60
	meeting := servertest.StartMeeting(t, 1)
	attendees := meeting.StartAttendees(3)
	meeting.WaitForMainVideo(attendees)
	player, overloadedSeconds, previousFrameCount := attendees[0], 0, 0
	for start := meeting.Now; meeting.Now.Sub(start) < warmupDuration+measuredDuration; {
		frameCount := player.FrameCounts[media.MainVideo]
		if frameCount == previousFrameCount {
			meeting.RunFor(time.Second)
			continue
		}
		previousFrameCount = frameCount
		overloadHosts(meeting, []*servertest.Host{player.Host}, time.Second, 600*time.Millisecond)
		if meeting.Now.Sub(start) > warmupDuration {
			overloadedSeconds++
		}
	}
	if overloadedSeconds == 0 || overloadedSeconds > maxOverloadedSeconds {
		t.Errorf("main video overloaded the processor for %d s of %v, expected 1 to %d s", overloadedSeconds, measuredDuration, maxOverloadedSeconds)
	}
}

// A browser receives packets in another process. An overload delays that process too, also while the attendee's timers are on time.
func TestServerFedVideoReturnsAfterPacketDelaysBetweenStalls(t *testing.T) {
	t.Parallel()
	const episodeCount, recoveryDuration = 2, 25 * time.Second
	meeting := servertest.StartMeeting(t, 1)
	attendees := meeting.StartAttendees(1)
	meeting.WaitForMainVideo(attendees)
	host := attendees[0].Host
	for episode := range episodeCount {
		host.PauseFor(200 * time.Millisecond)
		meeting.RunFor(5 * time.Second)
		delayInboundPackets(meeting, host)
		meeting.RunFor(time.Second)
		if share := meeting.MeasurePlayedShares(attendees, time.Second/2)[media.MainVideo]; share > 0 || !attendees[0].IsQualityReduced {
			t.Fatalf("after episode %d the share of main video is %v and IsQualityReduced is %t, expected 0 and true", episode, share, attendees[0].IsQualityReduced)
		}
		meeting.RunFor(recoveryDuration)
		if share := meeting.MeasurePlayedShares(attendees, time.Second)[media.MainVideo]; share < 0.9 {
			t.Fatalf("%v after episode %d the share of main video is %v, expected at least 0.9", recoveryDuration, episode, share)
		}
	}
}

func TestServerFedVideoReturnsSoonAfterALongOverloadWithPacketDelays(t *testing.T) {
	t.Parallel()
	const recoveryDuration = 25 * time.Second
	for _, overloadDuration := range []time.Duration{80 * time.Second, 3 * time.Minute} {
		meeting := servertest.StartMeeting(t, 1)
		attendees := meeting.StartAttendees(1)
		meeting.WaitForMainVideo(attendees)
		host := attendees[0].Host
		for start := meeting.Now; meeting.Now.Sub(start) < overloadDuration; {
			host.PauseFor(200 * time.Millisecond)
			meeting.RunFor(5 * time.Second)
			delayInboundPackets(meeting, host)
		}
		end := meeting.Now
		for meeting.RunFor(2 * time.Second); meeting.Now.Sub(end) < 3*time.Minute; {
			if meeting.MeasurePlayedShares(attendees, time.Second)[media.MainVideo] >= 0.9 {
				break
			}
		}
		if delay := meeting.Now.Sub(end); delay > recoveryDuration {
			t.Errorf("main video returned %v after an overload of %v, expected at most %v", delay, overloadDuration, recoveryDuration)
		}
	}
}

// delayInboundPackets runs for 480 ms, in which the inbound delay of host grows by as much, and then removes that delay.
func delayInboundPackets(meeting *servertest.Meeting, host *servertest.Host) {
	for range 12 {
		host.InboundDelay += 40 * time.Millisecond
		meeting.RunFor(40 * time.Millisecond)
	}
	host.InboundDelay = 0
}

func TestVideoThatCausesAStallAndPacketDelaysIsRetriedWithBackoff(t *testing.T) {
	t.Parallel()
	const warmupDuration, measuredDuration, maxEpisodeCount = 3 * time.Minute, 4 * time.Minute, 3
	meeting := servertest.StartMeeting(t, 1)
	attendees := meeting.StartAttendees(1)
	meeting.WaitForMainVideo(attendees)
	host, episodeCount := attendees[0].Host, 0
	for start := meeting.Now; meeting.Now.Sub(start) < warmupDuration+measuredDuration; {
		if meeting.MeasurePlayedShares(attendees, time.Second)[media.MainVideo] == 0 {
			continue
		}
		if meeting.Now.Sub(start) > warmupDuration {
			episodeCount++
		}
		host.PauseFor(200 * time.Millisecond)
		meeting.RunFor(5 * time.Second)
		delayInboundPackets(meeting, host)
		meeting.RunFor(2 * time.Second)
	}
	if episodeCount == 0 || episodeCount > maxEpisodeCount {
		t.Errorf("main video was tried %d times in %v, expected 1 to %d", episodeCount, measuredDuration, maxEpisodeCount)
	}
}

func TestIsolatedStallsOfTheProcessDoNotLowerTheLevel(t *testing.T) {
	t.Parallel()
	const stallCount = 10
	meeting := servertest.StartMeeting(t, 1)
	attendees := meeting.StartAttendees(1)
	meeting.WaitForMainVideo(attendees)
	for stallIndex := range stallCount {
		attendees[0].PauseFor(700 * time.Millisecond)
		meeting.RunFor(700 * time.Millisecond)
		delayInboundPackets(meeting, attendees[0].Host) // The transport's backlog.
		if meeting.RunFor(2 * time.Second); attendees[0].IsQualityReduced {
			t.Fatalf("IsQualityReduced is true after stall %d, expected false", stallIndex)
		}
	}
}
