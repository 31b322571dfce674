//go:build unix

package autocaption

import (
	"context"
	"os/exec"
	"syscall"
)

// newShellCommand returns command in its own process group, so that its cancellation ends a whole pipeline.
func newShellCommand(ctx context.Context, command string) *exec.Cmd {
	shell := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	return shell
}
