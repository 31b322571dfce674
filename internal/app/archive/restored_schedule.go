package archive

import (
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

// warnOfRestoredSchedule names what restored servers do by themselves at now, and a command after the backup can have revoked.
func (job *directoryCopy) warnOfRestoredSchedule(now time.Time) {
	if !job.IsRestore {
		return
	}
	schedule := job.installation.GetSchedule()
	if schedule.RetentionDays > 0 && job.ScheduleReset&control.ResetRetention != 0 {
		job.verdict.AddProblem(Complete, "unless another server kept running, the servers drop the backup's retention of %d days and keep all meetings; "+
			"set the retention again, or restore with --keep-retention", schedule.RetentionDays)
		schedule.RetentionDays = 0
	}
	for _, meeting := range schedule.Meetings {
		switch {
		case meeting.IsDeleted:
		case schedule.IsExpired(now, meeting.EndTime):
			job.verdict.AddProblem(Complete, "the servers delete meeting %s when they start, since the backup has a retention of %d days; "+
				"if that was raised since and no other region kept running, export the meeting from the backup", meeting.Name, schedule.RetentionDays)
		case meeting.Replay.IsRequested() && job.ScheduleReset&control.ResetReplays != 0:
			job.verdict.AddProblem(Complete, "unless another server kept running, the servers withdraw the replay of meeting %s; "+
				"publish it again, or restore with --keep-replays", meeting.Name)
		case meeting.Replay.IsRequested():
			job.verdict.AddProblem(Complete, "the replay of meeting %s is published in the backup; "+
				"if no other region kept running, repeat a later withdrawal or removal of a viewer before attendees can reach the servers", meeting.Name)
		}
	}
}
