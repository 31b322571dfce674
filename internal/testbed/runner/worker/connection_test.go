//go:build linux

package worker

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startEchoServer upgrades a request for /echo from source, returns the next echoBytes in small writes, and closes the connection.
func startEchoServer(t *testing.T, hasTLS bool, source netip.Addr, echoBytes int) (address netip.AddrPort, client *tls.Config) {
	t.Helper()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/echo" || netip.MustParseAddrPort(request.RemoteAddr).Addr() != source {
			http.NotFound(writer, request)
			return
		}
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer connection.Close()
		_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		_, _ = io.CopyBuffer(struct{ io.Writer }{connection}, io.LimitReader(connection, int64(echoBytes)), make([]byte, 700))
	}))
	t.Cleanup(server.Close)
	if !hasTLS {
		server.Start()
		return netip.MustParseAddrPort(server.Listener.Addr().String()), nil
	}
	files, client, err := writeCertificate(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	pair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		t.Fatal(err)
	}
	server.TLS = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}}
	server.StartTLS()
	return netip.MustParseAddrPort(server.Listener.Addr().String()), client
}

// The connection is read only when its socket is readable, so a record that stayed in the buffer of crypto/tls would be missed.
func TestPolledConnectionDeliversEverythingAndItsEnd(t *testing.T) {
	source, sent := netip.MustParseAddr("127.32.0.9"), bytes.Repeat([]byte("0123456789"), 30_000)
	for _, hasTLS := range []bool{false, true} {
		address, client := startEchoServer(t, hasTLS, source, len(sent))
		if _, err := dialWebSocket(t.Context(), source, address, "/absent", client); err == nil {
			t.Errorf("TLS %t: a refused upgrade succeeds, expected an error", hasTLS)
		}
		connection, err := dialWebSocket(t.Context(), source, address, "/echo", client)
		if err == nil {
			_, err = connection.stream.Write(sent)
		}
		if err != nil {
			t.Fatal(err)
		}
		var received []byte
		for isOpen, deadline := true, time.Now().Add(time.Minute); isOpen && time.Now().Before(deadline); {
			connection.socket.flushOutput()
			if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(connection.socket.descriptor), Events: unix.POLLIN}}, 10); count > 0 {
				received, isOpen = connection.appendInput(received)
			}
		}
		if _, isOpen := connection.appendInput(nil); isOpen || !bytes.Equal(received, sent) {
			t.Errorf("TLS %t: received %d bytes and open is %t, expected the %d sent and the end", hasTLS, len(received), isOpen, len(sent))
		}
		_ = unix.Close(connection.socket.descriptor)
	}
}
