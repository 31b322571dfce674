package transport

import "syscall"

// GetRawConnection gives tests the socket's file descriptor.
func (socket *Socket) GetRawConnection() syscall.RawConn {
	batch, _ := socket.packetIO.(*batchIO)
	return batch.raw
}
