package transport

// ControlDescriptor calls control with the socket's file descriptor. Only tests have it.
func (socket *Socket) ControlDescriptor(control func(descriptor int)) {
	controlSocket(socket.connection, control)
}
