package misbehavior

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	messageHeaderBytes = 2
	overreportFactor   = 1000
	// maxRecentKeyCount is about as many requests as fit one packet.
	maxRecentKeyCount = 190
	// greedyManifestSpan is about as far back as a server holds manifests.
	greedyManifestSpan clock.Instant = 500e6
)

// recentMedia is what a greedy attendee can ask for: everything that recent manifests announced.
type recentMedia struct {
	parsed      manifest.Manifest
	manifestEnd clock.Instant
	keys        []media.ChunkKey
}

func (recent *recentMedia) notePacket(plaintext []byte) {
	reader := wire.NewPacketReader(plaintext)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		message, err := wire.ParseManifest(body)
		if messageType != wire.ManifestType || err != nil || manifest.Parse(message.Encoded, &recent.parsed) != nil || recent.parsed.End <= recent.manifestEnd {
			continue
		}
		recent.manifestEnd = recent.parsed.End
		for _, run := range recent.parsed.Runs {
			for index := 0; run.Stream.Kind != media.Audio && index < run.GetChunkCount(); index++ {
				recent.keys = append(recent.keys, media.NewChunkKey(run.Stream, run.FirstCounter).AddOffset(index))
			}
		}
		recent.keys = recent.keys[max(len(recent.keys)-maxRecentKeyCount, 0):]
	}
}

// appendRequests fills a packet with requests for all stripes, recent manifests and recent chunks.
func (recent *recentMedia) appendRequests(plaintext []byte) []byte {
	appendIfFits := func(message wire.Message) {
		if extended := message.AppendTo(plaintext); len(extended) <= session.MaxPlaintextBytes {
			plaintext = extended
		}
	}
	if recent.manifestEnd == 0 {
		return plaintext
	}
	appendIfFits(wire.Demand{Stripes: 0xffff, Since: recent.manifestEnd})
	appendIfFits(wire.ManifestRequest{Start: recent.manifestEnd - greedyManifestSpan, End: recent.manifestEnd})
	for index := range recent.keys {
		appendIfFits(wire.ChunkRequest{Key: recent.keys[len(recent.keys)-1-index]})
	}
	return plaintext
}

// rewritePlaintext returns what the attendee sends instead of rewriter.plaintext.
func (rewriter *Rewriter) rewritePlaintext(isToServer bool) []byte {
	original, mode := rewriter.plaintext, rewriter.mode
	start := min(wire.PacketHeaderBytes, len(original))
	output := append(rewriter.rewritten[:0], original[:start]...)
	reader := wire.NewPacketReader(original)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		end := start + messageHeaderBytes + len(body)
		isMedia := messageType == wire.ChunkType || messageType == wire.ManifestType || rewindwire.IsChunk(messageType, body)
		switch {
		case mode == scenario.MisbehaviorWithhold && isMedia:
		case mode == scenario.MisbehaviorCorrupt && isMedia:
			output = append(output, original[start:end]...)
			corruptMedia(messageType, output[len(output)-len(body):])
		case mode == Overreport && messageType == wire.ReportType:
			report, _ := wire.ParseReport(body)
			report.DeliveredBytes *= overreportFactor
			output = report.AppendTo(output)
		default:
			output = append(output, original[start:end]...)
		}
		start = end
	}
	if mode == scenario.MisbehaviorGreedy && isToServer {
		output = rewriter.recent.appendRequests(output)
	}
	rewriter.rewritten = output
	return output
}

// corruptMedia alters the last byte of a chunk's payload, or the last signed byte of a manifest.
func corruptMedia(messageType wire.Type, body []byte) {
	index := len(body) - 1
	if messageType == wire.ManifestType {
		index -= suite.SignatureBytes
	}
	if index >= 0 {
		body[index] ^= 0x55
	}
}
