package ingest

import (
	"maps"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/server/backbone"
)

const (
	// keyFrameRetryInterval is the time between two requests while a channel awaits a key frame.
	keyFrameRetryInterval = 200 * time.Millisecond
	// lossRequestInterval bounds the key frames that one server's losses cost all attendees.
	lossRequestInterval = 2 * time.Second
	// cellRequestInterval bounds those for members that have new suppliers, or whose video the budget has interrupted. A key frame that
	// a loss has caused may have come too early for them.
	cellRequestInterval = time.Second
)

type keyFrameState struct {
	// arrivalTime is when the stream's last key frame began to arrive.
	arrivalTime                                               clock.Instant
	nextRequestTime, nextLossRequestTime, nextCellRequestTime clock.Instant
}

func (machine *Machine) getKeyFrameState(stream media.StreamID) *keyFrameState {
	state := machine.keyFrames[stream]
	if state == nil {
		maps.DeleteFunc(machine.keyFrames, func(other media.StreamID, _ *keyFrameState) bool { return machine.relay.GetCache(other) == nil })
		state = &keyFrameState{}
		machine.keyFrames[stream] = state
	}
	return state
}

func (machine *Machine) requestAwaitedKeyFrames(now clock.Instant) {
	if now.Sub(machine.gossip.joinTime) < joinRequestDelay && machine.isJoining(now, machine.findLayoutLeader(now)) {
		return
	}
	for stream := range machine.layout.GetAwaitedStreams(false) {
		if state := machine.getKeyFrameState(stream); now >= state.nextRequestTime {
			state.nextRequestTime = now.Add(keyFrameRetryInterval)
			machine.requestKeyFrame(now, stream)
		}
	}
}

// RequestKeyFrameForCell asks the speaker for a key frame of stream, at most once in cellRequestInterval.
func (machine *Machine) RequestKeyFrameForCell(now clock.Instant, stream media.StreamID) {
	if state := machine.getKeyFrameState(stream); now >= state.nextCellRequestTime {
		state.nextCellRequestTime = now.Add(cellRequestInterval)
		machine.requestKeyFrame(now, stream)
	}
}

func (machine *Machine) requestKeyFrameAfterLoss(now clock.Instant, stream media.StreamID) {
	if state := machine.getKeyFrameState(stream); now >= state.nextLossRequestTime {
		state.nextLossRequestTime = now.Add(lossRequestInterval)
		machine.requestKeyFrame(now, stream)
	}
}

// requestKeyFrame sends a request to the speaker, or to a server of the speaker's region.
func (machine *Machine) requestKeyFrame(now clock.Instant, stream media.StreamID) {
	if source := machine.relay.GetSource(stream.Speaker); source != nil && source.Region != machine.config.ID.Region {
		machine.buffer = media.AppendStreamID(append(machine.buffer[:0], keyFrameRequestType), stream)
		machine.sendToRegion(now, source.Region, machine.buffer)
		return
	}
	for _, speaker := range machine.connections {
		if speaker.claims.Speaker == stream.Speaker && speaker.ping.Epoch == stream.Epoch {
			machine.table.Send(speaker.link, machine.buildMessage(speakerwire.KeyFrameRequestType, []byte{byte(stream.Kind)}))
		}
	}
}

// handleKeyFrameRequest ignores a request that crossed a key frame on the link.
func (machine *Machine) handleKeyFrameRequest(now clock.Instant, peer *backbone.Peer, stream media.StreamID) {
	source := machine.relay.GetSource(stream.Speaker)
	if source == nil || source.Region != machine.config.ID.Region || source.Epoch != stream.Epoch {
		return
	}
	if now.Sub(machine.getKeyFrameState(stream).arrivalTime) > peer.Clock.GetSmoothedRoundTrip() {
		machine.requestKeyFrame(now, stream)
	}
}
