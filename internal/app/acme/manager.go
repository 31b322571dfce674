// Package acme keeps a server's TLS certificate current through an ACME directory (RFC 8555), with HTTP-01 challenges.
//
// A certificate has the server's own name and the name that all servers share. A challenge for the shared name can reach
// any server, which then fetches the answer from the others. See journal/decisions/acme.md.
package acme

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The delays of 15 s, 1 min, 4 min, 16 min and then 1 h stay within Let's Encrypt's five failed validations an hour.
	firstRetryDelay  = 15 * time.Second
	retryDelayFactor = 4
	// maxSleepDuration also bounds the effect of a step of the calendar clock.
	maxSleepDuration = time.Hour
)

// Config is the input of NewManager.
type Config struct {
	DirectoryURL string
	// Email is the account's contact, or empty.
	Email string
	// HTTPClient reaches the directory.
	HTTPClient *http.Client
	// ReadFile and ReplaceFile access the one file that has the key and the chain, in PEM.
	ReadFile    func() ([]byte, error)
	ReplaceFile func(data []byte) error
	Logger      *slog.Logger
}

// Members is the part of the deployment that a reload can change.
type Members struct {
	// OwnName and SharedName are DNS names or IP addresses. SharedName may be empty.
	OwnName, SharedName string
	SigningKey          ed25519.PrivateKey
	Siblings            []Sibling
}

// Sibling is another server that can have a pending challenge for the shared name.
type Sibling struct {
	// Address is where it answers challenges.
	Address    netip.AddrPort
	SigningKey ed25519.PublicKey
}

func (members *Members) listNames() []string {
	if members.SharedName == "" || members.SharedName == members.OwnName {
		return []string{members.OwnName}
	}
	return []string{members.OwnName, members.SharedName}
}

// Manager orders and renews one certificate. As an http.Handler, it answers the challenges.
type Manager struct {
	config  Config
	members atomic.Pointer[Members]
	responder
	namesChanged   chan struct{}
	hasCertificate chan struct{}
}

// NewManager returns a Manager that does nothing until Run.
func NewManager(config Config, members Members) *Manager {
	manager := &Manager{config: config, namesChanged: make(chan struct{}, 1), hasCertificate: make(chan struct{})}
	manager.members.Store(&members)
	manager.initialize(manager.members.Load)
	return manager
}

// SetMembers replaces the members. A new name causes an order at once.
func (manager *Manager) SetMembers(members Members) {
	if previous := manager.members.Swap(&members); !slices.Equal(previous.listNames(), members.listNames()) {
		select {
		case manager.namesChanged <- struct{}{}:
		default:
		}
	}
}

// WaitForCertificate returns once the file has a certificate, which may be an expired one, or ctx ends.
func (manager *Manager) WaitForCertificate(ctx context.Context) {
	select {
	case <-manager.hasCertificate:
	case <-ctx.Done():
	}
}

// Run keeps the file current until ctx ends.
func (manager *Manager) Run(ctx context.Context) {
	announceCertificate := sync.OnceFunc(func() { close(manager.hasCertificate) })
	for retryDelay := firstRetryDelay; ctx.Err() == nil; {
		select {
		case <-manager.namesChanged: // This pass has the latest names.
		default:
		}
		members := manager.members.Load()
		leaf, isFromDirectory := manager.readCertificate()
		if leaf != nil {
			announceCertificate()
		}
		var delay time.Duration
		if isFromDirectory && hasNames(leaf, members.listNames()) {
			delay = time.Until(getRenewalTime(leaf))
		}
		if delay <= 0 {
			err := manager.renewCertificate(ctx, members, leaf)
			if leaf, _ = manager.readCertificate(); leaf != nil {
				announceCertificate()
			}
			if err == nil && leaf != nil && time.Now().Before(getRenewalTime(leaf)) {
				retryDelay = firstRetryDelay
				continue
			}
			if ctx.Err() == nil {
				manager.config.Logger.Error("ACME gave no current certificate", "names", members.listNames(), "retry_delay", retryDelay, "error", err)
			}
			delay, retryDelay = retryDelay, min(retryDelay*retryDelayFactor, maxSleepDuration)
		}
		select {
		case <-ctx.Done():
		case <-manager.namesChanged:
		case <-time.After(min(delay, maxSleepDuration)):
		}
	}
}

// renewCertificate orders all names. If that fails and current, which may be nil, does not serve the own name, it orders that
// name alone: the shared one can lead to a server that is down, which must not keep this one from starting.
func (manager *Manager) renewCertificate(ctx context.Context, members *Members, current *x509.Certificate) error {
	names := members.listNames()
	err := manager.orderCertificate(ctx, members, names)
	if isUsable := hasNames(current, names[:1]) && time.Now().Before(current.NotAfter); err == nil || isUsable || len(names) == 1 {
		return err
	}
	if ownErr := manager.orderCertificate(ctx, members, names[:1]); ownErr != nil {
		return ownErr
	}
	return fmt.Errorf("the certificate lacks the shared name %s: %w", members.SharedName, err)
}

// readCertificate returns nil if the file is absent or damaged.
func (manager *Manager) readCertificate() (leaf *x509.Certificate, isFromDirectory bool) {
	data, _ := manager.config.ReadFile() // No data is no key pair.
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, false
	}
	return pair.Leaf, bytes.HasPrefix(data, manager.getFileHeader())
}

// getFileHeader precedes the PEM blocks, so that another directory replaces the certificate.
func (manager *Manager) getFileHeader() []byte {
	return fmt.Appendf(nil, "Directory: %s\n", manager.config.DirectoryURL)
}

func hasNames(leaf *x509.Certificate, names []string) bool {
	return leaf != nil && !slices.ContainsFunc(names, func(name string) bool { return leaf.VerifyHostname(name) != nil })
}

// getRenewalTime returns the time at which a third of the validity remains.
func getRenewalTime(leaf *x509.Certificate) time.Time {
	return leaf.NotAfter.Add(-leaf.NotAfter.Sub(leaf.NotBefore) / 3)
}
