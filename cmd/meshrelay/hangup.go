package main

import (
	"context"
	"os/signal"
	"syscall"
)

// cancelOnHangup makes closing the terminal a deliberate stop: a speaker reports the end of its media, and its page does not
// rejoin. nohup keeps its effect.
func cancelOnHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
