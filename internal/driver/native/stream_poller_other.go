//go:build !linux

package native

// streamPoller exists only on Linux.
type streamPoller struct{}

func (*Streams) enablePolling(receiver polledReceiver) polledReceiver { return receiver }

func (*streamPoller) adoptStream(*stream) bool { return false }

func (*streamPoller) closePoller() {}
