package cell

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media/manifest"
)

func TestOnlyACurrentManifestOfTheOwnRegionShowsThatItRuns(t *testing.T) {
	homeKey, otherKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	signTime := clock.Instant(time.Hour)
	for name, testCase := range map[string]struct {
		key         ed25519.PrivateKey
		age         time.Duration
		serverIndex uint8
		expected    bool
	}{
		"current":            {homeKey, time.Second, deployment.FirstFallbackIndex, true},
		"old":                {homeKey, 2 * time.Second, deployment.FirstFallbackIndex, false},
		"other signer":       {otherKey, time.Second, deployment.FirstFallbackIndex, false},
		"cell of own region": {homeKey, time.Second, 0, false},
	} {
		shared := &cellState{now: signTime.Add(testCase.age), region: clock.Region{ID: 1}, servers: []deployment.Server{{SigningKey: homeKey.Public().(ed25519.PublicKey)}}}
		shared.env.Suite, shared.config.Server.Index = suite.Standard{}, testCase.serverIndex
		batch, own := manifest.NewBuilder(signTime, shared.env.Suite, testCase.key, 0, 1).SealBatches(signTime)[0], assigner{cellState: shared}
		if own.checkHomeManifest(&client{}, &batch.Manifest, batch.Encoded); (own.homeEvidenceExpiry != 0) != testCase.expected {
			t.Errorf("%s: the evidence expires at %v, expected evidence: %t", name, own.homeEvidenceExpiry, testCase.expected)
		}
	}
}
