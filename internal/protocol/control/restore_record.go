package control

import (
	"slices"
	"time"
)

// RestoreRecord describes the restore of a data directory. The zero value states that there was none.
type RestoreRecord struct {
	Time time.Time `json:"time"`
	// Meetings names those of the backup's Schedule.
	Meetings []string `json:"meetings"`
}

// CanHaveLost reports whether meeting opened before the restore although the backup does not name it. The region can then have
// recorded it on the replaced disks.
func (record *RestoreRecord) CanHaveLost(meeting MeetingState) bool {
	return !meeting.OpenTime.IsZero() && meeting.OpenTime.Before(record.Time) && !slices.Contains(record.Meetings, meeting.Name)
}
