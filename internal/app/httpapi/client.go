package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"time"
)

const (
	tlsHandshakeTimeout = 10 * time.Second
	// idleConnectionTimeout is half that of a server, so no request meets a connection that is being closed.
	idleConnectionTimeout = 30 * time.Second
	// maxIdleConnectionCount covers 750 sign-ins a second at a provider that takes 300 ms. Beyond it, each costs a TLS handshake and a port.
	maxIdleConnectionCount = 256
)

// NewClient returns a client for the servers' URLs. It honors HTTPS_PROXY and NO_PROXY, and trusts
// the PEM certificates in caFile, if that is not empty, besides the system's.
func NewClient(caFile string) (*http.Client, error) {
	trust, err := LoadTrust(caFile, false)
	if err != nil {
		return nil, err
	}
	return trust.NewFixedClient(), nil
}

// newTransport trusts the system's certificates if roots is nil.
func newTransport(roots *x509.CertPool) *http.Transport {
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: dialAnyAddress,
		TLSHandshakeTimeout: tlsHandshakeTimeout, IdleConnTimeout: idleConnectionTimeout, MaxIdleConnsPerHost: maxIdleConnectionCount,
	}
	if roots != nil {
		transport.TLSClientConfig = &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}
	}
	return transport
}

// SendRequest sends body, which is JSON or nil, with the bearer token. A status of 300 or above becomes a
// *Problem, unless it fails CheckUpstream. Without an error, the caller closes the response's body.
func SendRequest(ctx context.Context, client *http.Client, method, url, token string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	if request.Header.Set("Authorization", "Bearer "+token); body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := client.Do(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	if err := CheckUpstream(response); err != nil {
		return nil, err
	}
	var members map[string]any
	_ = json.NewDecoder(io.LimitReader(response.Body, maxJSONBytes)).Decode(&members) // A proxy's error page has no detail.
	detail, _ := members["detail"].(string)
	for _, name := range [...]string{"type", "title", "status", "detail"} { // The others are extensions, as RFC 9457 calls them.
		delete(members, name)
	}
	return nil, &Problem{Status: response.StatusCode, Detail: cmp.Or(detail, "the response status is "+response.Status), Extensions: members}
}

// CheckUpstream returns an error if response is that of a reverse proxy which did not reach its server.
func CheckUpstream(response *http.Response) error {
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")) // A proxy's response can lack one.
	isGatewayStatus := response.StatusCode == http.StatusBadGateway || response.StatusCode == http.StatusGatewayTimeout
	if isGatewayStatus && mediaType != problemMediaType || response.StatusCode == http.StatusServiceUnavailable && mediaType == "text/html" {
		return fmt.Errorf("a proxy answered %s", response.Status)
	}
	return nil
}
