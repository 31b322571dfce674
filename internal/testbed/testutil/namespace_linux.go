package testutil

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// parentNamespaceVariable holds the network namespace of the process that started this one.
const parentNamespaceVariable = "MESHRELAY_TEST_PARENT_NAMESPACE"

// BridgeAddress is the MAC address for a bridge. Without its own, a bridge takes the lowest of its ports. A new port
// then changes it, and the other hosts' packets are dropped until their ARP entries expire.
const BridgeAddress = "02:00:00:00:00:01"

// EnterNetworkNamespace reports whether this process has a network namespace of its own. If not, it has run
// the test, with flags, in a process that has, so that the test never touches the machine's network.
func EnterNetworkNamespace(t *testing.T, flags ...string) (isInside bool) {
	t.Helper()
	return enterNamespaces(t, &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}, flags)
}

// EnterNamespacesAsRoot is EnterNetworkNamespace for a test that needs several group IDs or loop devices. Its mounts are private too.
func EnterNamespacesAsRoot(t *testing.T, flags ...string) (isInside bool) {
	t.Helper()
	return enterNamespaces(t, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}, flags)
}

func enterNamespaces(t *testing.T, attributes *syscall.SysProcAttr, flags []string) (isInside bool) {
	t.Helper()
	namespace, err := os.Readlink("/proc/self/ns/net")
	CheckNoError(t, err)
	if parent := os.Getenv(parentNamespaceVariable); parent != "" && parent != namespace {
		RunIPCommands(t, "link set lo up")
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], append(flags, "-test.v", "-test.run=^"+t.Name()+"$")...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), parentNamespaceVariable+"="+namespace), os.Stdout, os.Stderr
	command.SysProcAttr = attributes
	if err := command.Start(); err != nil {
		SkipOutsideCI(t, "namespaces: "+err.Error())
	}
	CheckNoError(t, command.Wait())
	return false
}

// RunIPCommands runs commands of ip(8) in the namespace of EnterNetworkNamespace.
func RunIPCommands(t *testing.T, commands ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), FindProgram(t, "ip"), "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("ip %q: %v: %s", commands, err, output)
	}
}
