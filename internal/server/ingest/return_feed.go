package ingest

import (
	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

func (speaker *connection) hasReturnFeed(now clock.Instant) bool {
	return speaker.ping.HasPlayer && !speaker.isReturned && speaker.ping.IsForwarder && now.Sub(speaker.pingTime) < forwarderTimeout
}

// sendThumbnail sends a chunk of a thumbnail, which can be from backstage, if the return feed of speaker has it.
func (machine *Machine) sendThumbnail(now clock.Instant, speaker *connection, chunk *livechunk.Chunk) {
	maxCount := min(int(speaker.ping.ThumbnailCount), speakerwire.MaxThumbnailCount)
	if maxCount == 0 || speaker.isInterpreter() || !speaker.hasReturnFeed(now) || speaker.claims.Speaker == chunk.Stream.Speaker {
		return
	}
	if index, isAdmitted := machine.layout.AdmitReturnThumbnail(now, &speaker.returnFeed, chunk.Stream.Speaker, maxCount); isAdmitted {
		machine.buffer = livechunk.AppendChunk(append(machine.buffer[:0], speakerwire.ThumbnailType, byte(index)), chunk, 0)
		machine.table.Send(speaker.link, machine.buffer)
	}
}

// sendToSpeakers sends chunk to the other speakers for whom this server is the forwarder.
func (machine *Machine) sendToSpeakers(now clock.Instant, chunk *livechunk.Chunk, captureTime clock.Instant) {
	for _, speaker := range machine.connections {
		if speaker.hasReturnFeed(now) {
			machine.sendToSpeaker(now, speaker, chunk, captureTime)
		}
	}
}

func (machine *Machine) sendToSpeaker(now clock.Instant, speaker *connection, chunk *livechunk.Chunk, captureTime clock.Instant) {
	if speaker.claims.Speaker == chunk.Stream.Speaker || speaker.isInterpreter() && chunk.Mark != media.OnAir {
		return
	}
	isAdmitted := !speaker.ping.DeclinesVideo
	if chunk.Stream.Kind == media.Audio {
		isAdmitted = machine.layout.AdmitReturnAudio(now, &speaker.returnFeed, chunk.Stream.Speaker, speaker.ping.DeclinesVideo)
	}
	if isAdmitted {
		machine.buffer = livechunk.AppendChunk(append(machine.buffer[:0], speakerwire.ChunkType), chunk, captureTime.Sub(chunk.CaptureTime))
		machine.table.Send(speaker.link, machine.buffer)
	}
}

// handleSpeakerRequest resends thumbnails and shown video. The answers count against the speaker's own rate limit.
func (machine *Machine) handleSpeakerRequest(now clock.Instant, speaker *connection, body []byte) error {
	reader := binenc.NewReader(body)
	gaps, err := livechunk.ReadRange(&reader)
	if err != nil {
		return err
	}
	cache, isThumbnail := machine.relay.GetCache(gaps.Stream), gaps.Stream.Kind == media.ThumbnailVideo
	if cache == nil || !isThumbnail && !machine.layout.IsStreamShown(gaps.Stream) {
		return nil
	}
	for chunk := range cache.GetChunks(gaps.FirstCounter, gaps.FirstCounter+uint32(gaps.Count)) {
		if chunk.IsExpired(now) || !speaker.limits[media.MainVideo].ConsumeBytes(now, len(chunk.Body)) {
			continue
		}
		if isThumbnail {
			machine.sendThumbnail(now, speaker, chunk)
		}
		if !isThumbnail || machine.layout.GetCurrentChannels(chunk)&media.MainChannel != 0 {
			machine.sendToSpeaker(now, speaker, chunk, chunk.CaptureTime)
		}
	}
	return nil
}
