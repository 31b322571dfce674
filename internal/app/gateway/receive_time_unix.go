//go:build linux || darwin

package gateway

import (
	"encoding/binary"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// enableTimestamps reports whether the kernel now attaches a receive time to each packet of socket.
func enableTimestamps(socket *net.UDPConn) (isEnabled bool) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(descriptor uintptr) {
		isEnabled = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) == nil
	})
	return err == nil && isEnabled
}

// parseSocketDelay returns the time since the SCM_TIMESTAMP in control, or 0 without one.
func parseSocketDelay(control []byte) time.Duration {
	messages, _ := unix.ParseSocketControlMessage(control) // It returns none after an error.
	for _, message := range messages {
		if message.Header.Level == unix.SOL_SOCKET && message.Header.Type == unix.SCM_TIMESTAMP {
			var receiveTime unix.Timeval
			if _, err := binary.Decode(message.Data, binary.NativeEndian, &receiveTime); err == nil {
				return time.Since(time.Unix(receiveTime.Unix()))
			}
		}
	}
	return 0
}
