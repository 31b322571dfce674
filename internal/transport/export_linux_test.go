package transport

import "syscall"

// GetRawConnection gives tests the socket's file descriptor.
func (socket *Socket) GetRawConnection() (syscall.RawConn, error) {
	return socket.connection.SyscallConn()
}
