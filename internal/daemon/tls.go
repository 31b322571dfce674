package daemon

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/config"
)

// certificateLifetime is how long a loaded certificate is used before its files are read again.
const certificateLifetime = time.Minute

// certificateCache serves a certificate and follows its renewal.
type certificateCache struct {
	files  config.TLS
	logger *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// newServerTLSConfig returns nil if files names no certificate. certificateBytes is the length of its chain.
func newServerTLSConfig(files config.TLS, logger *slog.Logger) (tlsConfig *tls.Config, certificateBytes int, err error) {
	if files.CertificateFile == "" {
		return nil, 0, nil
	}
	cache := &certificateCache{files: files, logger: logger}
	if err := cache.loadCertificate(); err != nil {
		return nil, 0, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: cache.getCertificate}, len(slices.Concat(cache.certificate.Certificate...)), nil
}

func (cache *certificateCache) loadCertificate() error {
	cache.loadTime = time.Now()
	certificate, err := tls.LoadX509KeyPair(cache.files.CertificateFile, cache.files.KeyFile)
	if err != nil {
		return fmt.Errorf("load tls.certificate_file %s and tls.key_file %s: %w", cache.files.CertificateFile, cache.files.KeyFile, err)
	}
	cache.certificate = &certificate
	return nil
}

func (cache *certificateCache) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.loadTime) >= certificateLifetime {
		if err := cache.loadCertificate(); err != nil {
			cache.logger.Error("certificate renewal failed, the previous one stays in use", "error", err)
		}
	}
	return cache.certificate, nil
}

// NewHTTPClient returns a client for the servers' URLs. It honors HTTPS_PROXY and NO_PROXY, and trusts
// the PEM certificates in caFile, if that is not empty, besides the system's.
func NewHTTPClient(caFile string) (*http.Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSHandshakeTimeout: readHeaderTimeout, IdleConnTimeout: idleTimeout / 2}
	if caFile != "" {
		certificates, err := os.ReadFile(caFile)
		if err != nil {
			return nil, fmt.Errorf("read CA file: %w", err)
		}
		roots, err := x509.SystemCertPool()
		if err != nil {
			return nil, fmt.Errorf("load the system's certificates: %w", err)
		}
		if !roots.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("CA file %s has no certificate, expected PEM blocks of type CERTIFICATE", caFile)
		}
		transport.TLSClientConfig = &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}
	}
	return &http.Client{Transport: transport}, nil
}
