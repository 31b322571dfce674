package autocaption

import (
	"context"
	"os/exec"
	"syscall"
)

// newShellCommand passes command to cmd.exe unquoted, since that has its own rules. A cancellation ends only the shell, and its
// children then lose their pipes.
func newShellCommand(ctx context.Context, command string) *exec.Cmd {
	shell := exec.CommandContext(ctx, "cmd.exe")
	shell.SysProcAttr = &syscall.SysProcAttr{CmdLine: `cmd.exe /S /C "` + command + `"`}
	return shell
}
