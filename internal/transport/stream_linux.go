package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxKernelUnsentBytes keeps a blocked connection's backlog out of the kernel, which would buffer megabytes.
const maxKernelUnsentBytes = 32 << 10

// limitKernelQueue makes writes to socket wait while the kernel holds maxKernelUnsentBytes.
func limitKernelQueue(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		// Without the option the backlog is larger, and readKernelUnsentBytes still reports it.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxKernelUnsentBytes)
	})
}

// readKernelUnsentBytes returns the bytes that TCP has accepted and not yet transmitted, or 0 on failure.
func readKernelUnsentBytes(socket net.Conn) (byteCount int) {
	controlSocket(socket, func(descriptor int) {
		if value, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQNSD); err == nil {
			byteCount = value
		}
	})
	return byteCount
}

// controlSocket calls control with socket's file descriptor, unless socket is closed or has none.
func controlSocket(socket net.Conn, control func(descriptor int)) {
	if systemSocket, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if raw, err := systemSocket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
