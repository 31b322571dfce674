package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

// goodAudioPercent is the share of its audio that an attendee with good audio has on time.
const goodAudioPercent = 99

// audience is the attendees of the meeting, of a region or of a class.
type audience struct {
	*evaluation
	// region and class are indexes, or scenario.Any.
	region, class int
	sums          *group
	// meshSums leaves out the attendees that only servers can feed.
	meshSums *group
	records  []*attendeeRecord
	// presentCounts is the largest number of attendees present during each tick.
	presentCounts []int
}

func (evaluation *evaluation) selectAudience(region, class int) *audience {
	return evaluation.selectGroups(region, class, func(groupKey) bool { return true })
}

// selectGroups is selectAudience for only the groups that match.
func (evaluation *evaluation) selectGroups(region, class int, isMatch func(key groupKey) bool) *audience {
	meeting := evaluation.meeting
	selected := &audience{evaluation: evaluation, region: region, class: class, sums: meeting.newGroup(), meshSums: meeting.newGroup()}
	isSelected := func(key groupKey) bool {
		return selected.coversRegion(int(key.Region)) && (class == scenario.Any || class == int(key.Class)) && isMatch(key)
	}
	for key, sums := range evaluation.summary.Groups {
		if isSelected(key) {
			if selected.sums.mergeGroup(sums); !meeting.isServerFed(key.Class) {
				selected.meshSums.mergeGroup(sums)
			}
		}
	}
	for _, record := range evaluation.summary.Attendees {
		if isSelected(record.getGroupKey()) {
			selected.records = append(selected.records, record)
		}
	}
	selected.countPresentAttendees()
	return selected
}

func (audience *audience) coversRegion(region int) bool {
	return audience.region == scenario.Any || audience.region == region
}

func (audience *audience) countPresentAttendees() {
	type change struct {
		instant time.Duration
		delta   int
	}
	changes := make([]change, 0, 2*len(audience.records))
	for _, record := range audience.records {
		changes = append(changes, change{record.Stay.Start, 1}, change{record.Stay.End, -1})
	}
	slices.SortFunc(changes, func(left, right change) int {
		return cmp.Or(cmp.Compare(left.instant, right.instant), cmp.Compare(left.delta, right.delta))
	})
	audience.presentCounts = make([]int, len(audience.sums.EgressTicks))
	presentCount := 0
	for tick := range audience.presentCounts {
		peak := presentCount
		for ; len(changes) > 0 && audience.meeting.getTick(changes[0].instant) <= tick; changes = changes[1:] {
			presentCount += changes[0].delta
			peak = max(peak, presentCount)
		}
		audience.presentCounts[tick] = peak
	}
}

func (audience *audience) getPeakCount(period Period) int {
	return slices.Max(audience.presentCounts[audience.meeting.getTick(period.Start) : audience.meeting.getTick(period.End-1)+1])
}

// sumSeconds adds the counters of the seconds from first up to end.
func (sums *group) sumSeconds(first, end int) (total counters) {
	for second := first; second < end; second++ {
		total.addCounters(&sums.Seconds[second])
	}
	return total
}

func (audience *audience) getSavedShare(first, end int) Figure {
	var total savedCounts
	for region, seconds := range audience.saved {
		if audience.class == scenario.Any && audience.coversRegion(region) {
			for _, second := range seconds[first:end] {
				total.captured, total.savedInTime = total.captured+second.captured, total.savedInTime+second.savedInTime
			}
		}
	}
	return getRatio(total.savedInTime, total.captured)
}

func (audience *audience) computeFigures() Figures {
	meeting, histograms := audience.meeting, &audience.sums.Histograms
	total, mesh := audience.sums.sumSeconds(meeting.firstSecond, meeting.endSecond), audience.meshSums.sumSeconds(meeting.firstSecond, meeting.endSecond)
	figures := Figures{
		AttendeeCount:        audience.getPeakCount(meeting.measured),
		EgressShare:          getRatio(total[egressBytes], total[deliveredBytes]),
		MaxWindowEgressShare: audience.getMaxWindowShare(),
		MeshEgressShare:      getRatio(mesh[egressBytes], mesh[deliveredBytes]),
		AudioOnTime:          getRatio(total[audioOnTime], total[audioOwed]),
		InterpretationOnTime: getRatio(total[interpretationOnTime], total[interpretationOwed]),
		CollateralAudioLoss:  getRatio(total[unstalledAudioMissed], total[unstalledAudioOwed]),
		MainOnTime:           getRatio(total[mainOnTime], total[mainOwed]),
		ThumbnailOnTime:      getRatio(total[thumbnailOnTime], total[thumbnailOwed]),
		MiddleOnTime:         getRatio(total[middleOnTime], total[mainOwed]),
		PictureOnTime:        getRatio(total[pictureOnTime], total[mainOwed]),
		SavedShare:           audience.getSavedShare(meeting.firstSecond, meeting.endSecond),
		AudioArrivalP99:      histograms[audioArrivalDelay].getPercentile(0.99),
		AudioArrivalMedian:   histograms[audioArrivalDelay].getPercentile(0.5),
		AudioPlayP99:         histograms[audioPlayDelay].getPercentile(0.99),
		UploadPerDelivered:   getRatio(total[uploadBytes], total[deliveredBytes]),
		UplinkQueueP99:       histograms[uplinkQueueDelay].getPercentile(0.99),
		SiteCopies:           audience.getSiteCopies(),
		StaleRequestShare:    getMissingFigure(),
		MaxStarvingCount:     getMissingFigure(),
		MergeP99:             histograms[mergeDelay].getPercentile(0.99),
		MainLate:             getRatio(total[mainLate], total[mainOwed]),
		MainUndecodable:      getRatio(total[mainUndecodable], total[mainOwed]),
		MainNeverPlayed:      getRatio(max(total[mainOwed]-total[mainOnTime]-total[mainLate]-total[mainUndecodable], 0), total[mainOwed]),
		EgressBytes:          total[egressBytes],
		DeliveredBytes:       total[deliveredBytes],
		AudioSkipCount:       total[audioSkips],
		ChunkRequestCount:    total[chunkRequests],
		RescueRequestCount:   total[rescueRequests],
		RefusalCount:         total[rescueRefusals],
	}
	audience.addAttendeeFigures(&figures)
	audience.addSessionFigures(&figures)
	audience.addServerFigures(&figures)
	audience.addRewindFigures(&figures, &total)
	getShare := func(cause int) Figure { return getRatio(total[cause], total[deliveredBytes]) }
	figures.EgressByCause = &EgressCauses{getShare(seedBytes), getShare(rescueBytes), getShare(leaseBytes), getShare(serverFedBytes), getShare(controlBytes), getShare(tcpBytes), getShare(rewindServerBytes)}
	if audience.summary.HasDecodedPackets {
		figures.StaleRequestShare, figures.MaxStarvingCount = getRatio(total[staleRequests], total[chunkRequests]), 0
		for _, second := range audience.sums.Seconds[meeting.firstSecond:meeting.endSecond] {
			figures.MaxStarvingCount = max(figures.MaxStarvingCount, Figure(second[starvingAttendees]))
		}
	}
	return figures
}

// getMeasuredStay returns the part of a stay that is measured. Its End is not before its Start.
func (meeting *Meeting) getMeasuredStay(record *attendeeRecord) Period {
	start := max(record.Stay.Start, meeting.measured.Start)
	return Period{start, max(start, min(record.Stay.End, meeting.measured.End))}
}

func (audience *audience) addAttendeeFigures(figures *Figures) {
	meeting := audience.meeting
	var owedCount, goodCount int64
	var changeRates []float64
	var firstAudio, firstVideo histogram
	figures.WorstAudio.OnTime, figures.WorstPicture.OnTime = getMissingFigure(), getMissingFigure()
	for _, record := range audience.records {
		figures.LongestAudioGap = max(figures.LongestAudioGap, record.AudioLoss.LongestGap.Milliseconds())
		figures.WorstAudio.addCandidate(record.Host.Index, getRatio(record.AudioOnTime, record.AudioOwed))
		figures.WorstPicture.addCandidate(record.Host.Index, getRatio(record.PictureOnTime, record.MainOwed))
		if record.AudioOwed > 0 {
			if owedCount++; 100*record.AudioOnTime >= goodAudioPercent*record.AudioOwed {
				goodCount++
			}
		}
		if stay := meeting.getMeasuredStay(record); stay.End > stay.Start {
			changeRates = append(changeRates, float64(record.QualityChangeCount)/max(stay.End-stay.Start, min(time.Minute, meeting.scenario.Duration)).Minutes())
		}
		if meeting.measured.containsTime(record.Stay.Start) {
			firstAudio.addStartupDelay(meeting.findNextOwedTime(record, media.Audio), record.FirstAudio, record.Stay.End, startDelay)
			goLiveTime, _ := meeting.config.Plan.GetGoLiveTime()
			firstVideo.addStartupDelay(max(record.Stay.Start, goLiveTime), record.FirstPicture, record.Stay.End, startDelay+meeting.profile.Main.KeyFrameInterval)
		}
	}
	figures.GoodAudioAttendeeShare = getRatio(goodCount, owedCount)
	figures.FirstAudioP99, figures.FirstVideoP99 = firstAudio.getPercentile(0.99), firstVideo.getPercentile(0.99)
	if figures.QualityChangesPerMinute = getMissingFigure(); len(changeRates) > 0 {
		slices.Sort(changeRates)
		figures.QualityChangesPerMinute = Figure(changeRates[getRank(int64(len(changeRates)), 0.99)-1])
	}
}

// addStartupDelay adds the time from start to the first playout. An attendee that played nothing counts
// with the rest of its stay, unless that was shorter than the time after which playout is owed.
func (counts *histogram) addStartupDelay(start, firstPlayout, leave, owedDelay time.Duration) {
	if firstPlayout != plan.Never {
		counts.addSample(firstPlayout - start)
	} else if leave-start > owedDelay {
		counts.addSample(leave - start)
	}
}

// findNextOwedTime returns the first time, from an attendee's start on, at which its region is owed kind.
func (meeting *Meeting) findNextOwedTime(record *attendeeRecord, kind media.Kind) time.Duration {
	slots, index := meeting.slots[record.Host.Region][kind], int(record.Stay.Start/meeting.intervals[kind])
	for index < len(slots) && slots[index].owedCount == 0 {
		index++
	}
	return max(record.Stay.Start, time.Duration(index)*meeting.intervals[kind])
}

func (audience *audience) addServerFigures(figures *Figures) {
	figures.ServerCPUSeconds, figures.ServerMaxResidentBytes = getMissingFigure(), getMissingFigure()
	figures.AttendeesPerServerCore, figures.MaxServerAttendeeShare = getMissingFigure(), getMissingFigure()
	if audience.class != scenario.Any {
		return
	}
	var cpuTime, measuredCPUTime, attendeeTime time.Duration
	var maxResidentBytes int64
	for _, usage := range audience.summary.ServerUsages {
		if audience.coversRegion(int(usage.Server.Region)) {
			cpuTime, measuredCPUTime = cpuTime+usage.CPUTime, measuredCPUTime+usage.MeasuredCPUTime
			maxResidentBytes = max(maxResidentBytes, usage.MaxResidentBytes)
			figures.ServerCPUSeconds, figures.ServerMaxResidentBytes = Figure(cpuTime.Seconds()), Figure(maxResidentBytes)
		}
	}
	var serverCounts [deployment.MaxServersPerRegion]int64
	var connectedCount int64
	for _, record := range audience.records {
		stay := audience.meeting.getMeasuredStay(record)
		attendeeTime += stay.End - stay.Start
		if counts := record.FinalPacketCounts[:]; slices.Max(counts) > 0 {
			serverCounts[slices.Index(counts, slices.Max(counts))]++
			connectedCount++
		}
	}
	figures.AttendeesPerServerCore = getRatio(int64(attendeeTime), int64(measuredCPUTime))
	if audience.region != scenario.Any {
		figures.MaxServerAttendeeShare = getRatio(slices.Max(serverCounts[:]), connectedCount)
	}
}

// getSiteCopies compares each site's ingress with what its attendees receive on average during the
// time in which the site is occupied.
func (audience *audience) getSiteCopies() Figure {
	sites := map[int][]*attendeeRecord{}
	for _, record := range audience.records {
		if record.Site != plan.NoSite {
			sites[record.Site] = append(sites[record.Site], record)
		}
	}
	var sum, siteCount float64
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		records := sites[site]
		slices.SortStableFunc(records, func(left, right *attendeeRecord) int { return cmp.Compare(left.Stay.Start, right.Stay.Start) })
		var receivedBytes int64
		var attendeeTime, occupiedTime, occupiedUntil time.Duration
		for _, record := range records {
			stay := audience.meeting.getMeasuredStay(record)
			receivedBytes, attendeeTime = receivedBytes+record.ReceivedBytes, attendeeTime+stay.End-stay.Start
			occupiedTime += max(stay.End-max(stay.Start, occupiedUntil), 0)
			occupiedUntil = max(occupiedUntil, stay.End)
		}
		if receivedBytes > 0 && occupiedTime > 0 {
			sum += float64(audience.summary.SiteIngressBytes[site]) / float64(receivedBytes) * float64(attendeeTime) / float64(occupiedTime)
			siteCount++
		}
	}
	if siteCount == 0 {
		return getMissingFigure()
	}
	return Figure(sum / siteCount)
}
