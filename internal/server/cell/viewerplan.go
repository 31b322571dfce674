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

func (viewers *viewerSet) getViewerCost(level stripe.Level) float64 {
	return viewerAudioRate + viewerOverhead*float64(viewers.tracker.GetCost(viewers.store.Layout.GetLevelStripes(level)&^stripe.Manifests))
}

// GetViewerRate returns the bytes per second of a viewer at level.
func (viewers *viewerSet) GetViewerRate(level stripe.Level) int {
	return int(viewers.getViewerCost(level))
}

// getViewerLoad returns the planned egress to viewers if none were above ceiling.
func (viewers *viewerSet) getViewerLoad(ceiling stripe.Level) float64 {
	load := 0.0
	for level, count := range viewers.levelCounts {
		load += float64(count) * viewers.getViewerCost(min(stripe.Level(level), ceiling))
	}
	return load
}

func (viewers *viewerSet) setViewerLevel(viewer *Viewer, level stripe.Level) {
	if level < viewer.level {
		viewer.startPromotionHold(viewers.now)
	} else {
		viewer.lastPromotion = viewers.now
	}
	viewers.levelCounts[viewer.level]--
	viewers.levelCounts[level]++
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

// promoteViewer raises a viewer as far as the plan has room. Viewers have no middle levels.
func (viewers *viewerSet) promoteViewer(viewer *Viewer) {
	if viewer.level >= viewer.getLevelLimit() || viewers.now < viewer.promotionTime {
		return
	}
	room := viewerShare*viewers.planner.getForecastAllowance() - viewers.tracker.GetServerLoad() - viewers.getViewerLoad(stripe.FullLevel) + viewers.getViewerCost(viewer.level)
	for level := viewer.getLevelLimit(); level > viewer.level; level-- {
		if !level.IsMiddle() && viewers.getViewerCost(level) <= room {
			viewers.setViewerLevel(viewer, level)
		}
	}
}

// planViewers fits the viewers into what the tracker leaves of allowance, and returns the tracker's part.
// Viewers keep their audio and picture against the tracker; it has the first claim to the rest.
func (viewers *viewerSet) planViewers(allowance float64) (trackerAllowance float64) {
	if len(viewers.viewerList) == 0 {
		return allowance
	}
	for index := viewers.tickCount % ticksPerSecond; index < len(viewers.viewerList); index += ticksPerSecond {
		viewer, previous := viewers.viewerList[index], viewers.viewerList[index].level
		viewers.creditViewer(viewer)
		if viewers.needsViewerDemotion(viewer, allowance) {
			viewers.setViewerLevel(viewer, min(viewer.level-1, stripe.ThumbnailLevel))
		} else {
			viewers.promoteViewer(viewer)
		}
		if viewer.level != previous {
			viewer.playout.SetLevel(viewers.now, viewer.level)
		}
	}
	return max(allowance-viewers.getViewerLoad(stripe.PictureLevel), allowance/2)
}

// needsViewerDemotion selects the viewers at the highest level while the plan is over the allowance, or
// while a viewer without a picture waits for room.
func (viewers *viewerSet) needsViewerDemotion(viewer *Viewer, allowance float64) bool {
	for level := viewer.level + 1; level < stripe.LevelCount; level++ {
		if viewers.levelCounts[level] > 0 {
			return false
		}
	}
	load := viewers.tracker.GetServerLoad() + viewers.getViewerLoad(stripe.FullLevel)
	if viewer.level > stripe.PictureLevel {
		waitingLoad := float64(viewers.levelCounts[stripe.AudioLevel]) * (viewers.getViewerCost(stripe.PictureLevel) - viewerAudioRate)
		if waitingLoad > 0 && load+waitingLoad > viewerShare*allowance {
			return true
		}
	}
	return viewer.level > stripe.AudioLevel && load > viewerHysteresis*viewerShare*allowance
}
