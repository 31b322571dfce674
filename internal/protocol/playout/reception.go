package playout

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// Nothing is owed for startDelay after a start. Video is owed from the first picture, and at the latest
	// keyFrameTimeout later.
	startDelay, keyFrameTimeout = 2 * time.Second, 2 * time.Second
	// suspendThreshold is the time between two calls of Advance from which the machine counts as having been suspended.
	suspendThreshold = 2 * time.Second
)

// ForwardingPlayer is a player that may only send the frames on, and then does not know whether they are played.
type ForwardingPlayer interface {
	media.Player
	IsForwarding() bool
}

// receptionLog counts the frames played on time by the second of their capture, in region time. It does not
// count misses: only a server knows what was owed in a second from which nothing arrived.
type receptionLog struct {
	region      clock.Region
	lastAdvance clock.Instant
	isStarted   bool
	// seconds starts at firstSecond. Video is owed from videoSecond on.
	firstSecond, videoSecond int64
	seconds                  []wire.PlayedSecond
	// The last report, at the local time reportTime, held the seconds before reportedEnd.
	reportTime  clock.Instant
	reportedEnd int64
}

// setClock renumbers the seconds for a new region clock, so that those of a region's outage are still reported.
func (log *receptionLog) setClock(region clock.Region) {
	if region.ID != log.region.ID {
		shift := int64((region.Offset - log.region.Offset).Round(time.Second) / time.Second)
		log.firstSecond, log.videoSecond, log.reportTime = log.firstSecond+shift, log.videoSecond+shift, clock.Never
	}
	log.region = region
}

func (log *receptionLog) noteAdvance(now clock.Instant) {
	if !log.isStarted || now.Sub(log.lastAdvance) > suspendThreshold {
		log.isStarted, log.seconds, log.reportTime = true, log.seconds[:0], clock.Never
		log.firstSecond = log.region.ToRegionTime(now.Add(startDelay)).GetSecond() + 1
		log.videoSecond = log.firstSecond + int64(keyFrameTimeout/time.Second)
	}
	log.lastAdvance = now
}

// extendTo adds the seconds before end, and drops the oldest ones that no report can hold.
func (log *receptionLog) extendTo(end int64) {
	log.dropBefore(end - wire.MaxReceptionSeconds)
	for log.firstSecond+int64(len(log.seconds)) < end {
		log.seconds = append(log.seconds, wire.PlayedSecond{})
	}
}

func (log *receptionLog) dropBefore(second int64) {
	if second > log.firstSecond {
		log.seconds = slices.Delete(log.seconds, 0, int(min(second-log.firstSecond, int64(len(log.seconds)))))
		log.firstSecond = second
	}
}

// addFrame counts an audio chunk or a frame of the active speaker's picture. captureTime is in region time.
func (log *receptionLog) addFrame(kind media.Kind, captureTime clock.Instant) {
	second := captureTime.GetSecond()
	if kind != media.Audio {
		log.videoSecond = min(log.videoSecond, second+1)
	}
	if second < log.firstSecond {
		return
	}
	log.extendTo(second + 1)
	switch played := &log.seconds[second-log.firstSecond]; kind {
	case media.Audio:
		played.AudioCount++
	case media.MainVideo:
		played.MainCount++
	case media.MiddleVideo:
		played.MiddleCount++
	case media.ThumbnailVideo, media.ScreenThumbnail:
		played.ReducedCount++
	}
}

// countReception counts playout.frame, which starts with entry and was played on time.
func (playout *Playout) countReception(entry *store.Entry) {
	kind := playout.frame.Stream.Kind
	if playout.frame.Header.Language != media.OriginalLanguage {
		return // Servers compare the counts with the programme.
	}
	if !playout.isFrameDiscarded && (playout.bufferingPlayer == nil || !playout.bufferingPlayer.TakeLoss(kind)) {
		playout.reception.addFrame(kind, entry.CaptureTime)
	}
}

// GetReception returns the seconds whose deadline has passed and that ConfirmReception has not removed, for a report
// at now. The result is valid until the next call of any method.
func (playout *Playout) GetReception(now clock.Instant) wire.Reception {
	log := &playout.reception
	log.noteAdvance(now)
	end := log.region.ToRegionTime(now.Add(-OnTimeLimit)).GetSecond()
	if log.region.ID == 0 || end <= log.firstSecond {
		return wire.Reception{}
	}
	log.extendTo(end)
	log.reportTime, log.reportedEnd = now, end
	seconds := log.seconds[:end-log.firstSecond]
	for index := range seconds {
		seconds[index].IsStarting = log.firstSecond+int64(index) < log.videoSecond
	}
	forwarder, canForward := playout.player.(ForwardingPlayer)
	return wire.Reception{ClockID: log.region.ID, FirstSecond: log.firstSecond, Seconds: seconds, IsForwarded: canForward && forwarder.IsForwarding()}
}

// ConfirmReception tells that a cell has received the result of the last GetReception, if that was called at reportTime.
func (playout *Playout) ConfirmReception(reportTime clock.Instant) {
	if log := &playout.reception; reportTime == log.reportTime {
		log.dropBefore(log.reportedEnd)
	}
}

// DiscardFrame tells, from inside Player.PlayFrame, that the frame does not reach the attendee. It is then
// missing from the reception.
func (playout *Playout) DiscardFrame() { playout.isFrameDiscarded = true }
