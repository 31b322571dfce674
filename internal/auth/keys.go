package auth

import (
	"crypto/ed25519"
	"fmt"
	"io"

	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/suite"
)

// DeploymentKeys holds the private keys of a deployment.
type DeploymentKeys struct {
	// AuthorityKey signs tokens.
	AuthorityKey ed25519.PrivateKey
	// Servers is indexed by region, then by server.
	Servers [][]deployment.ServerSecrets
}

// GenerateDeploymentKeys draws the authority key and each server's keys from entropy, and stores
// their public halves in target, whose regions and servers must already be listed. Equal entropy
// gives equal keys. It panics if entropy fails.
func GenerateDeploymentKeys(primitives suite.Suite, entropy io.Reader, target *deployment.Deployment) DeploymentKeys {
	keys := DeploymentKeys{Servers: make([][]deployment.ServerSecrets, len(target.Regions))}
	target.AuthorityKey, keys.AuthorityKey = generateSigningKey(entropy)
	for regionIndex, region := range target.Regions {
		for serverIndex := range region.Servers {
			server, keypair := &region.Servers[serverIndex], session.GenerateKeypair(primitives, entropy)
			secrets := deployment.ServerSecrets{StaticKey: keypair.Private}
			server.StaticKey = keypair.Public
			server.SigningKey, secrets.SigningKey = generateSigningKey(entropy)
			keys.Servers[regionIndex] = append(keys.Servers[regionIndex], secrets)
		}
	}
	return keys
}

func generateSigningKey(entropy io.Reader) (ed25519.PublicKey, ed25519.PrivateKey) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(entropy, seed); err != nil {
		panic(fmt.Errorf("generate signing key: %w", err))
	}
	private := ed25519.NewKeyFromSeed(seed)
	public, _ := private.Public().(ed25519.PublicKey)
	return public, private
}
