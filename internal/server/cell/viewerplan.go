package cell

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// viewerOverhead is a viewer's wire rate over an agent's for the same video, and viewerHysteresis the
// excess over viewerShare at which viewers are demoted.
const (
	viewerOverhead   = 1.07
	viewerHysteresis = 1.08
)

func (cell *Cell) getViewerCost(level stripe.Level) float64 {
	return viewerAudioRate + viewerOverhead*float64(cell.tracker.GetCost(cell.store.Layout.GetLevelStripes(level)&^stripe.Manifests))
}

// getViewerLoad returns the planned egress to viewers if none were above ceiling.
func (cell *Cell) getViewerLoad(ceiling stripe.Level) float64 {
	load := 0.0
	for level, count := range cell.viewers.levelCounts {
		load += float64(count) * cell.getViewerCost(min(stripe.Level(level), ceiling))
	}
	return load
}

func (cell *Cell) setViewerLevel(viewer *Viewer, level stripe.Level) {
	if level < viewer.level {
		viewer.startPromotionHold(cell.now)
	} else {
		viewer.lastPromotion = cell.now
	}
	cell.viewers.levelCounts[viewer.level]--
	cell.viewers.levelCounts[level]++
	viewer.level = level
}

func (viewer *Viewer) startPromotionHold(now clock.Instant) {
	switch {
	case viewer.lastPromotion == 0: // One demotion in several steps.
	case now.Sub(viewer.lastPromotion) < maxViewerHold:
		viewer.promotionHold = min(max(3*viewer.promotionHold, minViewerHold), maxViewerHold)
	default:
		viewer.promotionHold = minViewerHold
	}
	viewer.promotionTime, viewer.lastPromotion = now.Add(viewer.promotionHold), 0
}

// promoteViewer raises a viewer as far as the plan has room.
func (cell *Cell) promoteViewer(viewer *Viewer) {
	if viewer.level >= viewer.getLevelLimit() || cell.now < viewer.promotionTime {
		return
	}
	room := viewerShare*cell.getForecastAllowance() - cell.tracker.GetServerLoad() - cell.getViewerLoad(stripe.FullLevel) + cell.getViewerCost(viewer.level)
	for level := viewer.getLevelLimit(); level > viewer.level; level-- {
		if cell.getViewerCost(level) <= room {
			cell.setViewerLevel(viewer, level)
		}
	}
}

// planViewers fits the viewers into what the tracker leaves of allowance, and returns the tracker's part.
// Viewers keep their audio and picture against the tracker; it has the first claim to the rest.
func (cell *Cell) planViewers(allowance float64) (trackerAllowance float64) {
	viewers := cell.viewers.list
	if len(viewers) == 0 {
		return allowance
	}
	for index := cell.tickCount % ticksPerSecond; index < len(viewers); index += ticksPerSecond {
		viewer, previous := viewers[index], viewers[index].level
		cell.creditViewer(viewer)
		if cell.needsViewerDemotion(viewer, allowance) {
			cell.setViewerLevel(viewer, viewer.level-1)
		} else {
			cell.promoteViewer(viewer)
		}
		if viewer.level != previous {
			viewer.playout.SetLevel(cell.now, viewer.level)
		}
	}
	return max(allowance-cell.getViewerLoad(stripe.PictureLevel), allowance/2)
}

// needsViewerDemotion selects the viewers at the highest level while the plan is over the allowance, or
// while a viewer without a picture waits for room.
func (cell *Cell) needsViewerDemotion(viewer *Viewer, allowance float64) bool {
	for level := viewer.level + 1; level < stripe.LevelCount; level++ {
		if cell.viewers.levelCounts[level] > 0 {
			return false
		}
	}
	load := cell.tracker.GetServerLoad() + cell.getViewerLoad(stripe.FullLevel)
	if viewer.level > stripe.PictureLevel {
		waitingLoad := float64(cell.viewers.levelCounts[stripe.AudioLevel]) * (cell.getViewerCost(stripe.PictureLevel) - viewerAudioRate)
		if waitingLoad > 0 && load+waitingLoad > viewerShare*allowance {
			return true
		}
	}
	return viewer.level > stripe.AudioLevel && load > viewerHysteresis*viewerShare*allowance
}
