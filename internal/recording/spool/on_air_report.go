package spool

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// reportRepeatDuration is the time after a change of the recording.AirState for which every poll carries the report.
	reportRepeatDuration = 500 * time.Millisecond
	// delayedFrameTimeout bounds the time after a delayed on-air frame for which more of them are expected.
	delayedFrameTimeout = time.Second
)

// airReporter is the state of this start's recording.OnAirReport.
type airReporter struct {
	state  recording.AirState
	chunks ranges.Set
	// The state stays recording.AirOpen until delayedFrameDeadline.
	changeTime, delayedFrameDeadline clock.Instant
	// isPending is true from changeTime until requiredCopyCount servers have stored the state. durableServers has each.
	isPending      bool
	durableServers deployment.ServerSet
	// hasReadSpool is true once all files of earlier starts were read.
	hasReadSpool bool
	// backlogCount is the number of periods that reportBacklog has opened.
	backlogCount uint32
}

func (air *airReporter) setState(now clock.Instant, state recording.AirState) {
	if state != air.state {
		air.state = state
		air.markPending(now)
	}
}

func (air *airReporter) markPending(now clock.Instant) {
	air.changeTime, air.isPending, air.durableServers = now, true, 0
}

// updateEarlierReport makes the report pending once it has the earlier starts, and lets their files go once that is stored.
func (spool *Spool) updateEarlierReport(now clock.Instant) {
	air, queue := &spool.air, &spool.files
	if !air.hasReadSpool && !queue.hasUnreadFiles() {
		if air.hasReadSpool = true; queue.keepsEarlierFiles && len(spool.getEarlierChunks()) > 0 {
			air.markPending(now)
		}
	}
	if air.hasReadSpool && !air.isPending && len(queue.unreadableStarts) == 0 {
		queue.releaseEarlierFiles()
	}
}

func (queue *fileQueue) hasUnreadFiles() bool {
	return queue.isListing || queue.loadingMarkFileCount > 0 || slices.ContainsFunc(queue.files, (*file).isUnread)
}

func (source *file) isUnread() bool { return !source.isLoaded && source.unsavedCount == 0 }

func (spool *Spool) markReportDurable(server int, reply protocol.Acknowledgment) {
	if air := &spool.air; air.isPending && reply.IsReportDurable && reply.SendTime > air.changeTime {
		air.durableServers.Add(uint8(server))
		air.isPending = (air.durableServers & spool.getRegionServers(server)).CountServers() < min(requiredCopyCount, spool.countOwnServers())
	}
}

// reportChunk adds a chunk of this start to the report.
func (spool *Spool) reportChunk(now clock.Instant, chunk media.Chunk) {
	header, _, err := media.ParseBody(chunk.Body)
	isOnAir := err == nil && header.Mark == media.OnAir
	if isOnAir || chunk.Counter == 0 {
		spool.air.chunks.AddRange(ranges.Range{Stream: chunk.Stream, End: chunk.Counter + 1})
	}
	if !isOnAir {
		if chunk.Counter == 0 && spool.getNextAirState(now) == recording.AirEnded {
			spool.air.chunks.AddCounter(media.StreamID{Speaker: chunk.Stream.Speaker, Epoch: chunk.Stream.Epoch, Kind: recording.AfterEndKind}, uint32(chunk.Stream.Kind))
		}
		return
	}
	spool.air.setState(now, recording.AirOpen)
	if header.Repeat == media.Original {
		delay := min(time.Duration(header.SourceAge)*media.TimestampUnit, delayedFrameTimeout)
		spool.air.delayedFrameDeadline = max(spool.air.delayedFrameDeadline, now.Add(delay))
	}
}

// reportBacklog opens a period on air of which no chunk has been added, since all its frames are late.
func (spool *Spool) reportBacklog(now clock.Instant) {
	if air := &spool.air; air.state != recording.AirOpen && spool.config.GetBacklogEpoch != nil {
		if epoch := spool.config.GetBacklogEpoch(); epoch != 0 {
			air.backlogCount++
			air.chunks.AddRange(ranges.Range{Stream: media.StreamID{Speaker: spool.config.Speaker, Epoch: epoch, Kind: recording.BacklogKind}, End: air.backlogCount})
			air.setState(now, recording.AirOpen)
		}
	}
}

// getNextAirState returns the state of the next poll. Only an on-air chunk or a backlog changes it to recording.AirOpen. It stays so while
// a crash can lose such a chunk, so a spool that lacks a chunk of another report is damaged.
func (spool *Spool) getNextAirState(now clock.Instant) recording.AirState {
	if spool.config.GetAirState != nil && now >= spool.air.delayedFrameDeadline {
		state := spool.config.GetAirState()
		if state != recording.AirOpen && (spool.air.state != recording.AirOpen || !slices.ContainsFunc(spool.files.files, (*file).canLoseOnAirChunk)) {
			return state
		}
	}
	return spool.air.state
}

// takeOnAirReport returns the report of a poll that is sent now, or the zero value if none is due.
func (spool *Spool) takeOnAirReport(now clock.Instant) (report recording.OnAirReport) {
	air := &spool.air
	spool.reportBacklog(now)
	air.setState(now, spool.getNextAirState(now))
	isDue := now >= spool.savedReportTime || air.isPending || now.Sub(air.changeTime) < reportRepeatDuration || !air.hasReadSpool
	if spool.config.GetAirState == nil || !isDue {
		return report
	}
	report = recording.OnAirReport{State: air.state, Chunks: air.chunks, EarlierChunks: spool.getEarlierChunks()}
	if spool.config.HasEarlierLoss {
		report.EarlierChunks = spool.getLossMark()
	}
	if spool.files.hasUnreadFiles() {
		report.State, report.EarlierChunks = recording.AirOpen, spool.files.unreadableStarts.GetUnion(spool.files.getQueuedStartMarks())
		if air.isPending { // An answer to this poll does not confirm air.state.
			air.changeTime = now
		}
	}
	return report
}
