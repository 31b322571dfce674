package ingest

import (
	"example.com/meshrelay/internal/backbone"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/livechunk"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/store"
)

// relaySink is the machine as a backbone.Sink.
type relaySink Machine

func (sink *relaySink) RecordChunk(now clock.Instant, chunk media.Chunk) {
	sink.recording.AddChunk(now, chunk)
}

func (sink *relaySink) IsStreamNeeded(stream media.StreamID) bool {
	return stream.Kind == media.Audio || sink.layout.IsStreamShown(stream)
}

func (sink *relaySink) HandleLoss(now clock.Instant, source *backbone.Source, kind media.Kind) {
	if kind != media.Audio {
		(*Machine)(sink).requestKeyFrameAfterLoss(now, source.Caches[kind].GetStream())
	}
}

func (sink *relaySink) HandleChunk(now clock.Instant, source *backbone.Source, chunk *livechunk.Chunk) {
	machine := (*Machine)(sink)
	channels, isPermitted := machine.layout.AddChunk(now, chunk)
	if chunk.Header.Index == 0 && machine.isReady() { // A starting server does not know what is on air.
		machine.recording.NoteLiveChunk(now, store.LiveChunk{
			Stream: chunk.Stream, Timestamp: chunk.Header.Timestamp, CaptureTime: chunk.CaptureTime, IsOnAir: isPermitted && machine.isOnAir(chunk), Channels: channels,
		})
	}
	if chunk.Stream.Kind != media.Audio {
		if chunk.Header.IsKey && chunk.Header.Index == 0 {
			machine.getKeyFrameState(chunk.Stream).arrivalTime = now
		}
		return
	}
	if state := machine.snapshot.GetSpeaker(source.Speaker); (!state.IsOnStage || !state.IsMuted) && chunk.Header.Level < media.SilentLevel {
		machine.sendToSpeakers(now, chunk, chunk.CaptureTime)
	}
	isForwarder := source.Region == machine.config.ID.Region && chunk.Route.Forwarder == machine.config.ID.Index
	if isForwarder && machine.layout.ClaimTurn(now, source.Speaker, machine.env.GetWallTime()) {
		machine.links.BroadcastHeartbeat(now, machine.links.GetPeers())
		machine.requestAwaitedKeyFrames(now)
	}
}

func (machine *Machine) isOnAir(chunk *livechunk.Chunk) bool {
	return machine.snapshot.Phase == control.Live && chunk.CaptureTime >= machine.liveTime
}

// publishChunk receives the layout's output.
func (machine *Machine) publishChunk(now clock.Instant, chunk *livechunk.Chunk, channels media.ChannelSet, captureTime clock.Instant) {
	if machine.isReady() && machine.isOnAir(chunk) {
		machine.builder.AddChunk(chunk.Chunk, channels, machine.region.ToRegionTime(captureTime))
		machine.counters.PublishedChunkCount++
	}
	if channels&media.MainChannel != 0 {
		machine.sendToSpeakers(now, chunk, captureTime)
	}
}
