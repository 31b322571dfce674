package localcluster

import "syscall"

// getProcessAttributes keeps the terminal's interrupt from the server, and ends it with its parent.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
