//go:build !linux

package transport

import "net"

// sendBufferBytes bounds the backlog that readKernelUnsentBytes cannot see on this system.
const sendBufferBytes = 128 << 10

func limitKernelQueue(socket net.Conn) {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = tcpSocket.SetWriteBuffer(sendBufferBytes) // A refusal leaves the system's default.
	}
}

func readKernelUnsentBytes(net.Conn) int { return 0 }
