package daemon

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/signin"
)

// serverCredentials is what a server loads from the files that its configuration names. It outlives each Server, so a file
// that has become unusable stops no server at a rehearsal or at the next meeting.
type serverCredentials struct {
	// certificates is nil for plain HTTP.
	certificates *certificateCache
	// peerTrust verifies the other servers' certificates.
	peerTrust *httpapi.Trust
	// signInClient and signInSecrets are nil without sign-in.
	signInClient  *http.Client
	signInSecrets *signin.Secrets
}

func loadPeerTrust(loaded *config.LoadedServer) (*httpapi.Trust, error) {
	// Siblings present the previous chain until they are renewed too.
	keepsEarlier := loaded.TLS.CAFile == ""
	trust, err := httpapi.LoadTrust(cmp.Or(loaded.TLS.CAFile, loaded.GetCertificateFiles().CertificateFile), keepsEarlier)
	if err != nil {
		return nil, fmt.Errorf("tls.ca_file, or without it tls.certificate_file, is unusable: %w", err)
	}
	return trust, nil
}

func loadCredentials(loaded *config.LoadedServer, logger *slog.Logger) (credentials *serverCredentials, err error) {
	credentials = &serverCredentials{}
	if credentials.peerTrust, err = loadPeerTrust(loaded); err != nil {
		return nil, err
	}
	if credentials.certificates, err = loadCertificates(loaded.GetCertificateFiles(), logger); err != nil {
		return nil, err
	}
	if loaded.SignIn.Issuer == "" {
		return credentials, nil
	}
	providerTrust, err := httpapi.LoadTrust(loaded.SignIn.CAFile, false)
	if err != nil {
		return nil, fmt.Errorf("sign_in.ca_file is unusable: %w", err)
	}
	credentials.signInClient = providerTrust.NewClient()
	credentials.signInClient.Timeout = readHeaderTimeout // The provider's keys are fetched without the request's deadline.
	credentials.signInSecrets, err = signin.LoadSecrets(loaded.SignIn, loaded.Deployment)
	return credentials, err
}

// hasOutdatedSecrets reports whether the secret files of loaded.SignIn have changed. The other files are read again while the server runs.
func (credentials *serverCredentials) hasOutdatedSecrets(loaded *config.LoadedServer, logger *slog.Logger) bool {
	if credentials.signInSecrets == nil {
		return false
	}
	secrets, err := signin.LoadSecrets(loaded.SignIn, loaded.Deployment)
	if err != nil {
		logger.Error("sign-in keeps the previous secrets", "error", err)
	}
	return err == nil && !reflect.DeepEqual(secrets, credentials.signInSecrets)
}
