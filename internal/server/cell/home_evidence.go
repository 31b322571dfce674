package cell

import (
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/server/egress"
)

// maxHomeManifestAge spans the playout delay and the way to the cell.
const maxHomeManifestAge = 1500 * time.Millisecond

// checkHomeManifest takes a manifest that a client has returned. In a cell of the fallback region, a current one of the client's own
// region shows that only the link between the regions is down, so that both spend from one floor.
func (assigner *assigner) checkHomeManifest(attendee *client, parsed *manifest.Manifest, encoded []byte) {
	isCurrent := parsed.ClockID == assigner.region.ID && assigner.region.ToRegionTime(assigner.now).Sub(parsed.End).Abs() < maxHomeManifestAge
	signer := &assigner.servers[parsed.Signer]
	if !deployment.IsFallbackServer(assigner.config.Server.Index) || !isCurrent || signer.IsVacant ||
		!attendee.evidenceLimiter.ConsumeTokens(assigner.now, evidenceInterval, evidenceBurst*evidenceInterval) {
		return
	}
	if signed, signature := parsed.SplitSignature(encoded); assigner.env.Suite.VerifySignature(signer.SigningKey, signed, signature) {
		assigner.homeEvidenceExpiry = assigner.now.Add(egress.WindowDuration)
	}
}
