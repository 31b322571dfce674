package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// CountViewerOutage counts the time since viewer became silent as missed, also after RemoveViewer. The caller has seen the
// same person start another session, so they had not left.
func (viewers *viewerSet) CountViewerOutage(now clock.Instant, viewer *Viewer) {
	if viewer.silenceTime != 0 {
		// The silence began some seconds before it was found.
		viewers.CountMissedTime(now, viewer, now.Sub(viewer.silenceTime)+2*time.Second)
	}
}

// CountMissedTime counts what was owed during the last duration as missed by viewer.
func (viewers *viewerSet) CountMissedTime(now clock.Instant, viewer *Viewer, duration time.Duration) {
	viewers.beginEvent(now)
	first, end := viewers.region.ToRegionTime(now.Add(-duration)).GetSecond(), viewers.region.ToRegionTime(now).GetSecond()
	seconds := make([]wire.PlayedSecond, min(end-first, wire.MaxReceptionSeconds))
	viewers.addViewerReception(viewer, wire.Reception{ClockID: viewers.region.ID, FirstSecond: end - int64(len(seconds)), Seconds: seconds})
}

// AddAudioLoss deducts chunkCount chunks that did not arrive from the next ones that count as on time. It runs in the cell's context.
func (viewer *Viewer) AddAudioLoss(chunkCount int) {
	countedCount := min(chunkCount, viewer.discardedAudioCount)
	viewer.discardedAudioCount -= countedCount
	viewer.lostAudioCount += uint64(chunkCount - countedCount)
}

// countViewerReception counts what a direct viewer was sent while it answered.
func (viewers *viewerSet) countViewerReception(viewer *Viewer) {
	if viewer.silenceTime != 0 {
		return
	}
	viewers.addViewerReception(viewer, viewer.playout.GetReception(viewers.now))
	viewer.playout.ConfirmReception(viewers.now)
}

func (viewers *viewerSet) addViewerReception(viewer *Viewer, reception wire.Reception) {
	counts := viewers.audience.owed.CountReception(&viewer.cursor, &reception)
	lostCount := min(viewer.lostAudioCount, counts.AudioOnTimeChunks)
	viewer.lostAudioCount, counts.AudioOnTimeChunks = viewer.lostAudioCount-lostCount, counts.AudioOnTimeChunks-lostCount
	viewer.site.Sent.Add(counts)
	viewer.delivery.addReport(viewers.now, counts)
	viewer.recent.addCounts(viewers.now, counts)
}
