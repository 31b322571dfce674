package browsertest

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// A page is deep if it is at least deepHopCount relays from a server for half of the measured time.
const deepHopCount = 3

var owedKinds = []media.Kind{media.Audio, media.MainVideo, media.ThumbnailVideo}

// machineResult is what one machine of a machineMeeting measured.
type machineResult struct {
	Conditions                           string
	SentPacketCount, ReceivedPacketCount int64
	Pages                                []pageResult
}

// pageResult covers the measured time of one page.
type pageResult struct {
	Index                int
	Class                string
	IsKilled, IsDecoding bool
	MedianHopCount       int
	DeliveredBytes       int
	OwedCounts           [media.KindCount]int
	// MissedCounts is indexed by kind, and by the second of the measured time in which the frames were captured.
	MissedCounts                                       [media.KindCount]map[int]int
	CapturedSoundMilliseconds, IntactSoundMilliseconds float64
	// SoundDelayCounts is a histogram of the milliseconds from capture to the output.
	SoundDelayCounts map[int]int
}

func (page *plannedPage) buildResult(sent []frameEvent, captured *timecodeRecords, warmup time.Duration) pageResult {
	sound := comparePlayback(captured, &page.played, nil, page.owed)
	result := pageResult{
		Index: page.index, Class: page.name, IsKilled: page.isKilled, IsDecoding: page.showsVideo, SoundDelayCounts: map[int]int{},
		CapturedSoundMilliseconds: sound.capturedSoundMilliseconds, IntactSoundMilliseconds: sound.intactSoundMilliseconds,
	}
	for _, delay := range sound.soundDelays {
		result.SoundDelayCounts[int(math.Ceil(delay))]++
	}
	statuses := slices.SortedFunc(slices.Values(page.statuses[warmup/time.Second:]), func(left, right peerStatus) int { return left.HopCount - right.HopCount })
	result.MedianHopCount = statuses[len(statuses)/2].HopCount
	for _, kind := range owedKinds {
		result.MissedCounts[kind] = map[int]int{}
	}
	for index, isOnTime := range findOnTimeFrames(sent, page.received) {
		frame := sent[index]
		if !page.owed.contains(frame.CaptureTime) {
			continue
		}
		if isOnTime {
			result.DeliveredBytes += frame.ByteCount
		}
		if !frame.isOwed() {
			continue
		}
		if result.OwedCounts[frame.Kind]++; !isOnTime {
			result.MissedCounts[frame.Kind][int(frame.CaptureTime-page.owed.start)/1000]++
		}
	}
	return result
}

// reportResults writes this machine's results to the test's artifact directory. The first machine prints and judges those of all.
func (meeting *machineMeeting) reportResults(conditions string) {
	t, group := meeting.t, meeting.group
	own := machineResult{Conditions: conditions, SentPacketCount: group.sentPacketCount.Load(), ReceivedPacketCount: group.receivedPacketCount.Load()}
	meeting.sentFrames.mutex.Lock()
	sent := slices.Clone(meeting.sentFrames.frames)
	meeting.sentFrames.mutex.Unlock()
	sent = exchangeValues(group, sent)[0]
	captured, statuses := exchangeValues(group, meeting.captured)[0], map[int][]peerStatus{}
	for _, page := range meeting.pages {
		own.Pages, statuses[page.index] = append(own.Pages, page.buildResult(sent, &captured, meeting.plan.Scenario.Warmup)), page.statuses
	}
	results := exchangeValues(group, own)
	encoded, err := json.Marshal(map[string]any{"result": own, "statuses": statuses, "egressBytes": meeting.egressBytes})
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "results.json"), encoded, 0o600))
	if group.index == 0 {
		meeting.logWorkload(sent)
		meeting.checkResults(results)
	}
}

// logWorkload prints the values for the scenario's media and encode_delay. Rates are sums over the speakers.
func (meeting *machineMeeting) logWorkload(sent []frameEvent) {
	span, seconds := meeting.getMeasuredSpan(meeting.plan.End), meeting.plan.Scenario.Duration.Seconds()
	for _, kind := range owedKinds {
		var frameCount, byteCount, keyCount, keyByteCount, totalDelay float64
		for _, frame := range sent {
			if frame.Kind != int(kind) || !frame.isOwed() || !span.contains(frame.CaptureTime) {
				continue
			}
			frameCount, byteCount, totalDelay = frameCount+1, byteCount+float64(frame.ByteCount), totalDelay+frame.Time-frame.CaptureTime
			if frame.IsKey {
				keyCount, keyByteCount = keyCount+1, keyByteCount+float64(frame.ByteCount)
			}
		}
		meeting.t.Logf("sent %v: %.0f kbit/s, %.1f frames/s, %.2f key frames/s, key frame ratio %.1f, encode delay %.0f ms", kind, byteCount/125/seconds,
			frameCount/seconds, keyCount/seconds, keyByteCount/keyCount*(frameCount-keyCount)/(byteCount-keyByteCount), totalDelay/frameCount)
	}
}

func (meeting *machineMeeting) checkResults(results []machineResult) {
	const maxEgressShare, minAudioShare, minVideoShare = 0.25, 0.999, 0.995
	// Below this audience, the cap's floor governs.
	const minCappedPageCount = 100
	t := meeting.t
	var all, deep audienceTotals
	var sentPacketCount, receivedPacketCount int64
	for index, result := range results {
		var local audienceTotals
		for _, page := range result.Pages {
			local.addPage(page)
			if all.addPage(page); page.MedianHopCount >= deepHopCount {
				deep.addPage(page)
			}
		}
		sentPacketCount, receivedPacketCount = sentPacketCount+result.SentPacketCount, receivedPacketCount+result.ReceivedPacketCount
		t.Logf("machine %d: %s; %v", index, result.Conditions, &local)
	}
	egressBytes := meeting.egressBytes[meeting.plan.End/time.Second] - meeting.egressBytes[meeting.plan.Scenario.Warmup/time.Second]
	egressShare := float64(egressBytes) / float64(all.deliveredBytes)
	t.Logf("the tunnels delivered %d of %d packets", receivedPacketCount, sentPacketCount)
	t.Logf("at least %d relays deep: %v", deepHopCount, &deep)
	t.Logf("all: %v; egress %.2f%% of %d delivered bytes", &all, 100*egressShare, all.deliveredBytes)
	if !(all.getOnTimeShare(media.Audio) >= minAudioShare && all.getOnTimeShare(media.MainVideo) >= minVideoShare) {
		t.Errorf("expected at least %v%% of the audio and %v%% of the main video on time", 100*minAudioShare, 100*minVideoShare)
	}
	if all.pageCount >= minCappedPageCount && egressShare > maxEgressShare {
		t.Errorf("egress is %.2f%%, expected at most %v%%", 100*egressShare, 100*maxEgressShare)
	}
	for _, totals := range []*audienceTotals{&all, &deep} {
		if delay := totals.getSoundDelay(0.99); totals.decodingCount > 0 && delay > maxSoundDelayMilliseconds {
			t.Errorf("p99 of capture to sound on %d pages is %.0f ms, expected at most %d ms", totals.decodingCount, delay, maxSoundDelayMilliseconds)
		}
	}
}

// audienceTotals sums pageResults.
type audienceTotals struct {
	pageCount, decodingCount, deliveredBytes int
	owedCounts, missedCounts                 [media.KindCount]int
	sound                                    playbackFigures
}

func (totals *audienceTotals) addPage(page pageResult) {
	totals.pageCount++
	totals.deliveredBytes += page.DeliveredBytes
	for _, kind := range owedKinds {
		totals.owedCounts[kind] += page.OwedCounts[kind]
		for _, count := range page.MissedCounts[kind] {
			totals.missedCounts[kind] += count
		}
	}
	if !page.IsDecoding {
		return
	}
	totals.decodingCount++
	totals.sound.capturedSoundMilliseconds += page.CapturedSoundMilliseconds
	totals.sound.intactSoundMilliseconds += page.IntactSoundMilliseconds
	for delay, count := range page.SoundDelayCounts {
		totals.sound.soundDelays = append(totals.sound.soundDelays, slices.Repeat(delays{float64(delay)}, count)...)
	}
}

func (totals *audienceTotals) getOnTimeShare(kind media.Kind) float64 {
	return 1 - float64(totals.missedCounts[kind])/float64(totals.owedCounts[kind])
}

// getSoundDelay returns a quantile of the milliseconds from capture to the output, which is infinite without sound.
func (totals *audienceTotals) getSoundDelay(quantile float64) float64 {
	if len(totals.sound.soundDelays) == 0 {
		return math.Inf(1)
	}
	slices.Sort(totals.sound.soundDelays)
	return totals.sound.soundDelays.getQuantile(quantile)
}

func (totals *audienceTotals) String() string {
	text := fmt.Sprint(totals.pageCount, " pages")
	if totals.pageCount == 0 {
		return text
	}
	for _, kind := range owedKinds {
		text += fmt.Sprintf(", %v %.3f%%", kind, 100*totals.getOnTimeShare(kind))
	}
	return text + fmt.Sprintf(", sound of %d: %.3f%% intact, p50 %.0f p99 %.0f ms",
		totals.decodingCount, 100*totals.sound.getAudioShare(), totals.getSoundDelay(0.5), totals.getSoundDelay(0.99))
}
