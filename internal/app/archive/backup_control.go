package archive

import (
	"fmt"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
)

// getControlMeetingID takes a name for which control.IsFileName is true.
func getControlMeetingID(name string) (id segment.MeetingID) {
	_, _ = fmt.Sscanf(name, "control-%x", &id) // IsFileName admits only valid numbers.
	return id
}

func getControlFileName(id segment.MeetingID) string { return fmt.Sprintf("control-%016x", uint64(id)) }

// addKnownMeetings adds the meetings that the installation's log or a sibling names, of which the copy can have no file.
func (job *directoryCopy) addKnownMeetings() {
	for _, state := range job.installation.GetSchedule().Meetings {
		if id := segment.GetMeetingID(state.Name); !state.IsDeleted || job.meetings[id] != nil {
			job.getMeeting(id).state = state
		}
	}
	for name := range job.Siblings.logs {
		if control.IsFileName(name) {
			job.getMeeting(getControlMeetingID(name))
		}
	}
}

// checkInstallationLog reports the planned meetings, revocations, erasures and deletions that the copy lacks.
func (job *directoryCopy) checkInstallationLog() {
	if count := job.Siblings.countLackedCommands(control.InstallationFileName, listEntryIDs(job.installation)); count > 0 {
		job.verdict.AddProblem(Unverified, "the copy lacks %d commands of operators that other servers have; "+
			"repeat the command once this server has caught up, or use another server of region %s", count, job.region)
	}
}

// isSelected reports whether the server was running meeting, which has name, and that had not ended.
func (job *directoryCopy) isSelected(meeting *copiedMeeting, name string) bool {
	selected := job.installation.GetSelection().Meeting
	return meeting.control.File != nil && !meeting.control.hasEnded() && (selected == "" || selected == name)
}

// findControlProblem returns the evidence that file, the copy's control log of a meeting, is absent or outdated, or "".
func (job *directoryCopy) findControlProblem(id segment.MeetingID, file control.File, isSealed bool) string {
	meeting, lackedCount := job.meetings[id], job.Siblings.countLackedCommands(getControlFileName(id), listEntryIDs(file))
	// A server of version 1 wrote no clock notes, and no file for an empty log.
	hasRecording := meeting.collector.HasClockNotes() && hasMedia(meeting.chunks.GetDifference(meeting.tombstone.Chunks))
	switch {
	case lackedCount > 0:
		return fmt.Sprintf("lacks %d commands that other servers have", lackedCount)
	case meeting.control.File == nil && (hasRecording || !isSealed && meeting.state.HasRun() && !job.Siblings.haveAllAnswered):
		return "lacks the control log, without which an export has no media"
	case hasRecording && meeting.ledger.Seal.Generation == segment.EndedGeneration && !meeting.control.hasEnded() && !meeting.state.HasEnded():
		return "has a control log from before the meeting's end"
	}
	return ""
}
