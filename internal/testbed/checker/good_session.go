package checker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
)

const (
	// A good session has its first audio within maxGoodFirstAudio, and goodSessionPercent of its audio and of its picture on time.
	maxGoodFirstAudio  = 2 * time.Second
	goodSessionPercent = 99
	// minJudgedSiteSize is the fewest sessions of a site that worst_site_good_session_share considers.
	minJudgedSiteSize = 20
)

type sessionCounts struct{ good, judged int64 }

func (meeting *Meeting) isGoodSession(record *attendeeRecord) bool {
	return record.FirstAudio <= meeting.findNextOwedTime(record, media.Audio)+maxGoodFirstAudio &&
		100*record.AudioOnTime >= goodSessionPercent*record.AudioOwed &&
		100*(record.PictureOnTime+record.startupPictureOnTime) >= goodSessionPercent*(record.MainOwed+record.startupMainOwed)
}

// addSessionFigures judges each stay that was owed audio in the measured time.
func (audience *audience) addSessionFigures(figures *Figures) {
	sites := map[int]*sessionCounts{}
	for _, record := range audience.records {
		if record.AudioOwed > 0 {
			counts := getOrCreate(sites, record.Site)
			if counts.judged++; audience.meeting.isGoodSession(record) {
				counts.good++
			}
		}
	}
	var total sessionCounts
	worstShare := getMissingFigure()
	for site, counts := range sites {
		total = sessionCounts{total.good + counts.good, total.judged + counts.judged}
		share := getRatio(counts.good, counts.judged)
		if site != plan.NoSite && counts.judged >= minJudgedSiteSize && (worstShare.IsMissing() || share < worstShare) {
			worstShare = share
		}
	}
	figures.GoodSessionShare, figures.WorstSiteGoodSessionShare = getRatio(total.good, total.judged), worstShare
}
