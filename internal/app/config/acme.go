package config

import (
	"net/mail"
	"net/url"
	"path/filepath"
	"strings"
)

const (
	// ACMECertificateFileName has the key and the chain, in the data directory. A backup omits names with a leading dot.
	ACMECertificateFileName = ".acme-certificate.pem"
	defaultACMEAddress      = ":80"
)

// ACME selects a certificate authority from which a server orders its certificate.
type ACME struct {
	DirectoryURL string `yaml:"directory_url" comment:"The authority's ACME directory. Naming one accepts its terms. Empty turns ACME off."`
	Email        string `yaml:"email" comment:"Optional contact of the account."`
}

// Validate checks the keys of tls.acme.
func (acme ACME) Validate() error {
	if parsed, err := url.Parse(acme.DirectoryURL); acme != (ACME{}) && (err != nil || parsed.Scheme != "https" || parsed.Host == "") {
		return newKeyError("tls.acme.directory_url", "is %q, expected an https URL", acme.DirectoryURL)
	}
	if parsed, err := mail.ParseAddress(acme.Email); acme.Email != "" && (err != nil || parsed.Address != acme.Email) {
		return newKeyError("tls.acme.email", "is %q, expected an address such as ops@example.com", acme.Email)
	}
	return nil
}

func (loaded *LoadedServer) validateACME() error {
	if err := loaded.TLS.ACME.Validate(); err != nil || loaded.TLS.ACME.DirectoryURL == "" {
		return err
	}
	if loaded.TLS.CertificateFile != "" {
		return newKeyError("tls", "has both certificate_file and acme.directory_url, expected one of them")
	}
	if serverURL := loaded.Deployment.GetServer(loaded.ID).URL; !strings.HasPrefix(serverURL, "https:") {
		return newKeyError("tls.acme.directory_url", "is set for the URL %s, expected an https URL in %s", serverURL, loaded.DeploymentFile)
	}
	return checkListenAddress("listen.acme", loaded.Listen.ACME)
}

// GetCertificateFiles returns TLS with the paths of the certificate that the server presents, also if ACME supplies that.
func (loaded *LoadedServer) GetCertificateFiles() TLS {
	files := loaded.TLS
	if files.ACME.DirectoryURL != "" {
		files.CertificateFile = filepath.Join(loaded.DataDirectory, ACMECertificateFileName)
		files.KeyFile = files.CertificateFile
	}
	return files
}
