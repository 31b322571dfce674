package acme

import (
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"time"

	"github.com/mholt/acmez/v3"
	"github.com/mholt/acmez/v3/acme"

	"example.com/meshrelay/internal/app/version"
)

const orderTimeout = 3 * time.Minute

// deriveAccountKey gives each server its own account, with nothing to store. New server keys select a new account.
func deriveAccountKey(signingKey ed25519.PrivateKey) (*ecdsa.PrivateKey, error) {
	for counter := 0; ; counter++ { // One value in 2^32 is no valid scalar.
		scalar, err := hkdf.Key(sha256.New, signingKey.Seed(), nil, fmt.Sprint("meshrelay ACME account ", counter), sha256.Size)
		if err != nil {
			return nil, err
		}
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar); err == nil {
			return key, nil
		}
	}
}

// orderCertificate replaces the file by a new key and its certificate for names.
func (manager *Manager) orderCertificate(ctx context.Context, members *Members, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	client := acmez.Client{
		Client:           &acme.Client{Directory: manager.config.DirectoryURL, HTTPClient: manager.config.HTTPClient, UserAgent: "meshrelay/" + version.GetVersion()},
		ChallengeSolvers: map[string]acmez.Solver{acme.ChallengeTypeHTTP01: &manager.responder},
	}
	accountKey, err := deriveAccountKey(members.SigningKey)
	if err != nil {
		return err
	}
	account := acme.Account{TermsOfServiceAgreed: true, PrivateKey: accountKey}
	if manager.config.Email != "" {
		account.Contact = []string{"mailto:" + manager.config.Email}
	}
	if account, err = client.NewAccount(ctx, account); err != nil { // It returns the account that the key already has (RFC 8555, 7.3.1).
		return fmt.Errorf("register at %s: %w", manager.config.DirectoryURL, err)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	chains, err := client.ObtainCertificateForSANs(ctx, account, key, names)
	if err != nil {
		return fmt.Errorf("order a certificate for %q, whose port 80 must reach this deployment: %w", names, err)
	}
	data := slices.Concat(manager.getFileHeader(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), chains[0].ChainPEM)
	if err := manager.config.ReplaceFile(data); err != nil {
		return fmt.Errorf("store the certificate: %w", err)
	}
	manager.config.Logger.Info("ACME issued a certificate", "names", names)
	return nil
}
