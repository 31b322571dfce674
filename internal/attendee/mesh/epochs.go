package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
)

// epochReportInterval exceeds the time by which a superseded epoch's last manifests can follow its successor's first.
const epochReportInterval = time.Second

// highestEpoch is the highest epoch of one speaker that a manifest has announced.
type highestEpoch struct {
	speaker media.SpeakerID
	epoch   media.Epoch
	// evidence is that manifest, with its signature.
	evidence       []byte
	nextReportTime clock.Instant
}

// checkEpochs returns a manifest to the server if the servers announce a speaker below that manifest's epoch. They have then
// lost all knowledge of it, and the player would drop the speaker for the rest of the meeting.
func (receiver *mediaReceiver) checkEpochs(parsed *manifest.Manifest, encoded []byte) {
	for runIndex := range parsed.Runs {
		stream := parsed.Runs[runIndex].Stream
		index := slices.IndexFunc(receiver.epochs, func(known highestEpoch) bool { return known.speaker == stream.Speaker })
		if index < 0 {
			index, receiver.epochs = len(receiver.epochs), append(receiver.epochs, highestEpoch{speaker: stream.Speaker})
		}
		switch known := &receiver.epochs[index]; {
		case stream.Epoch > known.epoch:
			known.epoch, known.evidence, known.nextReportTime = stream.Epoch, encoded, receiver.now.Add(epochReportInterval)
		case stream.Epoch < known.epoch && receiver.now >= known.nextReportTime && receiver.suppliers.server != nil:
			known.nextReportTime = receiver.now.Add(epochReportInterval)
			peerlink.Send(receiver.sender, &receiver.suppliers.server.Link, wire.Manifest{Encoded: known.evidence})
		}
	}
}
