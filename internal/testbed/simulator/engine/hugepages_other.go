//go:build !linux

package engine

// ReserveHugePages does nothing on this system.
func ReserveHugePages(int64) {}
