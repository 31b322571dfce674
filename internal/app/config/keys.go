package config

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"os"
	"runtime"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/deployment"
)

// key is an X25519 key, an Ed25519 public key or an Ed25519 seed. Its text form is base64.
type key [32]byte

// MarshalText implements encoding.TextMarshaler.
func (value key) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, value[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. Its error omits the text, which may be secret.
func (value *key) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(value) {
		return fmt.Errorf("key of %d characters is invalid, expected 32 bytes in base64 (44 characters)", len(text))
	}
	*value = key(decoded)
	return nil
}

func checkKey(keyPath string, value key) error {
	if value == (key{}) {
		return newKeyError(keyPath, "is missing, expected the key that `meshrelay init` wrote")
	}
	return nil
}

const authorityKeyHeader = "Secret. Whoever has this file can issue tokens of every role."

type authorityKeyFile struct {
	fileHeader   `yaml:",inline"`
	AuthorityKey key `yaml:"authority_private_key" comment:"Ed25519 seed that signs tokens."`
}

type serverKeyFile struct {
	fileHeader `yaml:",inline"`
	StaticKey  key `yaml:"static_private_key" comment:"X25519 key of the handshake."`
	SigningKey key `yaml:"signing_private_key" comment:"Ed25519 seed that signs manifests."`
}

// LoadAuthorityKey reads the key that signs tokens.
func LoadAuthorityKey(path string) (ed25519.PrivateKey, error) {
	var file authorityKeyFile
	if err := loadSecretFile(path, &file, func() error { return checkKey("authority_private_key", file.AuthorityKey) }); err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(file.AuthorityKey[:]), nil
}

// loadServerSecrets reads a server's keys, and checks that they belong to the public keys of server.
func loadServerSecrets(path string, server *deployment.Server) (secrets deployment.ServerSecrets, err error) {
	var file serverKeyFile
	err = loadSecretFile(path, &file, func() error {
		secrets = deployment.ServerSecrets{StaticKey: file.StaticKey, SigningKey: ed25519.NewKeyFromSeed(file.SigningKey[:])}
		const cause = "does not belong to the public key of server %q in the deployment file, expected both files from one run of `meshrelay init`"
		if suite.DeriveKeypair(suite.Standard{}, secrets.StaticKey).Public != server.StaticKey {
			return newKeyError("static_private_key", cause, server.Name)
		}
		if !server.SigningKey.Equal(secrets.SigningKey.Public()) {
			return newKeyError("signing_private_key", cause, server.Name)
		}
		return nil
	})
	return secrets, err
}

// loadSecretFile is loadFile for a file that must be inaccessible to users outside its owner and group.
func loadSecretFile(path string, target any, validate func() error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 && runtime.GOOS != "windows" {
		return fmt.Errorf("%s: mode is %04o, which gives every user access to a secret key; run: chmod 600 %s", path, mode, path)
	}
	return loadFile(path, target, validate)
}
