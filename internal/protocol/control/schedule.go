package control

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/meshrelay/internal/base/binenc"
)

// MaxRetentionDays bounds the retention.
const MaxRetentionDays = 36_500

// RecordingDeleted is a Text of DeleteMeeting.
const RecordingDeleted = "recording deleted"

// Selection names the meeting that the servers run, and the committed StartMeeting entry that chose it. The zero value
// selects the meeting of the configuration.
type Selection struct {
	Meeting string
	// rank is 1 above the entry's Lamport clock.
	rank uint64
	id   EntryID
}

// Supersedes reports whether selection replaces other. That order is total, and extends the causal order.
func (selection Selection) Supersedes(other Selection) bool {
	return cmp.Or(cmp.Compare(selection.rank, other.rank), cmp.Compare(selection.id, other.id)) > 0
}

// EncodeSelection returns nil for the zero value.
func EncodeSelection(selection Selection) []byte {
	if selection == (Selection{}) {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(binary.AppendUvarint(nil, selection.rank), uint64(selection.id)), selection.Meeting...)
}

// ParseSelection decodes a result of EncodeSelection other than nil.
func ParseSelection(encoded []byte) (Selection, error) {
	reader := binenc.NewReader(encoded)
	selection := Selection{rank: reader.ReadUvarint(), id: EntryID(reader.ReadUint64()), Meeting: string(reader.ReadRest())}
	if err := cmp.Or(reader.GetError(), Action{Kind: StartMeeting, Meeting: selection.Meeting}.Validate()); err != nil {
		return Selection{}, fmt.Errorf("parse selection: %w", err)
	}
	return selection, nil
}

func (entry *Entry) getSelection() Selection {
	return Selection{Meeting: entry.Meeting, rank: entry.counter + 1, id: entry.ID}
}

func (selection *Selection) applyEntry(entry *Entry) {
	if entry.Kind == StartMeeting && entry.getSelection().Supersedes(*selection) {
		*selection = entry.getSelection()
	}
}

// GetSelection returns what the committed entries of the installation's log select.
func (file *File) GetSelection() (selection Selection) {
	for index := range file.Entries {
		if file.committedIDs[file.Entries[index].ID] {
			selection.applyEntry(&file.Entries[index])
		}
	}
	return selection
}

// MeetingState is what the installation's log says about one meeting. Its times are on the servers' calendars, and are
// zero if they do not apply.
type MeetingState struct {
	Name, Title string
	// StartTime is the scheduled start.
	StartTime time.Time
	// OpenTime is that of the first StartMeeting entry that selected the meeting.
	OpenTime time.Time
	// SwitchTime is when the servers last switched to the meeting or away from it.
	SwitchTime time.Time
	// IsRescheduled is true if StartTime has changed since SwitchTime.
	IsRescheduled bool
	// EndTime is when a server recorded that the meeting had ended.
	EndTime     time.Time
	IsDeleted   bool
	Replay      ReplayState
	Rebroadcast Rebroadcast
	// removedViewers has the pseudonyms of RemoveViewer entries. The pointer keeps MeetingState comparable.
	removedViewers *map[string]bool
}

// HasRun reports whether the servers are known to have run the meeting.
func (meeting MeetingState) HasRun() bool { return !meeting.SwitchTime.IsZero() || meeting.HasEnded() }

// HasEnded reports whether the meeting's end is recorded.
func (meeting MeetingState) HasEnded() bool { return !meeting.EndTime.IsZero() }

// CanResume reports whether the meeting has run, and is neither ended nor deleted.
func (meeting MeetingState) CanResume() bool {
	return meeting.HasRun() && !meeting.HasEnded() && !meeting.IsDeleted
}

// Schedule is the installation's list of meetings.
type Schedule struct {
	// Meetings is in the order of their first entries. It lacks the meeting of the configuration until an entry names that.
	Meetings []MeetingState
	// RetentionDays is 0 if recordings are kept.
	RetentionDays int
}

// FindMeeting returns the state of the meeting with name. Only Name is set if no entry names it.
func (schedule *Schedule) FindMeeting(name string) (meeting MeetingState, isKnown bool) {
	if index := slices.IndexFunc(schedule.Meetings, func(other MeetingState) bool { return other.Name == name }); index >= 0 {
		return schedule.Meetings[index], true
	}
	return MeetingState{Name: name}, false
}

// IsExpired reports whether the retention has passed at now for something that ended at endTime, which may be zero.
func (schedule *Schedule) IsExpired(now, endTime time.Time) bool {
	return schedule.RetentionDays > 0 && !endTime.IsZero() && now.Sub(endTime) >= time.Duration(schedule.RetentionDays)*24*time.Hour
}

// HasReplay reports whether the replay of meeting is published at now, and neither deleted nor past the retention.
func (schedule *Schedule) HasReplay(now time.Time, meeting MeetingState) bool {
	return meeting.Replay.IsPublished() && !meeting.IsDeleted && !schedule.IsExpired(now, meeting.EndTime)
}

// applyRecordedEnd ends the meeting if Schedule has its end. The meeting's log lacks EndMeeting if this region was down
// when it was issued, or if every server on which the meeting was live was down at the start of the next one.
func (snapshot *Snapshot) applyRecordedEnd() {
	if meeting, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting); meeting.HasEnded() && snapshot.Phase != Ended {
		snapshot.Phase = Ended
		snapshot.view = encodeView(snapshot, false)
	}
}

// GetRetentionDays returns the days that a SetRetention action sets, or 0 if its Text is no number in range.
func (action Action) GetRetentionDays() int {
	if days, err := strconv.Atoi(action.Text); err == nil && days > 0 && days <= MaxRetentionDays {
		return days
	}
	return 0
}

// newSchedule applies entries, which are in the order of compareEntries. Of two concurrent changes, all servers keep the same one.
func newSchedule(entries []*Entry) (schedule Schedule) {
	indexes := map[string]int{}
	var selection Selection
	getMeeting := func(name string) *MeetingState {
		if _, isKnown := indexes[name]; !isKnown {
			indexes[name], schedule.Meetings = len(schedule.Meetings), append(schedule.Meetings, MeetingState{Name: name})
		}
		return &schedule.Meetings[indexes[name]]
	}
	for _, entry := range entries {
		switch entry.Kind {
		case ScheduleMeeting:
			meeting := getMeeting(entry.Meeting)
			previousTime := meeting.StartTime
			meeting.Title, meeting.StartTime, meeting.IsDeleted = entry.Text, time.Time{}, meeting.IsDeleted && meeting.HasRun()
			if entry.StartTime != 0 {
				meeting.StartTime = time.Unix(entry.StartTime, 0).UTC()
			}
			meeting.IsRescheduled = meeting.IsRescheduled || !meeting.SwitchTime.IsZero() && !meeting.StartTime.Equal(previousTime)
		case StartMeeting:
			previous := getMeeting(entry.Text)
			previous.SwitchTime, previous.IsRescheduled = entry.Time, false
			meeting := getMeeting(entry.Meeting)
			meeting.SwitchTime, meeting.IsRescheduled, meeting.IsDeleted = entry.Time, false, false
			if meeting.OpenTime.IsZero() {
				meeting.OpenTime = entry.Time
			}
			selection.applyEntry(entry)
		case RecordEnd:
			// The latest of these times counts, so that one server's slow calendar does not shorten the retention.
			meeting := getMeeting(entry.Meeting)
			meeting.IsDeleted = meeting.IsDeleted && meeting.HasRun() // The deployment file can name a canceled meeting.
			meeting.EndTime = slices.MaxFunc([]time.Time{meeting.EndTime, meeting.SwitchTime, entry.Time}, time.Time.Compare)
		case DeleteMeeting:
			// A concurrent start wins, since the deletion's issuer did not know of that use of the meeting.
			meeting := getMeeting(entry.Meeting)
			isRunning := selection.Meeting == meeting.Name && !meeting.HasEnded()
			meeting.IsDeleted = meeting.IsDeleted || !isRunning && (entry.Text == RecordingDeleted || !meeting.HasRun())
		case SetRetention:
			schedule.RetentionDays = entry.GetRetentionDays()
		case PublishReplay, WithdrawReplay, RecordReplay, RecordReplayFailure, RemoveViewer:
			getMeeting(entry.Meeting).applyReplayEntry(entry)
		case ScheduleRebroadcast:
			getMeeting(entry.Meeting).applyRebroadcastEntry(entry, &schedule)
		}
	}
	schedule.applyWithdrawals()
	return schedule
}
