package ingest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/server/backbone"
)

// peerClockInterval is the time between two readings of the other servers' clocks for the history.
const peerClockInterval = 100 * time.Millisecond

type historyState struct {
	// entryCount is the number of log entries that the history has.
	entryCount        int
	nextPeerClockTime clock.Instant
	// attendeeCounts is indexed by the shard of a cell.
	attendeeCounts []int
	// layoutStartTime is the gossipState.joinTime of the recorded turn.
	layoutStartTime clock.Instant
	// outageTime is when the server last was paused, or had no active speaker while it was not Available.
	outageTime clock.Instant
}

func (state *historyState) setAttendeeCount(shard, count int) {
	for len(state.attendeeCounts) <= shard {
		state.attendeeCounts = append(state.attendeeCounts, 0)
	}
	state.attendeeCounts[shard] = count
}

// noteLiveChunk gives the history the frame of chunk, which is the current picture of channels.
func (machine *Machine) noteLiveChunk(now clock.Instant, chunk *livechunk.Chunk, channels media.ChannelSet) {
	// Any chunk of a key frame can start a turn. A starting server does not know what is on air.
	if (chunk.Header.Index != 0 && !chunk.Header.IsKey) || !machine.isReady() {
		return
	}
	state, recorder := &machine.history, machine.recording.GetHistoryRecorder()
	recorder.NoteMessage(now, history.ClockID(history.GetSource(chunk.Stream)), clock.Instant(time.Duration(chunk.Header.GetLiveTimestamp())*media.TimestampUnit))
	if state.layoutStartTime != machine.gossip.joinTime {
		state.layoutStartTime = machine.gossip.joinTime
		recorder.InterruptTurn()
	}
	// The cells still count attendees that have left a paused or unavailable server.
	hasAudience := machine.availability.value != Unavailable && now.Sub(state.outageTime) >= joinDuration
	countAttendees := func(firstShard, endShard int) (attendeeCount int) {
		for shard := firstShard; hasAudience && shard < min(endShard, len(state.attendeeCounts)); shard++ {
			attendeeCount += state.attendeeCounts[shard]
		}
		return attendeeCount
	}
	recorder.SetAttendeeCount(countAttendees(0, len(state.attendeeCounts)))
	for _, guest := range machine.guests {
		recorder.SetGuestCount(guest.Region, countAttendees(machine.config.Deployment.GetShardRange(machine.config.ID, int(guest.Region))))
	}
	machine.recording.NoteLiveChunk(now, history.LiveChunk{
		Stream: chunk.Stream, Timestamp: chunk.Header.Timestamp, CaptureTime: chunk.CaptureTime, IsOnAir: chunk.Mark == media.OnAir, Channels: channels,
		LiveDelay: time.Duration(chunk.Header.LiveDelay) * media.TimestampUnit, IsBackdated: chunk.Header.GetSourceTimestamp() > chunk.Header.Timestamp,
	})
}

// updateHistory gives the recording the meeting's phase, the new entries of the control log, and the clock readings
// that date them.
func (machine *Machine) updateHistory(now clock.Instant) {
	if machine.isReady() {
		machine.recording.NotePhase(machine.snapshot.Phase)
	}
	state, recorder := &machine.history, machine.recording.GetHistoryRecorder()
	entries := machine.replica.GetEntriesFrom(state.entryCount)
	state.entryCount += len(entries)
	for _, entry := range entries {
		recorder.NoteLogEntry(now, entry.Stamp)
	}
	if len(entries) > 0 || now >= state.nextPeerClockTime {
		state.nextPeerClockTime = now.Add(peerClockInterval)
		machine.notePeerClocks(now)
	}
}

// notePeerClocks gives the history each reachable server's clock, and the time up to which this log has its commands.
func (machine *Machine) notePeerClocks(now clock.Instant) {
	recorder, isLogStored := machine.recording.GetHistoryRecorder(), !machine.replica.GetHealth().IsDiskFailing
	for _, peer := range machine.links.GetPeers() {
		offset, isKnown := peer.Clock.GetOffset(now)
		if !isKnown || !peer.IsReachable(now) {
			continue
		}
		recorder.NoteClock(now, history.Reading{
			Clock: history.GetServerClock(peer.GetIncarnation()), RemoteTime: now.Add(offset), LocalTime: now, ErrorBound: peer.Clock.GetErrorBound(now),
		})
		if isLogStored && machine.replica.IsSynchronized(now, peer.ID) {
			recorder.NoteLogMatch(now, peer.ID, peer.GetIncarnation(), peer.GetHeartbeatSendTime())
		}
	}
}

// noteSpeakerClock gives the history the reading in the speaker's latest ping.
func (machine *Machine) noteSpeakerClock(now clock.Instant, speaker *connection) {
	if reading := speaker.ping.Clock; reading.ServerTime != 0 {
		machine.recording.GetHistoryRecorder().NoteClock(now, history.Reading{
			Clock:      history.ClockID{Speaker: speaker.claims.Speaker, Epoch: speaker.ping.Epoch},
			RemoteTime: clock.Instant(reading.EpochTime), LocalTime: reading.ServerTime, ErrorBound: reading.ErrorBound,
		})
	}
}

// noteHeartbeatTime gives the history the send time of the heartbeat that has just arrived from peer.
func (machine *Machine) noteHeartbeatTime(now clock.Instant, peer *backbone.Peer) {
	machine.recording.GetHistoryRecorder().NoteMessage(now, history.GetServerClock(peer.GetIncarnation()), peer.GetHeartbeatSendTime())
}

// handleEpochLinks gives the history the links in body, and records that their offline epochs belong to the token's person.
func (machine *Machine) handleEpochLinks(now clock.Instant, speaker *connection, body []byte) (err error) {
	for reader := binenc.NewReader(body); reader.GetRemainingBytes() > 0; {
		link := epochlog.ReadLink(&reader)
		if err := reader.GetError(); err != nil {
			return fmt.Errorf("parse epoch links: %w", err)
		}
		if machine.recording.GetHistoryRecorder().NoteEpochLink(now, speaker.claims.Speaker, link) && link.Earlier.IsOffline() {
			err = errors.Join(err, machine.submitBinding(now, speaker, link.Earlier))
		}
	}
	return err
}

// isLostInRestore is store.Config.IsLostInRestore.
func (machine *Machine) isLostInRestore(id segment.MeetingID) bool {
	return machine.snapshot != nil && slices.ContainsFunc(machine.snapshot.Schedule.Meetings, func(meeting control.MeetingState) bool {
		return machine.config.Restore.CanHaveLost(meeting) && segment.GetMeetingID(meeting.Name) == id
	})
}
