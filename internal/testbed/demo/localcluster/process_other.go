//go:build !linux

package localcluster

import "syscall"

// getProcessAttributes leaves the server in its parent's process group, so an interrupt ends both.
func getProcessAttributes() *syscall.SysProcAttr { return nil }
