package archive

import (
	"example.com/meshrelay/internal/recording/segment"
)

// writeTombstones gives the copy the union of its own tombstones and the siblings', so that a restore completes each deletion that
// the server has missed.
func (job *directoryCopy) writeTombstones() error {
	for id, meeting := range job.meetings {
		own, other, data := meeting.tombstone, job.Siblings.tombstones[id], meeting.tombstoneFile
		if meeting.tombstone.Merge(other) {
			data = segment.EncodeTombstone(meeting.tombstone)
			meeting.hasDeletedData = own.Scope != segment.WholeMeeting &&
				(other.Scope == segment.WholeMeeting || len(meeting.chunks.GetIntersection(other.Chunks).GetDifference(own.Chunks)) > 0)
		}
		if data == nil {
			continue
		}
		if err := job.WriteFile(segment.FileName{Meeting: id, Type: segment.TombstoneFile}.String(), data); err != nil {
			return err
		}
	}
	return nil
}
