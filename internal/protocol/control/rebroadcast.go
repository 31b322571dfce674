package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
)

// RebroadcastSubject is that of the speaker with a rebroadcast's picture and original sound. A hyphen and a tag follow it for a language.
const RebroadcastSubject = auth.GuestSubjectPrefix + "rebroadcast"

// Rebroadcast is what makes a meeting play the replay of another. It is the zero value for an ordinary meeting.
type Rebroadcast struct {
	// Source is the meeting of the replay.
	Source string
	// IsWithdrawn is true for good once the publication that was scheduled is withdrawn, or Source is deleted.
	IsWithdrawn bool
	// requestID is the ReplayState.RequestID of that publication.
	requestID EntryID
	// regions has the names of the chosen regions, separated by spaces, which keeps MeetingState comparable.
	regions string
}

// NewRebroadcast returns the ScheduleRebroadcast that creates the meeting with name. No regions means all.
func NewRebroadcast(name string, source MeetingState, startTime time.Time, regions []string) Action {
	fields := append([]string{source.Name, source.Replay.RequestID.String()}, regions...)
	return Action{Kind: ScheduleRebroadcast, Meeting: name, Text: strings.Join(fields, " "), StartTime: startTime.Unix()}
}

func parseRebroadcast(text string) (rebroadcast Rebroadcast, err error) {
	source, rest, _ := strings.Cut(text, " ")
	request, regions, _ := strings.Cut(rest, " ")
	rebroadcast = Rebroadcast{Source: source, regions: regions}
	if source == "" || rebroadcast.requestID.UnmarshalText([]byte(request)) != nil {
		return Rebroadcast{}, fmt.Errorf("%v: text is %.80q, expected a meeting, the ID of its publication, and regions", ScheduleRebroadcast, text)
	}
	return rebroadcast, nil
}

// ListRegions returns the names of the chosen regions, or none if all are chosen.
func (rebroadcast Rebroadcast) ListRegions() []string { return strings.Fields(rebroadcast.regions) }

// HasRegion reports whether the attendees of the region with name are admitted. It is true for an ordinary meeting.
func (rebroadcast Rebroadcast) HasRegion(name string) bool {
	return rebroadcast.regions == "" || slices.ContainsFunc(rebroadcast.ListRegions(), func(chosen string) bool { return strings.EqualFold(chosen, name) })
}

// CheckRegion returns why the holder of claims may not watch. The region with name, which is empty if it is unknown, counts
// only if claims have none.
func (rebroadcast Rebroadcast) CheckRegion(claims *auth.Claims, name string) error {
	if name = cmp.Or(claims.Region, name); claims.Role != auth.Attendee || name == "" || rebroadcast.HasRegion(name) {
		return nil
	}
	return fmt.Errorf("this rebroadcast is only for %s, and your region is %s", strings.Join(rebroadcast.ListRegions(), ", "), name)
}

// IsRebroadcast reports whether the meeting plays a replay.
func (meeting MeetingState) IsRebroadcast() bool { return meeting.Rebroadcast.Source != "" }

// applyRebroadcastEntry ignores an entry whose name a concurrent command has given to another meeting, since that one's links would work.
func (meeting *MeetingState) applyRebroadcastEntry(entry *Entry, schedule *Schedule) {
	if *meeting != (MeetingState{Name: meeting.Name}) {
		return
	}
	meeting.Rebroadcast, _ = parseRebroadcast(entry.Text) // Action.Validate has parsed it.
	source, _ := schedule.FindMeeting(meeting.Rebroadcast.Source)
	if meeting.Title, meeting.StartTime = source.Title, time.Unix(entry.StartTime, 0).UTC(); meeting.Title == "" {
		meeting.Title = source.Name
	}
}

// applyWithdrawals follows all entries, so a withdrawal wins against a concurrent ScheduleRebroadcast. It cancels a planned rebroadcast.
func (schedule *Schedule) applyWithdrawals() {
	for index := range schedule.Meetings {
		if meeting := &schedule.Meetings[index]; meeting.IsRebroadcast() {
			source, _ := schedule.FindMeeting(meeting.Rebroadcast.Source)
			meeting.Rebroadcast.IsWithdrawn = source.IsDeleted || source.Replay.RequestID != meeting.Rebroadcast.requestID
			meeting.IsDeleted = meeting.IsDeleted || meeting.Rebroadcast.IsWithdrawn && !meeting.HasRun()
		}
	}
}

// FindSource returns the meeting whose replay meeting plays. isPlayable is false if that is withdrawn, deleted or past its retention at
// now. isDeleted reports a deletion that the schedule may lack.
func (schedule *Schedule) FindSource(now time.Time, meeting MeetingState, isDeleted func(name string) bool) (source MeetingState, isPlayable bool) {
	source, _ = schedule.FindMeeting(meeting.Rebroadcast.Source)
	return source, meeting.IsRebroadcast() && !meeting.Rebroadcast.IsWithdrawn && schedule.HasReplay(now, source) && !isDeleted(source.Name)
}

// IsDueForDeletion reports whether the servers delete meeting by themselves at now: it is past its retention, or its recording
// is a copy of a deleted one. For isDeleted, see FindSource.
func (schedule *Schedule) IsDueForDeletion(now time.Time, meeting MeetingState, isDeleted func(name string) bool) bool {
	if schedule.IsExpired(now, meeting.EndTime) {
		return true
	}
	if !meeting.IsRebroadcast() || !meeting.HasEnded() {
		return false
	}
	source, _ := schedule.FindMeeting(meeting.Rebroadcast.Source)
	return source.IsDeleted || isDeleted(source.Name)
}

// IsRebroadcast reports whether the current meeting plays a replay.
func (snapshot *Snapshot) IsRebroadcast() bool { return snapshot.Rebroadcast.Source != "" }

// IsSourceTeam reports whether claims are those of a producer or moderator of the meeting that the current one rebroadcasts.
// They keep that role in it.
func (snapshot *Snapshot) IsSourceTeam(claims *auth.Claims) bool {
	return snapshot != nil && snapshot.IsRebroadcast() && claims.Meeting == snapshot.Rebroadcast.Source && (claims.Role == auth.Producer || claims.Role == auth.Moderator)
}

// hasMutedOriginal reports whether subject is a language of a rebroadcast whose original is muted. Its file contains that sound.
func (snapshot *Snapshot) hasMutedOriginal(subject string) bool {
	return strings.HasPrefix(subject, RebroadcastSubject+"-") && snapshot.HasSpeakerCommand(RebroadcastSubject) &&
		snapshot.getStageState(person{subject: RebroadcastSubject}).isMuted
}

// applyRebroadcast applies the source's withdrawal and removals to the current meeting, so that each server enforces them as
// it does an EndMeeting or a RevokeSubject, whichever server publishes.
func (snapshot *Snapshot) applyRebroadcast() {
	meeting, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting)
	if !meeting.IsRebroadcast() {
		return
	}
	snapshot.Rebroadcast = meeting.Rebroadcast
	if source, _ := snapshot.Schedule.FindMeeting(meeting.Rebroadcast.Source); source.removedViewers != nil {
		snapshot.sourceRemovals = *source.removedViewers
	}
	if meeting.Rebroadcast.IsWithdrawn {
		snapshot.Phase, snapshot.endTime = Ended, time.Unix(0, 0) // That time withholds every caption.
	}
	snapshot.view = encodeView(snapshot, false)
}
