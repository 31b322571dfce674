package studio

import "syscall"

// getProcessAttributes keeps a console's Ctrl-C from a transcoder, which must convert the rest of its input while the agent stops.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}
