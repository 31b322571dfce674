package native

import "syscall"

// GetRawConnection gives tests the socket's file descriptor.
func (socket *Socket) GetRawConnection() syscall.RawConn {
	batch, _ := socket.packetIO.(*batchIO)
	return batch.raw
}

// IsPolling reports whether the started host wakes at its poll interval.
func (host *Host) IsPolling() bool { return host.polling.Load() != nil }

// GetPolledCount returns the number of connections that the host's loop reads.
func (streams *Streams) GetPolledCount() int {
	_, count := streams.poller.Load().getConnection(0)
	return count
}
