package cell

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// A client may have one signature verified in evidenceInterval, after a burst of evidenceBurst.
const evidenceInterval, evidenceBurst = time.Second, 4

var errForgedManifest = errors.New("returned manifest has no valid signature")

// handleReturnedManifest takes an attendee's evidence that a speaker once had a higher epoch than the one that is published. Only
// a server's signature counts, since each new epoch interrupts the speaker for everybody.
func (cell *Cell) handleReturnedManifest(attendee *client, body []byte) error {
	var parsed manifest.Manifest
	message, err := wire.ParseManifest(body)
	if err == nil {
		err = manifest.Parse(message.Encoded, &parsed)
	}
	if err != nil {
		return err
	}
	if parsed.IsExcerpt {
		return errForgedManifest
	}
	servers := cell.servers
	if int(parsed.Signer) >= len(servers) {
		return fmt.Errorf("returned manifest has signer %d, expected below %d", parsed.Signer, len(servers))
	}
	cell.assigner.checkHomeManifest(attendee, &parsed, message.Encoded)
	if !parsed.Interpretation.Verify(cell.env.Suite) || parsed.AddLanguageRuns(^media.LanguageSet(0)) != nil {
		return errForgedManifest
	}
	parsed.Runs = slices.DeleteFunc(parsed.Runs, func(run manifest.Run) bool {
		return !cell.rescuer.languages.isPublishedBelow(run.Stream) && !slices.ContainsFunc(cell.store.Tracks, func(track store.Track) bool {
			return track.Stream.Speaker == run.Stream.Speaker && track.Stream.Epoch < run.Stream.Epoch
		})
	})
	if len(parsed.Runs) == 0 || cell.config.PublishEndedEpoch == nil ||
		!attendee.evidenceLimiter.ConsumeTokens(cell.now, evidenceInterval, evidenceBurst*evidenceInterval) {
		return nil
	}
	signed, signature := parsed.SplitSignature(message.Encoded)
	if _, isValid := deployment.FindSigner(cell.env.Suite.VerifySignature, servers, parsed.Signer, signed, signature); !isValid {
		return errForgedManifest
	}
	for index := range parsed.Runs {
		cell.config.PublishEndedEpoch(parsed.Runs[index].Stream)
	}
	return nil
}
