package archive

import "time"

// warnOfRestoredSchedule names what restored servers do by themselves at now, and a command after the backup can have revoked.
func (job *directoryCopy) warnOfRestoredSchedule(now time.Time) {
	if !job.IsRestore {
		return
	}
	schedule := job.installation.GetSchedule()
	for _, meeting := range schedule.Meetings {
		switch {
		case meeting.IsDeleted:
		case schedule.IsExpired(now, meeting.EndTime):
			job.verdict.AddProblem(Complete, "the servers delete meeting %s when they start, since the backup has a retention of %d days; "+
				"if that was raised since and no other region kept running, export the meeting from the backup", meeting.Name, schedule.RetentionDays)
		case meeting.Replay.IsRequested():
			job.verdict.AddProblem(Complete, "the replay of meeting %s is published in the backup; "+
				"if no other region kept running, repeat a later withdrawal or removal of a viewer before attendees can reach the servers", meeting.Name)
		}
	}
}
