package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/due"
)

// A region stalls if it plays under stallShare of the audio that is owed and due in each of stallSeconds consecutive seconds.
const stallShare, stallSeconds = 0.9, 10

// computeDueQualities returns what is due in the middle of each measured second, by second, region and class.
func (meeting *Meeting) computeDueQualities() [][][]due.ClassQuality {
	model, qualities := due.NewModel(meeting.config.Plan), make([][][]due.ClassQuality, meeting.endSecond)
	for second := meeting.firstSecond; second < meeting.endSecond; second++ {
		period := meeting.getSecondPeriod(second)
		qualities[second] = model.GetQualities((period.Start + period.End) / 2)
	}
	return qualities
}

// listUnservedClasses names the classes that are not due even audio in most of the measured time.
func (evaluation *evaluation) listUnservedClasses() (unserved []RegionClass) {
	meeting := evaluation.meeting
	for regionIndex, region := range meeting.scenario.Regions {
		for classIndex, class := range meeting.scenario.AccessClasses {
			unservedSeconds := 0
			for _, regions := range evaluation.dueQualities[meeting.firstSecond:] {
				if quality := regions[regionIndex][classIndex]; quality.AttendeeCount > 0 && quality.DueCounts[stripe.AudioLevel] == 0 {
					unservedSeconds++
				}
			}
			if 2*unservedSeconds > meeting.endSecond-meeting.firstSecond {
				unserved = append(unserved, RegionClass{Region: region.Name, Class: class.Name})
			}
		}
	}
	return unserved
}

// getDueCounts returns what the classes of region were owed and due in second, and how much of that was on time.
func (evaluation *evaluation) getDueCounts(region, second int) (counts DueCounts) {
	for class, quality := range evaluation.dueQualities[second][region] {
		counters := evaluation.sumClassSecond(uint8(region), uint8(class), second)
		for level, indexes := range map[stripe.Level][2]int{
			stripe.AudioLevel: {audioOwed, audioOnTime}, stripe.PictureLevel: {mainOwed, pictureOnTime},
			stripe.ThumbnailLevel: {thumbnailOwed, thumbnailOnTime}, stripe.FullLevel: {mainOwed, mainOnTime},
		} {
			dueCount := float64(counters[indexes[0]]) * quality.GetShare(level)
			counts[level].Due += dueCount
			counts[level].OnTime += min(float64(counters[indexes[1]]), dueCount)
		}
	}
	return counts
}

// checkAudioStalls counts each stalled second of region from the tenth in a row. A second in which nothing is owed and
// due, or no server can be ready, starts the count anew.
func (evaluation *evaluation) checkAudioStalls(region int) {
	meeting, stalledCount := evaluation.meeting, 0
	unready := evaluation.listUnreadyPeriods(region)
	for second := meeting.firstSecond; second < meeting.endSecond; second++ {
		period, audio := meeting.getSecondPeriod(second), evaluation.getDueCounts(region, second)[stripe.AudioLevel]
		isExcused := slices.ContainsFunc(unready, func(other Period) bool { return other.Start < period.End && period.Start < other.End })
		if stalledCount++; isExcused || audio.OnTime >= stallShare*audio.Due {
			stalledCount = 0
		}
		if stalledCount >= stallSeconds {
			evaluation.summary.Violations.addViolation(AudioStall, period.End, label("region "+meeting.scenario.Regions[region].Name),
				"played %.1f%% of the audio that is owed and due, and under 90%% for %d s, expected under %d s",
				100*audio.OnTime/audio.Due, stalledCount, stallSeconds)
		}
	}
}

// listUnreadyPeriods returns when no server of region is both working and caught up. A server that has restarted catches
// up from a working sibling that has, or when all its siblings work.
func (evaluation *evaluation) listUnreadyPeriods(region int) (periods []Period) {
	var outages []ServerOutage
	times := []time.Duration{evaluation.meeting.GetEndTime()}
	for _, outage := range evaluation.summary.ServerOutages {
		if int(outage.Server.Region) == region {
			outages, times = append(outages, outage), append(times, outage.Start, outage.End)
		}
	}
	slices.Sort(times)
	everyServer := uint(1)<<evaluation.meeting.scenario.Regions[region].ServerCount - 1
	caughtUp := everyServer
	for index, start := range times[:len(times)-1] {
		working := everyServer
		for _, outage := range outages {
			if !(Period{outage.Start, outage.End}).containsTime(start) {
				continue
			}
			working &^= 1 << outage.Server.Index
			if outage.IsRestart {
				caughtUp &^= 1 << outage.Server.Index
			}
		}
		if working == everyServer || working&caughtUp != 0 {
			caughtUp |= working
		} else {
			periods = append(periods, Period{start, times[index+1]})
		}
	}
	return periods
}
