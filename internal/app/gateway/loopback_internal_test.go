//go:build linux

package gateway

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLoopbackBacklogIsReadableAfterAFailedWrite(t *testing.T) {
	const expected = "backlog"
	listener, err := connlimit.GetProcessLimiter().Listen(t.Context(), "127.0.0.1:0")
	testutil.CheckNoError(t, err)
	defer listener.Close()
	page, err := net.Dial("tcp", listener.Addr().String())
	testutil.CheckNoError(t, err)
	accepted, err := sharedListener{Listener: loopbackListener{listener}, candidateIP: netip.MustParseAddr("127.0.0.1"), tracks: &trackRegistry{}}.Accept()
	testutil.CheckNoError(t, err)
	defer accepted.Close()
	_, err = io.WriteString(page, expected)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, page.Close())
	testutil.WaitUntil(t, "the page has reset the connection", func() bool {
		_, err := connlimit.Find(accepted).Write([]byte{0})
		return err != nil
	})
	_, err = accepted.Write([]byte{0})
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "the write has ended", func() bool {
		connection, isShared := accepted.(*sharedConn)
		return isShared && connection.GetUnsentBytes() == 0
	})
	if actual, err := io.ReadAll(accepted); string(actual) != expected {
		t.Errorf("the connection returned %q and the error %v, expected %q", actual, err, expected)
	}
}
