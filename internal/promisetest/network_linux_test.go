package promisetest_test

import (
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/testutil"
)

// parentNamespaceVariable holds the network namespace of the process that started this one.
const parentNamespaceVariable = "MESHRELAY_PROMISETEST_PARENT_NAMESPACE"

// enterNamespace reports whether this process has a network namespace of its own. If not, it has run the
// test in a process that has, so that the packet filter never touches the machine's network.
func enterNamespace(t *testing.T) (isInside bool) {
	namespace, err := os.Readlink("/proc/self/ns/net")
	testutil.CheckNoError(t, err)
	if parent := os.Getenv(parentNamespaceVariable); parent != "" && parent != namespace {
		runCommand(t, "", "ip", "link", "set", "lo", "up")
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-promises", fmt.Sprint("-promises.udp-blocked=", *udpBlockedPercent), "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), parentNamespaceVariable+"="+namespace), os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	testutil.CheckNoError(t, command.Run())
	return false
}

func runCommand(t *testing.T, input, name string, arguments ...string) {
	command := exec.Command(name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

// setDropRules replaces the packet filter. A packet that matches one of the nftables expressions is lost.
func (run *meetingRun) setDropRules(expressions ...string) {
	rules := "flush ruleset\ntable ip faults { chain input { type filter hook input priority 0;\n"
	for _, expression := range expressions {
		rules += expression + " drop\n"
	}
	runCommand(run.t, rules+"}; }\n", "nft", "-f", "-")
}

func matchAddress(protocol string, address netip.AddrPort) []string {
	return []string{
		fmt.Sprintf("ip saddr %v %s sport %d", address.Addr(), protocol, address.Port()),
		fmt.Sprintf("ip daddr %v %s dport %d", address.Addr(), protocol, address.Port()),
	}
}

// matchServers matches all packets of the servers at indexes, but those of their own HTTP requests.
func (run *meetingRun) matchServers(indexes ...int) (expressions []string) {
	for _, index := range indexes {
		server := run.deployment.GetServer(run.cluster.Servers[index].ID)
		parsed, err := url.Parse(server.URL)
		testutil.CheckNoError(run.t, err)
		expressions = append(expressions, matchAddress("tcp", netip.MustParseAddrPort(parsed.Host))...)
		expressions = append(expressions, matchAddress("udp", server.IngestAddress)...)
		expressions = append(expressions, matchAddress("udp", server.CellAddresses[0])...)
	}
	return expressions
}

// matchBackbone matches the packets that leave the proxies between the regions, which have counted them.
func (run *meetingRun) matchBackbone() (expressions []string) {
	for _, server := range run.cluster.Servers {
		for _, proxy := range server.ServerAddresses {
			expressions = append(expressions, matchAddress("udp", proxy)[0])
		}
	}
	return expressions
}
