package cell_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func listAttendees(meeting *servertest.Meeting) (attendees []cell.Attendee) {
	for _, server := range meeting.Servers {
		attendees = server.Cells[0].AppendAttendees(meeting.Now, attendees)
	}
	return attendees
}

func TestMutedSpeakerIsNoMiss(t *testing.T) {
	meeting := servertest.StartMeeting(t, 1)
	meeting.StartAttendees(3)
	for _, kind := range []control.ActionKind{control.MuteSpeaker, control.UnmuteSpeaker} {
		meeting.RunFor(8 * time.Second)
		meeting.Servers[0].IngestHost.Post(func(now clock.Instant) {
			_, err := meeting.Servers[0].Ingest.SubmitAction(now, "producer", control.Action{Kind: kind, Speaker: 1})
			testutil.CheckNoError(t, err)
		})
	}
	meeting.RunFor(8 * time.Second)
	var total owed.Counts
	for _, server := range meeting.Servers {
		for _, site := range server.Cells[0].GetStatistics(meeting.Now).Sites {
			total.Add(site.Playout)
		}
	}
	if seconds := total.AudioOwedChunks / 50 / 3; total.AudioOnTimeChunks != total.AudioOwedChunks || seconds < 9 || seconds > 14 {
		t.Errorf("counts are %+v, expected 9 to 14 s of audio for each attendee, all on time", total)
	}
}

func TestIsolatedClientsAreUnreachableAndNeverCountAsSharing(t *testing.T) {
	for _, isIsolated := range []bool{true, false} {
		meeting := servertest.StartMeeting(t, 1)
		laptops := meeting.StartSiteAttendees(6)
		for _, laptop := range laptops {
			laptop.IsPacketLost = func(other *servertest.Host) bool { return isIsolated && other.Address.Addr() == laptop.Address.Addr() }
		}
		hasSupplier := false
		for range 20 {
			meeting.RunFor(time.Second)
			hasSupplier = hasSupplier || slices.ContainsFunc(listAttendees(meeting), func(entry cell.Attendee) bool { return entry.IsSupplying })
		}
		attendees := listAttendees(meeting)
		isWrong := func(entry cell.Attendee) bool { return entry.Sharing == cell.PeersUnreachable != isIsolated }
		if hasSupplier == isIsolated || len(attendees) != len(laptops) || slices.ContainsFunc(attendees, isWrong) {
			t.Errorf("with isolation %t, any supplier is %t and the audience is %+v, expected 6 who share or are unreachable",
				isIsolated, hasSupplier, attendees)
		}
	}
}

func TestOfficeRelayIsNoAttendeeAndEarnsNothing(t *testing.T) {
	meeting := servertest.StartMeeting(t, 1)
	relay := meeting.StartAttendee(meeting.IssueToken(auth.Claims{Subject: "berlin", Role: auth.Relay}))
	meeting.RunFor(6 * time.Second)
	if counts := relay.FrameCounts; counts[media.Audio] == 0 || counts[media.MainVideo]+counts[media.ThumbnailVideo] > 0 {
		t.Errorf("the frame counts of a relay without colleagues are %v, expected only audio", counts)
	}
	statistics := meeting.Servers[0].Cells[0].GetStatistics(meeting.Now)
	site := statistics.Sites[0]
	if site.EgressBytes == 0 || site != (cell.SiteStatistics{EgressBytes: site.EgressBytes}) || statistics.DeliveredRate > 0 || len(listAttendees(meeting)) > 0 {
		t.Errorf("statistics are %+v with the audience %v, expected only egress", statistics, listAttendees(meeting))
	}
}

func TestOfficeRelayAndPersonAreRefusedWhenTheirTokensExpire(t *testing.T) {
	meeting := servertest.StartMeeting(t, 1)
	expiry := time.Date(2030, 1, 1, 0, 0, 10, 0, time.UTC) // 10 s after the calendar time of servertest.
	expiring := meeting.StartAttendee(meeting.IssueToken(auth.Claims{Subject: "berlin", Role: auth.Relay, Expiry: expiry}))
	permanent := meeting.StartAttendee(meeting.IssueToken(auth.Claims{Subject: "paris", Role: auth.Relay, Expiry: auth.NoExpiry}))
	person := meeting.StartAttendee(meeting.IssueToken(auth.Claims{Subject: "ann", Role: auth.Attendee, Expiry: expiry}))
	checkAudio := func(expected [3]bool) {
		t.Helper()
		readCounts := func() []int {
			return []int{expiring.FrameCounts[media.Audio], permanent.FrameCounts[media.Audio], person.FrameCounts[media.Audio]}
		}
		meeting.RunFor(7 * time.Second)
		earlierCounts := readCounts()
		meeting.RunFor(2 * time.Second)
		for index, count := range readCounts() {
			if (count > earlierCounts[index]) != expected[index] {
				t.Errorf("client %d received %d audio frames in 2s, expected any: %t", index, count-earlierCounts[index], expected[index])
			}
		}
	}
	checkAudio([3]bool{true, true, true})
	meeting.WallClockOffset = 10 * time.Second
	checkAudio([3]bool{false, true, false})
	if refusal := person.GetStatus().Refusal; !strings.Contains(refusal, auth.ErrExpired.Error()) {
		t.Errorf("the person's refusal is %q, expected %q", refusal, auth.ErrExpired)
	}
}
