package auth

import (
	"crypto/ed25519"
	"fmt"
	"io"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/deployment"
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
			keys.Servers[regionIndex] = append(keys.Servers[regionIndex], GenerateServerKeys(primitives, entropy, &region.Servers[serverIndex]))
		}
	}
	return keys
}

// GenerateServerKeys draws one server's keys from entropy, and stores their public halves in target.
func GenerateServerKeys(primitives suite.Suite, entropy io.Reader, target *deployment.Server) (secrets deployment.ServerSecrets) {
	keypair := suite.GenerateKeypair(primitives, entropy)
	target.StaticKey, secrets.StaticKey = keypair.Public, keypair.Private
	target.SigningKey, secrets.SigningKey = generateSigningKey(entropy)
	return secrets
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
