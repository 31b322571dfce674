package ingest

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/server/layout"
)

// relaySink is the machine as a backbone.Sink.
type relaySink Machine

func (sink *relaySink) RecordChunk(now clock.Instant, chunk media.Chunk) {
	sink.recording.AddChunk(now, chunk)
}

// HandleLowerEpoch tells the speaker's region of a higher epoch that has ended. Its servers have lost
// that knowledge, and the speaker must start a new epoch to be played here.
func (sink *relaySink) HandleLowerEpoch(now clock.Instant, speaker media.SpeakerID, region uint8) {
	machine := (*Machine)(sink)
	if source := machine.relay.GetSource(speaker); region != machine.config.ID.Region && now >= machine.nextEpochNoticeTime && !machine.isRunning(now, source) {
		machine.nextEpochNoticeTime = now.Add(presenceInterval)
		machine.buffer = media.AppendStreamID(append(machine.buffer[:0], endedEpochType), source.Caches[media.Audio].GetStream())
		machine.sendToRegion(now, region, machine.buffer)
	}
}

// HandleEndedEpoch takes an epoch that this server may have forgotten. A speaker's program with a lower one then starts a new epoch.
func (machine *Machine) HandleEndedEpoch(now clock.Instant, stream media.StreamID) {
	// The epoch is noted as old, so that its program does not count as running.
	machine.relay.NoteEpoch(now.Add(-layout.PresenceTimeout), stream.Speaker, stream.Epoch, machine.config.ID.Region)
}

// isRunning reports whether the program of source has given a recent sign.
func (machine *Machine) isRunning(now clock.Instant, source *backbone.Source) bool {
	return now.Sub(source.CreationTime) < layout.PresenceTimeout || machine.layout.GetActivity(now, source.Speaker, source.Epoch).IsPresent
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
	chunk.Mark = max(chunk.Mark, machine.getSourceGate(now, source).GetMark(chunk.Stream.Kind, chunk.CaptureTime))
	if chunk.Header.Language != media.OriginalLanguage {
		machine.handleInterpretedChunk(now, chunk)
		return
	}
	if channels := machine.layout.AddChunk(now, chunk); channels == 0 {
		machine.noteLiveChunk(now, chunk, 0)
	}
	if chunk.Stream.Kind == media.ThumbnailVideo {
		for _, speaker := range machine.connections {
			machine.sendThumbnail(now, speaker, chunk)
		}
	}
	if chunk.Stream.Kind != media.Audio {
		if chunk.Header.IsKey && chunk.Header.Index == 0 {
			machine.getKeyFrameState(chunk.Stream).arrivalTime = now
		}
		return
	}
	if chunk.Mark < media.Muted && chunk.Header.Level < media.SilentLevel {
		machine.sendToSpeakers(now, chunk, chunk.CaptureTime)
	}
	isForwarder := source.Region == machine.config.ID.Region && chunk.Route.Forwarder == machine.config.ID.Index
	if isForwarder && machine.layout.ClaimTurn(now, source.Speaker, machine.env.GetWallTime()) {
		machine.links.BroadcastHeartbeat(now, machine.links.GetPeers())
		machine.requestAwaitedKeyFrames(now)
	}
}

// publishChunk receives the layout's output.
func (machine *Machine) publishChunk(now clock.Instant, chunk *livechunk.Chunk, channels media.ChannelSet, captureTime clock.Instant) {
	if machine.isReady() && chunk.Mark == media.OnAir {
		machine.builder.AddPostponedChunk(chunk.Chunk, channels, machine.region.ToRegionTime(captureTime), captureTime.Sub(chunk.CaptureTime))
		machine.keepForRewind(chunk, channels, captureTime)
		machine.counters.PublishedChunkCount++
	}
	if channels != 0 {
		machine.noteLiveChunk(now, chunk, machine.layout.GetCurrentChannels(chunk))
	}
	if channels&media.MainChannel != 0 {
		machine.sendToSpeakers(now, chunk, captureTime)
	}
}
