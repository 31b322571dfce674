//go:build unix

package studio

import "syscall"

// getProcessAttributes keeps a terminal's Ctrl-C from a transcoder, which must convert the rest of its input while the agent stops.
func getProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
