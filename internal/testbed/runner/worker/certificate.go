//go:build linux

package worker

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/app/config"
)

const (
	certificateName = "bench.invalid"
	// certificateValidity is beyond the time at which a server warns of the expiry.
	certificateValidity = 365 * 24 * time.Hour
)

// writeCertificate stores a new self-signed ECDSA certificate in directory, and returns a client's configuration that trusts only it.
func writeCertificate(directory string) (files config.TLS, client *tls.Config, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return files, nil, fmt.Errorf("generate the servers' TLS key: %w", err)
	}
	template := &x509.Certificate{DNSNames: []string{certificateName}, NotAfter: time.Now().Add(certificateValidity)}
	certificate, certificateError := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyError := x509.MarshalPKCS8PrivateKey(key)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	files = config.TLS{CertificateFile: filepath.Join(directory, "tls.crt"), KeyFile: filepath.Join(directory, "tls.key")}
	if err := errors.Join(
		certificateError, keyError, os.MkdirAll(directory, directoryMode), os.WriteFile(files.CertificateFile, certificatePEM, 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600),
	); err != nil {
		return files, nil, fmt.Errorf("write the servers' certificate: %w", err)
	}
	client = &tls.Config{MinVersion: tls.VersionTLS13, ServerName: certificateName, RootCAs: x509.NewCertPool()}
	client.RootCAs.AppendCertsFromPEM(certificatePEM)
	return files, client, nil
}
