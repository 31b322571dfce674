package export_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// The second epoch starts 25 ms into the first one's last packet, which lasts 60 ms.
func TestEveryAudioPacketOfTwoOverlappingEpochsIsInAFile(t *testing.T) {
	t.Parallel()
	const packetCount = 10
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	for epoch, part := range []struct {
		startTime, packetDuration time.Duration
		frameDuration             string
	}{{0, 60 * time.Millisecond, "60"}, {565 * time.Millisecond, 20 * time.Millisecond, "20"}} {
		for index, payload := range encodePackets(t, "anoisesrc=sample_rate=48000", "-c:a", "libopus", "-frame_duration", part.frameDuration)[:packetCount] {
			offset := time.Duration(index) * part.packetDuration
			live := history.LiveChunk{Stream: media.StreamID{Speaker: 1, Epoch: media.Epoch(epoch)}, Timestamp: uint32(offset / media.TimestampUnit), IsOnAir: true}
			writer.addFrame(part.startTime+offset, live, media.Frame{Kind: media.Audio, Codec: media.Opus, Payload: payload})
		}
		writer.flushNotes(part.startTime + packetCount*part.packetDuration)
	}
	directory, summary := writer.exportFiles(export.Options{})
	var checksums []string
	for _, file := range summary.Files[1:] {
		checksums = append(checksums, listPackets(t, directory, file.Path, "0:a")...)
	}
	bug := knownbug.ExpectFailure(t, "J-13", `^the speaker's files have 19 distinct audio packets, expected at least 20$`)
	if count := len(slices.Compact(slices.Sorted(slices.Values(checksums)))); count < 2*packetCount {
		bug.Errorf("the speaker's files have %d distinct audio packets, expected at least %d", count, 2*packetCount)
	}
}
