package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// CountViewerOutage counts the time since viewer became silent as missed, also after RemoveViewer. The caller has seen the
// same person start another session, so they had not left.
func (cell *Cell) CountViewerOutage(now clock.Instant, viewer *Viewer) {
	if viewer.silenceTime != 0 {
		// The silence began some seconds before it was found.
		cell.CountMissedTime(now, viewer, now.Sub(viewer.silenceTime)+2*time.Second)
	}
}

// CountMissedTime counts what was owed during the last duration as missed by viewer.
func (cell *Cell) CountMissedTime(now clock.Instant, viewer *Viewer, duration time.Duration) {
	cell.beginEvent(now)
	first, end := cell.region.ToRegionTime(now.Add(-duration)).GetSecond(), cell.region.ToRegionTime(now).GetSecond()
	seconds := make([]wire.PlayedSecond, min(end-first, wire.MaxReceptionSeconds))
	cell.addViewerReception(viewer, wire.Reception{ClockID: cell.region.ID, FirstSecond: end - int64(len(seconds)), Seconds: seconds})
}

// AddAudioLoss deducts chunkCount chunks that did not arrive from the next ones that count as on time. It runs in the cell's context.
func (viewer *Viewer) AddAudioLoss(chunkCount int) {
	countedCount := min(chunkCount, viewer.discardedAudioCount)
	viewer.discardedAudioCount -= countedCount
	viewer.lostAudioCount += uint64(chunkCount - countedCount)
}
