package report

import (
	"fmt"

	"example.com/meshrelay/internal/testbed/checker"
)

// shareSum is a share of owed frames over several seconds.
type shareSum struct{ frameCount, owedCount checker.Figure }

func (sum *shareSum) addSecond(share checker.Figure, owedCount int64) {
	if !share.IsMissing() {
		sum.frameCount += share * checker.Figure(owedCount)
		sum.owedCount += checker.Figure(owedCount)
	}
}

func (sum *shareSum) getShare() checker.Figure { return sum.frameCount / sum.owedCount }

// selectPeriods returns the shares on time of each region of timeline, in each period of periodSeconds from
// firstSecond on. If periodSeconds is 0, there is one period to the end.
func selectPeriods(timeline []checker.TimelinePoint, firstSecond, periodSeconds int) (scopes []scope) {
	type periodSums struct{ audio, main, thumbnail, picture, collateral shareSum }
	var names []string
	periods := map[string]*periodSums{}
	for _, point := range timeline {
		if point.Second < firstSecond {
			continue
		}
		name := fmt.Sprintf("%s from %d s", point.Region, firstSecond)
		if periodSeconds > 0 {
			start := point.Second - (point.Second-firstSecond)%periodSeconds
			name = fmt.Sprintf("%s from %d to %d s", point.Region, start, start+periodSeconds)
		}
		if periods[name] == nil {
			names, periods[name] = append(names, name), &periodSums{}
		}
		sums := periods[name]
		sums.audio.addSecond(point.AudioOnTime, point.AudioOwedCount)
		sums.main.addSecond(point.MainOnTime, point.MainOwedCount)
		sums.thumbnail.addSecond(point.ThumbnailOnTime, point.ThumbnailOwedCount)
		sums.picture.addSecond(point.PictureOnTime, point.MainOwedCount)
		sums.collateral.addSecond(point.CollateralAudioLoss, point.UnstalledAudioOwedCount)
	}
	for _, name := range names {
		sums := periods[name]
		scopes = append(scopes, scope{name, checker.Figures{
			AudioOnTime: sums.audio.getShare(), MainOnTime: sums.main.getShare(),
			ThumbnailOnTime: sums.thumbnail.getShare(), PictureOnTime: sums.picture.getShare(), CollateralAudioLoss: sums.collateral.getShare(),
		}})
	}
	return scopes
}
