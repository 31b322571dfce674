package studio

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
)

const (
	// firstMediaTime keeps media times positive although a track starts before the first one, or a codec adds priming samples.
	firstMediaTime = time.Minute
	// minTimestampGap is the least gap in the timestamps of all tracks that can make up for an earlier stop of the encoder's clock.
	minTimestampGap = 500 * time.Millisecond
	// maxBoundCount limits each list of a timeline. Discarding the oldest bound only widens a span.
	maxBoundCount = 1 << 14
	// transcodingDelay is the usual time from an audio sample's arrival to that of its Opus packet.
	transcodingDelay = 50 * time.Millisecond
	// maxReorderDelay limits the part of the playout time that waits for B-frames.
	maxReorderDelay = 500 * time.Millisecond
	// maxReorderCount is by how many frame intervals H.264 can send a picture ahead.
	maxReorderCount = 17
	// maxMuxingDelay limits timeline.muxingDelay.
	maxMuxingDelay = time.Second
	// maxBackdating is how long before its connection a frame can be placed in the recording.
	maxBackdating = time.Minute
)

// timeline dates the media of one connection where it enters the agent. It is safe for concurrent use.
//
// It converts the encoder's timestamps to media times, which all tracks share and which never restart. An offset is a local
// time minus a media time. The least offset of any arrival gives the earliest capture time, so no late arrival raises that.
// The least offset of a frame and its successors gives the latest one, since an encoder's clock can stop but does not run fast.
//
// Only the earliest time counts a picture from its presentation time. A live source has captured it by then, and so holds its
// audio back by the reordering, but a file is sent by decoding times. Both deliver the same packets.
// For that reason too, audio lowers the latest time of other frames only to the least offset of the pictures. While the video of
// a file pauses, ffmpeg sends its audio ahead.
type timeline struct {
	connectTime clock.Instant
	// isFile is true if the encoder has declared a file, whose lead is no queue of earlier captures.
	isFile bool

	mutex  sync.Mutex
	tracks [trackCount]trackTimes
	// newestTime is the greatest decoding time, or 0. It was reached at arrivalTime.
	newestTime  time.Duration
	arrivalTime clock.Instant
	// newestPictureTime is the greatest presentation time of a picture, or 0.
	newestPictureTime time.Duration
	// lossTime is the media time from which data was first lost since the last picture arrived, or 0.
	lossTime time.Duration
	// pendingPictureTimes has the presentation times of the pictures that the transcoder has yet to output, in ascending order.
	pendingPictureTimes []time.Duration
	// minOffset is the least offset, raised by the possible drift up to arrivalTime.
	minOffset time.Duration
	drift     rtpinput.DriftAllowance
	pace      arrivalPace
	// minSendOffset is minOffset by decoding times, which a longer run of B-frames does not lower. fall is the total by which it has fallen.
	minSendOffset, fall time.Duration
	initialQueue        rtpinput.InitialQueue
	// minPictureOffset is minSendOffset of the video alone, once that has started.
	minPictureOffset time.Duration
	// earlyAudio has the end and the offset of each audio packet below minPictureOffset, in order. No earlier content arrived later.
	earlyAudio []offsetBound
	// bounds is sorted by media time. The offset of each is the least, by decoding times, of the packets from its media time to the next gap.
	bounds []offsetBound
	// gapStart is the media time at which the last gap of over minTimestampGap began.
	gapStart time.Duration
	// transportDelay is that of the last packet.
	transportDelay time.Duration
	// muxingDelay is how much audio a muxer can hold back from a burst: the packet that it fills, and one in its output buffer.
	// Audio is also behind a reordered picture by its presentation offset.
	muxingDelay, maxPresentationOffset time.Duration
}

type trackTimes struct {
	// shift is the media time minus the encoder's timestamp. previousShift is that of the packet before the last.
	shift, previousShift time.Duration
	// arrivalTime and lastDuration are those of the last packet.
	arrivalTime  clock.Instant
	lastDuration time.Duration
	// lastTime is the decoding time of the last packet, or 0. lastInterval is its distance from the one before, or 0.
	lastTime, lastInterval time.Duration
}

type offsetBound struct{ mediaTime, offset time.Duration }

// addPacket converts the decodingTime of packet to a media time. The transport has delayed it by transportDelay until now.
func (line *timeline) addPacket(now clock.Instant, transportDelay time.Duration, packet *inputPacket) {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	if packet.isConfig || packet.isContinuation {
		packet.decodingTime = cmp.Or(line.tracks[packet.kind].lastTime, line.newestTime, firstMediaTime)
		return
	}
	arrivalTime, track := now.Add(-transportDelay-packet.age), &line.tracks[packet.kind]
	track.shift, track.previousShift = line.selectShift(arrivalTime, packet), track.shift
	if track.arrivalTime, track.lastDuration = arrivalTime, packet.duration; track.lastTime == 0 {
		track.previousShift = track.shift
	}
	packet.decodingTime += track.shift
	if packet.followsLoss {
		line.lossTime = cmp.Or(line.lossTime, track.lastTime) // That is 0 at a track's first packet, which follows no loss.
	}
	presentationOffset := packet.presentationOffset
	if packet.kind == videoTrack {
		line.addPictureTime(packet.decodingTime + presentationOffset)
		// A file is sent by decoding times, so the first pictures after a pause in its video arrive before that pause.
		if presentationOffset > max(maxReorderDelay, maxReorderCount*(packet.decodingTime-cmp.Or(track.lastTime, packet.decodingTime))) {
			presentationOffset = 0
		}
	}
	endTime := packet.decodingTime + presentationOffset + packet.duration
	offset := time.Duration(arrivalTime) - endTime
	reorderLead := max(presentationOffset, 0)
	sendOffset := offset + reorderLead
	if line.newestTime == 0 {
		line.minOffset, line.minSendOffset = offset, sendOffset
	}
	drift := line.drift.AddArrival(arrivalTime, sendOffset-line.minSendOffset)
	line.fall += max(line.minSendOffset-sendOffset, 0)
	line.minOffset, line.minSendOffset = min(line.minOffset+drift, offset), min(line.minSendOffset+drift, sendOffset)
	if !line.isFile {
		line.initialQueue.AddArrival(now, line.fall, sendOffset-line.minSendOffset, startHoldTimeout)
	}
	line.pace.addOffset(arrivalTime, line.minOffset)
	if count := len(line.bounds); count > 0 && packet.decodingTime-line.bounds[count-1].mediaTime > minTimestampGap {
		line.gapStart = line.bounds[count-1].mediaTime
	}
	line.minPictureOffset += drift
	line.addSendOffset(packet.kind, offsetBound{endTime - reorderLead, sendOffset})
	track.lastInterval = packet.decodingTime - cmp.Or(track.lastTime, packet.decodingTime)
	track.lastTime, line.newestTime, line.arrivalTime = packet.decodingTime, max(line.newestTime, packet.decodingTime), max(line.arrivalTime, arrivalTime)
	line.transportDelay, line.maxPresentationOffset = transportDelay, max(line.maxPresentationOffset, min(presentationOffset, maxSteadyDelay))
	line.muxingDelay = max(line.muxingDelay, min(2*packet.duration, maxMuxingDelay))
}

func (line *timeline) addPictureTime(mediaTime time.Duration) {
	line.newestPictureTime, line.lossTime = max(line.newestPictureTime, mediaTime), 0
	if index, _ := slices.BinarySearch(line.pendingPictureTimes, mediaTime); len(line.pendingPictureTimes) < maxBoundCount {
		line.pendingPictureTimes = slices.Insert(line.pendingPictureTimes, index, mediaTime)
	}
}

// findPendingPicture discards the pictures before startTime, and returns the presentation time of the next one, or 0.
func (line *timeline) findPendingPicture(startTime time.Duration) time.Duration {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	index, _ := slices.BinarySearch(line.pendingPictureTimes, startTime)
	if line.pendingPictureTimes = line.pendingPictureTimes[index:]; len(line.pendingPictureTimes) == 0 {
		return 0
	}
	return line.pendingPictureTimes[0]
}

// addSendOffset must precede the update of the track's lastTime.
func (line *timeline) addSendOffset(kind trackKind, added offsetBound) {
	switch hasPicture := line.tracks[videoTrack].lastTime != 0; {
	case kind == videoTrack && (!hasPicture || added.offset < line.minPictureOffset):
		line.minPictureOffset = added.offset
	case hasPicture && added.offset < line.minPictureOffset:
		line.earlyAudio = append(line.earlyAudio[max(len(line.earlyAudio)-maxBoundCount+1, 0):], added)
		added.offset = line.minPictureOffset
	}
	line.addBound(added)
}

func findBound(bounds []offsetBound, mediaTime time.Duration) int {
	index, _ := slices.BinarySearchFunc(bounds, mediaTime, func(bound offsetBound, target time.Duration) int { return cmp.Compare(bound.mediaTime, target) })
	return index
}

func (line *timeline) addBound(added offsetBound) {
	end := findBound(line.bounds, added.mediaTime)
	if end < len(line.bounds) && line.bounds[end].offset <= added.offset {
		return
	}
	start := end
	for start > 0 && line.bounds[start-1].offset >= added.offset && line.bounds[start-1].mediaTime > line.gapStart {
		start--
	}
	line.bounds = slices.Replace(line.bounds, start, end, added)
	line.bounds = line.bounds[max(len(line.bounds)-maxBoundCount, 0):]
}

// getSourceSpan returns the earliest and the latest time at which the content at mediaTime can have been captured.
func (line *timeline) getSourceSpan(mediaTime time.Duration) (earliest, latest clock.Instant) {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	latest = line.arrivalTime
	if index := findBound(line.bounds, mediaTime); index < len(line.bounds) {
		latest = clock.Instant(mediaTime + line.bounds[index].offset)
	}
	if index := findBound(line.earlyAudio, mediaTime); index < len(line.earlyAudio) {
		latest = min(latest, clock.Instant(line.earlyAudio[index].mediaTime+line.earlyAudio[index].offset))
	}
	// 0 is not a time.
	return max(min(clock.Instant(mediaTime+line.minOffset), latest), 1), max(latest, 1)
}

// getPlayoutTime returns when the frame at mediaTime would have left a transcoder without a backlog.
func (line *timeline) getPlayoutTime(mediaTime time.Duration) clock.Instant {
	earliest, latest := line.getSourceSpan(mediaTime)
	latest = max(latest.Add(-line.getMuxerJitter()), earliest)
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return max(latest.Add(line.transportDelay+min(line.maxPresentationOffset, maxReorderDelay)+transcodingDelay), line.connectTime.Add(-maxBackdating))
}

// getMuxerJitter returns the lateness that the encoder's muxer explains, and that thus is no stop of its clock.
func (line *timeline) getMuxerJitter() time.Duration {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.muxingDelay + line.maxPresentationOffset
}

// getStartHold returns the least time from now for which no frame may be published, or 0.
func (line *timeline) getStartHold(now clock.Instant) time.Duration {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return max(line.pace.holdEnd.Add(line.transportDelay).Sub(now), 0)
}

func (line *timeline) getInitialQueue() rtpinput.InitialQueue {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.initialQueue
}

func (line *timeline) getNewestPictureTime() time.Duration {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.newestPictureTime
}

func (line *timeline) getLossTime() time.Duration {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.lossTime
}

// getLastTime returns the decoding time of the last packet of kind, or 0.
func (line *timeline) getLastTime(kind trackKind) time.Duration {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.tracks[kind].lastTime
}

// getLastInterval returns the distance of the last two packets of kind, or 0.
func (line *timeline) getLastInterval(kind trackKind) time.Duration {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.tracks[kind].lastInterval
}
