package acme_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/acme"
	"example.com/meshrelay/internal/testbed/acmetest"
	"example.com/meshrelay/internal/testbed/testutil"
)

type testServer struct {
	*acme.Manager
	members acme.Members
	file    *atomic.Pointer[[]byte]
	stop    func()
}

func newMembers(ownName, sharedName string) acme.Members {
	_, key, _ := ed25519.GenerateKey(nil)
	return acme.Members{OwnName: ownName, SharedName: sharedName, SigningKey: key}
}

func describeSibling(members acme.Members) acme.Sibling {
	return acme.Sibling{Address: netip.MustParseAddrPort(members.OwnName + ":80"), SigningKey: members.SigningKey.Public().(ed25519.PublicKey)}
}

// startServer returns once the file, which starts with data, has a certificate.
func startServer(t *testing.T, authority *acmetest.Authority, members acme.Members, data []byte) *testServer {
	t.Helper()
	server := &testServer{members: members, file: new(atomic.Pointer[[]byte])}
	server.file.Store(&data)
	server.Manager = acme.NewManager(acme.Config{
		DirectoryURL: authority.DirectoryURL, Email: "ops@example.com", HTTPClient: authority.Client(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		ReadFile:    func() ([]byte, error) { return *server.file.Load(), nil },
		ReplaceFile: func(data []byte) error { server.file.Store(&data); return nil },
	}, members)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", members.OwnName+":80")
	testutil.CheckNoError(t, err)
	service := &httptest.Server{Listener: listener, Config: &http.Server{Handler: server.Manager, ReadHeaderTimeout: testutil.Timeout}}
	service.Start()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testutil.Timeout)
	var run sync.WaitGroup
	run.Go(func() { server.Run(ctx) })
	server.stop = func() { cancel(); run.Wait(); service.Close() }
	t.Cleanup(server.stop)
	server.WaitForCertificate(ctx)
	return server
}

func (server *testServer) readLeaf(t *testing.T) *x509.Certificate {
	t.Helper()
	data := *server.file.Load()
	pair, err := tls.X509KeyPair(data, data)
	testutil.CheckNoError(t, err)
	return pair.Leaf
}

func TestCertificateIsRenewedOnceAThirdOfItsValidityRemains(t *testing.T) {
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	server := startServer(t, acmetest.StartAuthority(t, 10*time.Second), newMembers("127.0.0.2", ""), []byte("damaged"))
	first := server.readLeaf(t)
	testutil.WaitUntil(t, "the certificate is renewed", func() bool { return !server.readLeaf(t).Equal(first) })
	if age := server.readLeaf(t).NotBefore.Sub(first.NotBefore); age < 6*time.Second {
		t.Errorf("certificate was renewed after %v, expected at least 6 s", age)
	}
}

func TestStoredCertificateServesWithoutTheDirectoryUntilAnotherOneIsNamed(t *testing.T) {
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	authority := acmetest.StartAuthority(t, time.Hour)
	first := startServer(t, authority, newMembers("127.0.0.2", ""), nil)
	first.stop()
	authority.Close()
	restarted := startServer(t, authority, first.members, *first.file.Load())
	restarted.stop()
	if !restarted.readLeaf(t).Equal(first.readLeaf(t)) {
		t.Error("certificate changed at a restart, expected the stored one")
	}
	moved := startServer(t, acmetest.StartAuthority(t, time.Hour), first.members, *first.file.Load())
	testutil.WaitUntil(t, "the other directory has issued a certificate", func() bool { return !moved.readLeaf(t).Equal(first.readLeaf(t)) })
}

func TestSharedNameIsValidatedOnlyThroughAServerThatListsTheSibling(t *testing.T) {
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	const sharedName = "127.0.0.2"
	authority := acmetest.StartAuthority(t, time.Hour)
	front, listed, impostor := newMembers(sharedName, sharedName), newMembers("127.0.0.3", sharedName), newMembers("127.0.0.4", sharedName)
	front.Siblings = []acme.Sibling{describeSibling(newMembers(impostor.OwnName, "")), describeSibling(newMembers("127.0.0.5", "")), describeSibling(listed)}
	checkSharedName := func(description string, members acme.Members, expected bool) {
		t.Helper()
		server := startServer(t, authority, members, nil)
		server.stop()
		leaf := server.readLeaf(t)
		testutil.CheckNoError(t, leaf.VerifyHostname(members.OwnName))
		if hasName := leaf.VerifyHostname(sharedName) == nil; hasName != expected {
			t.Errorf("%s, the certificate has the shared name: %t, expected %t", description, hasName, expected)
		}
	}
	checkSharedName("while the shared name's server is down", listed, false)
	frontServer := startServer(t, authority, front, nil)
	checkSharedName("with another key at a sibling's address", impostor, false)
	front.SharedName = ""
	frontServer.SetMembers(front)
	checkSharedName("while the name is only another server's own", listed, false)
	front.SharedName = sharedName
	frontServer.SetMembers(front)
	checkSharedName("for a listed sibling", listed, true)
}
