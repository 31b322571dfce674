package servertest

import (
	"bytes"
	"fmt"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
)

// Attendee is an attendee whose player fails the test at a frame that is out of order or was not published.
type Attendee struct {
	*Host
	Machine *attendee.Attendee
	// FrameCounts and SkippedChunkCounts are totals by media.Kind.
	FrameCounts, SkippedChunkCounts [media.KindCount]int
	// IsQualityReduced is true while the level is below main video.
	IsQualityReduced bool

	nextCounters map[media.StreamID]uint32
}

// StartAttendee starts an attendee with token.
func (meeting *Meeting) StartAttendee(token string) *Attendee {
	return meeting.startAttendeeOnHost(meeting.addHost(true), token)
}

func (meeting *Meeting) startAttendeeOnHost(host *Host, token string) *Attendee {
	added := &Attendee{Host: host, nextCounters: map[media.StreamID]uint32{}}
	added.Machine = attendee.New(meeting.Now, added.newEnvironment(), attendee.Config{
		Deployment: &meeting.deployment, Token: token, Settings: settings.GetDefaults(), Player: added,
	})
	added.startMachine(added.Machine)
	return added
}

// StartAttendees starts count attendees, each with a token of its own.
func (meeting *Meeting) StartAttendees(count int) (attendees []*Attendee) {
	for range count {
		attendees = append(attendees, meeting.StartAttendee(meeting.IssueAttendeeToken()))
	}
	return attendees
}

// StartSiteAttendees is StartAttendees in the only site of the servers' subnet map.
func (meeting *Meeting) StartSiteAttendees(count int) (attendees []*Attendee) {
	for range count {
		host := meeting.addHostAt(netip.AddrPortFrom(siteAddress, uint16(7000+len(meeting.hosts))), true)
		attendees = append(attendees, meeting.startAttendeeOnHost(host, meeting.IssueAttendeeToken()))
	}
	return attendees
}

// IssueAttendeeToken returns a valid token with a new subject.
func (meeting *Meeting) IssueAttendeeToken() string {
	meeting.subjectCount++
	return meeting.IssueToken(auth.Claims{Subject: fmt.Sprint("attendee-", meeting.subjectCount), Role: auth.Attendee})
}

// GetStatus returns the machine's status.
func (player *Attendee) GetStatus() attendee.Status {
	return player.Machine.GetStatus(player.meeting.Now)
}

// PlayFrame implements media.Player.
func (player *Attendee) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	isPublished := player.meeting.payloads[string(bytes.Join(frame.Payloads, nil))]
	if next := player.nextCounters[frame.Stream]; frame.FirstCounter < next || !isPublished {
		player.meeting.tb.Fatalf("%v played counter %d of %v with a published payload %t, expected at least %d and true", player.Address, frame.FirstCounter, frame.Stream, isPublished, next)
	}
	player.nextCounters[frame.Stream] = frame.FirstCounter + uint32(len(frame.Payloads))
	player.FrameCounts[frame.Stream.Kind]++
	player.SkippedChunkCounts[frame.Stream.Kind] += frame.Skip.GetChunkCount()
}

// NoteAudioArrival implements media.Player.
func (*Attendee) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

// SetReducedQuality implements media.Player.
func (player *Attendee) SetReducedQuality(_ clock.Instant, isReduced bool) {
	player.IsQualityReduced = isReduced
}

// MeasurePlayedShares runs for duration, and returns the share of each kind's frames that attendees played.
func (meeting *Meeting) MeasurePlayedShares(attendees []*Attendee, duration time.Duration) (shares [media.KindCount]float64) {
	before := countFrames(attendees)
	meeting.RunFor(duration)
	for kind, count := range countFrames(attendees) {
		shares[kind] = float64(count-before[kind]) / float64(len(attendees)*int(duration/FrameInterval))
	}
	return shares
}

func countFrames(attendees []*Attendee) (counts [media.KindCount]int) {
	for _, player := range attendees {
		for kind, count := range player.FrameCounts {
			counts[kind] += count
		}
	}
	return counts
}

// CheckPlayout runs action, and fails the test unless attendees play all audio and main video meanwhile.
func (meeting *Meeting) CheckPlayout(attendees []*Attendee, action func()) {
	meeting.tb.Helper()
	var before []Attendee
	for _, player := range attendees {
		before = append(before, *player)
	}
	start := meeting.Now
	action()
	// A frame is released up to one tick early or late, so the first or the last may fall outside.
	minFrameCount := int(meeting.Now.Sub(start)/FrameInterval) - 2
	for index, player := range attendees {
		for _, kind := range []media.Kind{media.Audio, media.MainVideo} {
			frameCount, skippedCount := player.FrameCounts[kind]-before[index].FrameCounts[kind], player.SkippedChunkCounts[kind]-before[index].SkippedChunkCounts[kind]
			if frameCount < minFrameCount || skippedCount > 0 {
				meeting.tb.Errorf("%v played %d frames of %v and skipped %d chunks, expected at least %d and 0", player.Address, frameCount, kind, skippedCount, minFrameCount)
			}
		}
	}
}
