//go:build !linux

package transport

func newLoopTimer() loopTimer { return newRuntimeTimer() }
