// Package acmetest runs Pebble, the test server of Let's Encrypt, on loopback.
package acmetest

import (
	"encoding/pem"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"

	"example.com/meshrelay/internal/testbed/testutil"
)

// Authority is a running Pebble.
type Authority struct {
	*httptest.Server
	DirectoryURL string
	// CAFile has the certificate of the directory and the root of the issued certificates.
	CAFile string
}

// StartAuthority issues certificates with validity until the test ends. It validates challenges on port 80,
// so the test must have entered a network namespace of its own.
func StartAuthority(t *testing.T, validity time.Duration) *Authority {
	t.Helper()
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	logger, store := log.New(io.Discard, "", 0), db.NewMemoryStore()
	issuer := ca.New(logger, store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {ValidityPeriod: uint64(validity / time.Second)}})
	frontEnd := wfe.New(logger, store, va.New(logger, 80, 443, true, "", store), issuer, nil, true, false, 0, 0)
	server := httptest.NewTLSServer(frontEnd.Handler())
	t.Cleanup(server.Close)
	authority := &Authority{Server: server, DirectoryURL: server.URL + wfe.DirectoryPath, CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	roots := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), issuer.GetRootCert(0).PEM())
	testutil.CheckNoError(t, os.WriteFile(authority.CAFile, roots, 0o600))
	return authority
}
