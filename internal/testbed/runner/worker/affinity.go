//go:build linux

package worker

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// splitCores returns the last serverCoreCount cores of available, and the others.
func splitCores(available unix.CPUSet, serverCoreCount int) (servers, own unix.CPUSet, err error) {
	if serverCoreCount < 1 || serverCoreCount >= available.Count() {
		return servers, own, fmt.Errorf("the servers' core count is %d, expected 1 to %d, which leaves one to the worker", serverCoreCount, available.Count()-1)
	}
	servers = available
	for core := 0; servers.Count() > serverCoreCount; core++ {
		if servers.IsSet(core) {
			servers.Clear(core)
			own.Set(core)
		}
	}
	return servers, own, nil
}

// reserveServerCores moves this process off serverCoreCount cores, and returns them. The worker stands for the servers' network,
// which takes none of a real server's processor time.
func reserveServerCores(serverCoreCount int) (*unix.CPUSet, error) {
	var available unix.CPUSet
	if err := unix.SchedGetaffinity(0, &available); err != nil {
		return nil, fmt.Errorf("read the worker's cores: %w", err)
	}
	servers, own, err := splitCores(available, serverCoreCount)
	if err != nil {
		return nil, err
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name()) // Each name is a number.
		err = errors.Join(err, unix.SchedSetaffinity(id, &own))
	}
	if err != nil {
		return nil, fmt.Errorf("move the worker off the servers' cores: %w", err)
	}
	runtime.GOMAXPROCS(own.Count())
	return &servers, nil
}

// startOnCores starts command on cores, or on this process's own if that is nil. A child inherits those of the calling thread.
func startOnCores(command *exec.Cmd, cores *unix.CPUSet) error {
	if cores == nil {
		return command.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var own unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &own), unix.SchedSetaffinity(0, cores)); err != nil {
		return fmt.Errorf("select the server's cores: %w", err)
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &own))
}
